package roster_test

import (
	"regexp"
	"strings"
	"testing"

	"accord.example/boreal/internal/lab/rostertest"
)

func TestARosterLacksWhatOnlyItsRivalHasChanged(t *testing.T) {
	c, keys := founding(t)
	type changes = func(*rostertest.Nation)
	nothing := func(*rostertest.Nation) {}
	rekey := func(n *rostertest.Nation) { n.Make(n.NewReplicaKey(1)) }
	remove := func(n *rostertest.Nation) { n.Make(rostertest.Removal(0)) }
	add := func(name string) changes { return func(n *rostertest.Nation) { n.Make(n.NewStation(name)) } }
	for name, test := range map[string]struct {
		theirs, ours changes
		want         string
	}{
		"a new key":                      {rekey, nothing, `the key of replica 1 is \S+`},
		"a new key in both":              {rekey, rekey, ``},
		"a removal":                      {remove, nothing, `station [^;]+ is removed`},
		"a removal in both":              {remove, remove, ``},
		"two stations under one number":  {add("Vardo"), add("Alta"), `station Vardo is added; the address of station Vardo .*; the key of station Vardo .*`},
		"one station in both":            {add("Vardo"), add("Vardo"), ``},
		"a station that has gone again":  {func(n *rostertest.Nation) { add("Vardo")(n); n.Make(rostertest.Removal(3)) }, nothing, ``},
		"a roster that is merely behind": {nothing, remove, ``},
		"a roster that is outranked":     {rekey, func(n *rostertest.Nation) { n.Make(n.NewCharterKey(2)) }, ``},
	} {
		own, rival := rostertest.New(t, c, keys, 0), rostertest.New(t, c, keys, 0)
		own.Make(own.NewReplicaKey(2))
		test.ours(own)
		test.theirs(rival)
		if got := strings.Join(own.Set.Lacks(0, rival.Set), "; "); !regexp.MustCompile("^" + test.want + "$").MatchString(got) {
			t.Errorf("%s: it lacks %q", name, got)
		}
	}
}
