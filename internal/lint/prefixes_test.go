package lint

import (
	"regexp"
	"strings"
	"testing"
)

var keyPrefix = regexp.MustCompile(`(\w+(?:Prefix|Key)) += (?:\[\]byte\{)?'(.)'`)

// Two kinds of record under one prefix compile, and then read each other's bytes.
func TestTheLedgersKeyPrefixesAreDistinct(t *testing.T) {
	names := map[string]string{"f": "package chain", "4": "package campaign"}
	eachFile(t, []string{".go"}, func(file string, text []byte) {
		if !strings.HasPrefix(file, "internal/rules/ledger/") && !strings.HasPrefix(file, "internal/rules/keeperset/") {
			return
		}
		for _, found := range keyPrefix.FindAllStringSubmatch(string(text), -1) {
			name, prefix := found[1], found[2]
			if other, taken := names[prefix]; taken {
				t.Errorf("%s and %s both have the prefix %q", other, name, prefix)
			}
			names[prefix] = name
		}
	})
	if len(names) < 30 {
		t.Errorf("found only %d prefixes", len(names))
	}
}
