package seeds

import (
	"maps"
	"slices"
	"testing"
	"testing/fstest"

	"pgregory.net/rapid"
)

func TestOnlyTheRulesAndTheSimulatorChangeTheSeed(t *testing.T) {
	tree := fstest.MapFS{"internal/rules/ledger/a.go": {Data: []byte("a")}, "internal/lab/sim/b.go": {Data: []byte("b")}}
	before, err := hash(tree)
	if err != nil {
		t.Fatal(err)
	}
	for name, changes := range map[string]bool{
		"internal/rules/ledger/a.go": true, "internal/rules/new/c.go": true, "internal/lab/sim/b.go": true,
		"internal/lab/sim/b_test.go": false, "internal/rules/ledger/testdata/rapid/a.fail": false, "internal/node/d.go": false,
	} {
		edited := maps.Clone(tree)
		edited[name] = &fstest.MapFile{Data: []byte("edited")}
		if after, err := hash(edited); err != nil || (after != before) != changes {
			t.Errorf("an edit of %s took the seed from %d to %d (%v)", name, before, after, err)
		}
	}
}

func TestAPropertyMeetsTheSameCasesEachTime(t *testing.T) {
	draw := func() (cases []uint64) {
		Check(t, func(t *rapid.T) { cases = append(cases, rapid.Uint64().Draw(t, "case")) })
		return cases
	}
	if first, second := draw(), draw(); len(first) == 0 || !slices.Equal(first, second) {
		t.Errorf("it met\n%v\nand then\n%v", first, second)
	}
}
