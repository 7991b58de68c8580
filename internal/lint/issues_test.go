package lint

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
)

const knownIssues = "docs/known-issues.md"

var (
	issueRow     = regexp.MustCompile(`(?m)^\| (\d+) \|.*$`)
	namedTest    = regexp.MustCompile("`(Test\\w+)`")
	testFunction = regexp.MustCompile(`^Test\w+`)
	knownBugMark = regexp.MustCompile(`knownbug\.\w+\(\w+(?:\.T)?, (\d+),`)
)

// Each test that is expected to fail is in the known issues' row for its bug, and each row has such tests and no others.
func TestKnownIssuesAreTheTestsThatAreExpectedToFail(t *testing.T) {
	type entry struct{ bug, test string }
	marked := map[entry]bool{}
	eachFile(t, []string{".go"}, func(name string, text []byte) {
		if !strings.HasSuffix(name, "_test.go") {
			return
		}
		for function := range strings.SplitSeq(string(text), "\nfunc ") {
			for _, mark := range knownBugMark.FindAllStringSubmatch(function, -1) {
				marked[entry{mark[1], testFunction.FindString(function)}] = true
			}
		}
	})

	listed := map[entry]bool{}
	for _, row := range issueRow.FindAllStringSubmatch(documents(t)[knownIssues], -1) {
		tests := namedTest.FindAllStringSubmatch(row[0], -1)
		if len(tests) == 0 {
			t.Errorf("%s names no test for bug %s", knownIssues, row[1])
		}
		for _, test := range tests {
			listed[entry{row[1], test[1]}] = true
		}
	}

	for e := range marked {
		if !listed[e] {
			t.Errorf("%s is expected to fail for bug %s, which %s doesn't say", e.test, e.bug, knownIssues)
		}
	}
	for e := range listed {
		if !marked[e] {
			t.Errorf("%s says that %s shows bug %s, but it has no such mark", knownIssues, e.test, e.bug)
		}
	}
}

// The README counts the rows, and the items that have no test. The bugs that it names in brackets must be open.
func TestTheReadmeSumsUpTheKnownIssues(t *testing.T) {
	pages := documents(t)
	tested, untested, _ := strings.Cut(pages[knownIssues], "\n## With no test\n")
	_, summary, _ := strings.Cut(pages["README.md"], "\n## Known issues\n")
	summary, _, _ = strings.Cut(summary, "\n## ")

	count := fmt.Sprintf("[%d known issues]", len(issueRow.FindAllString(tested, -1))+strings.Count(untested, "\n- "))
	if !strings.Contains(summary, count) {
		t.Errorf("the README should say %s", count)
	}
	for _, named := range regexp.MustCompile(`\((\d+(?:, \d+)*)\)`).FindAllStringSubmatch(summary, -1) {
		for bug := range strings.SplitSeq(named[1], ", ") {
			if !strings.Contains(tested, "\n| "+bug+" |") && !strings.Contains(untested, "\n- **"+bug+".**") {
				t.Errorf("the README names bug %s, which is not in %s", bug, knownIssues)
			}
		}
	}
}
