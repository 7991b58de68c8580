package lint

import (
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	markdownLink = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	pageInCode   = regexp.MustCompile(`\b(?:docs|journal)/[\w-]+\.md(?:#[\w-]+)?`)
	heading      = regexp.MustCompile(`(?m)^#+ (.+)$`)
	notInAnchor  = regexp.MustCompile(`[^\pL\pN _-]`)

	declaredTest = regexp.MustCompile(`(?m)^func ((?:Test|Benchmark|Fuzz)\w+)\(`)
	citedTest    = regexp.MustCompile("`((?:Test|Benchmark|Fuzz)[A-Z]\\w+)`")
	citedPath    = regexp.MustCompile("`((?:bench|cmd|deploy|internal|spec)/[\\w./-]*)`")
)

// checkLink fails unless target, a path in the repository with or without an anchor, exists.
func checkLink(t *testing.T, from, target string) {
	file, anchor, _ := strings.Cut(target, "#")
	if _, err := os.Stat(filepath.Join(root, file)); err != nil {
		t.Errorf("%s names %s, which doesn't exist", from, file)
		return
	}
	if anchor == "" {
		return
	}
	text, _ := os.ReadFile(filepath.Join(root, file))
	if !slices.ContainsFunc(heading.FindAllStringSubmatch(string(text), -1), func(title []string) bool {
		return strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(title[1]), ""), " ", "-") == anchor
	}) {
		t.Errorf("%s links to %s, which has no such heading", from, target)
	}
}

func TestLinksLeadSomewhere(t *testing.T) {
	eachFile(t, []string{".md"}, func(name string, text []byte) {
		for _, link := range markdownLink.FindAllStringSubmatch(string(text), -1) {
			switch target := link[1]; {
			case strings.Contains(target, "://"):
			case strings.HasPrefix(target, "#"):
				checkLink(t, name, name+target)
			default:
				checkLink(t, name, path.Join(path.Dir(name), target))
			}
		}
	})
	eachFile(t, []string{".go", ".proto", ".pml", ".js", ".html", ".json", ".py", ".sh", ".yaml", ".service"}, func(name string, text []byte) {
		for _, page := range pageInCode.FindAllString(string(text), -1) {
			checkLink(t, name, page)
		}
	})
}

// The journal is history, so it may name what has since gone. The other pages may not.
func TestPagesCiteTestsAndPathsThatExist(t *testing.T) {
	tests := map[string]bool{}
	eachFile(t, []string{".go"}, func(_ string, text []byte) {
		for _, test := range declaredTest.FindAllStringSubmatch(string(text), -1) {
			tests[test[1]] = true
		}
	})
	eachFile(t, []string{".md"}, func(name string, text []byte) {
		if path.Dir(name) == "journal" {
			return
		}
		for _, test := range citedTest.FindAllStringSubmatch(string(text), -1) {
			if !tests[test[1]] {
				t.Errorf("%s cites %s, which doesn't exist", name, test[1])
			}
		}
		for _, file := range citedPath.FindAllStringSubmatch(string(text), -1) {
			checkLink(t, name, file[1])
		}
	})
}

func TestEveryPageIsInItsIndex(t *testing.T) {
	eachFile(t, []string{".md"}, func(name string, _ []byte) {
		folder, page := path.Split(name)
		if folder != "docs/" && folder != "journal/" || page == "README.md" {
			return
		}
		index, err := os.ReadFile(filepath.Join(root, folder, "README.md"))
		if err != nil || !strings.Contains(string(index), "]("+page+")") {
			t.Errorf("%sREADME.md doesn't list %s", folder, page)
		}
	})
}
