package lint

import (
	"regexp"
	"strings"
	"testing"
)

// documents returns the README, the guide for contributors, the lists of promises and of their tests, and the pages of docs, by name.
func documents(t *testing.T) map[string]string {
	pages := map[string]string{}
	eachFile(t, []string{".md"}, func(name string, text []byte) {
		if name == "README.md" || name == "CONTRIBUTING.md" || name == "bench/promises/promises.md" || name == "internal/lab/evidence.md" || strings.HasPrefix(name, "docs/") {
			pages[name] = string(text)
		}
	})
	return pages
}

func TestTheDocumentsMakeNoClaimThatIsKnownToBeFalse(t *testing.T) {
	pages := documents(t)
	for _, claim := range [][2]string{
		{"docs/api.md", "a filter by state still goes by the backup's"},
		{"docs/api.md", "means that no loan came in time"},
		{"docs/drills.md", "`no_record` is excused only by a lost disk"},
		{"docs/guarantees.md", "may grow by 11 GB a day, and is kept for seven days"},
		{"docs/guarantees.md", "It never runs one twice."},
		{"docs/guarantees.md", "It is not run late,"},
		{"docs/guarantees.md", "No order is refused to save an ask."},
		{"docs/performance.md", "Today's code is commit"},
		{"docs/runbook.md", "A station's key can drop commands, and no more."},
	} {
		if text := pages[claim[0]]; text == "" || strings.Contains(text+pages["docs/limits.md"], claim[1]) {
			t.Errorf("%s is missing, or it or docs/limits.md still says %q", claim[0], claim[1])
		}
	}
}

func TestEveryTestThatTheDocumentsCiteExists(t *testing.T) {
	exists := map[string]bool{}
	eachFile(t, []string{".go"}, func(_ string, text []byte) {
		for function := range strings.SplitSeq(string(text), "\nfunc ") {
			exists[testFunction.FindString(function)] = true
		}
	})
	for name, text := range documents(t) {
		for _, cited := range namedTest.FindAllStringSubmatch(text, -1) {
			if !exists[cited[1]] {
				t.Errorf("%s cites %s, and there is no such test", name, cited[1])
			}
		}
	}
}

// An exception to a promise must go when its bug is fixed.
func TestTheGuaranteesNameOnlyBugsThatAreOpen(t *testing.T) {
	pages := documents(t)
	for _, name := range []string{"docs/guarantees.md", "docs/limits.md", "docs/clocks.md"} {
		for _, bug := range regexp.MustCompile(`\bbug (\d+)`).FindAllStringSubmatch(pages[name], -1) {
			if !strings.Contains(pages[knownIssues], "\n| "+bug[1]+" |") {
				t.Errorf("%s has an exception for bug %s, which is not among the known issues", name, bug[1])
			}
		}
	}
}
