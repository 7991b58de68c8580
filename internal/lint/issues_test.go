package lint

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	issueRow     = regexp.MustCompile(`(?m)^\| (\d+) \|.*$`)
	namedTest    = regexp.MustCompile("`(Test\\w+)`")
	testFunction = regexp.MustCompile(`^Test\w+`)
	knownBugMark = regexp.MustCompile(`knownbug\.\w+\(\w+(?:\.T)?, (\d+),`)
)

// Each test that is expected to fail is in the README's row for its bug, and each row has such tests and no others.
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

	readme, err := os.ReadFile(filepath.Join(root, "README.md"))
	if err != nil {
		t.Fatal(err)
	}
	_, issues, _ := strings.Cut(string(readme), "\n## Known issues\n")
	issues, _, _ = strings.Cut(issues, "\n## ")
	listed := map[entry]bool{}
	for _, row := range issueRow.FindAllStringSubmatch(issues, -1) {
		tests := namedTest.FindAllStringSubmatch(row[0], -1)
		if len(tests) == 0 {
			t.Errorf("the README names no test for bug %s", row[1])
		}
		for _, test := range tests {
			listed[entry{row[1], test[1]}] = true
		}
	}

	for e := range marked {
		if !listed[e] {
			t.Errorf("%s is expected to fail for bug %s, which the README's known issues don't say", e.test, e.bug)
		}
	}
	for e := range listed {
		if !marked[e] {
			t.Errorf("the README says that %s shows bug %s, but it has no such mark", e.test, e.bug)
		}
	}
}
