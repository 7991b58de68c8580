package lint

import (
	"regexp"
	"strings"
	"testing"
)

func TestEveryPropertyTakesItsSeedFromTheTree(t *testing.T) {
	unseeded := regexp.MustCompile(`rapid\.(Make)?Check\(|"testing/(quick)"`)
	eachFile(t, []string{".go"}, func(name string, text []byte) {
		if strings.HasSuffix(name, "_test.go") && unseeded.Match(text) {
			t.Errorf("%s must call seeds.Check (internal/lab/seeds), or CI plays other cases than its author did", name)
		}
	})
}
