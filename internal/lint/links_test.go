package lint

import (
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

var (
	link        = regexp.MustCompile(`\]\(([^):\s]*?)(?:#([^)\s]*))?\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	code        = regexp.MustCompile("`[^`\n]*`")
	notInAnchor = regexp.MustCompile(`[^\pL\pN _-]`)
)

func TestEveryLinkBetweenPagesLeadsSomewhere(t *testing.T) {
	pages, anchors := map[string]string{}, map[string]bool{}
	eachFile(t, []string{".md"}, func(name string, text []byte) {
		pages[name] = string(text)
		for _, found := range heading.FindAllStringSubmatch(string(text), -1) {
			words := notInAnchor.ReplaceAllString(strings.ToLower(found[1]), "")
			anchors[name+"#"+strings.ReplaceAll(words, " ", "-")] = true
		}
	})
	for name, text := range pages {
		for _, found := range link.FindAllStringSubmatch(code.ReplaceAllString(text, ""), -1) {
			target, anchor := name, found[2]
			if found[1] != "" {
				target = path.Join(path.Dir(name), found[1])
			}
			if _, err := os.Stat(path.Join(root, target)); err != nil {
				t.Errorf("%s links to %s, and there is no such file", name, target)
			} else if anchor != "" && !anchors[target+"#"+anchor] {
				t.Errorf("%s links to #%s, and %s has no such heading", name, anchor, target)
			}
		}
	}
}
