package main

import (
	"cmp"
	"fmt"
	"slices"

	"accord.example/boreal/bench/postgres"
	"accord.example/boreal/internal/lab/workload"
)

// A grant has the same shape whichever system gave it.
type grant = postgres.Grant

// verify checks that every grant that a client was told of is saved as it was
// told, and that no two saved grants overlap.
func verify(told, saved []grant) error {
	byKey := make(map[workload.Key]grant, len(saved))
	for _, g := range saved {
		byKey[workload.Key{Nation: g.Nation, ID: g.ID}] = g
	}
	if len(byKey) != len(saved) {
		return fmt.Errorf("%d grants are saved for only %d orders", len(saved), len(byKey))
	}
	for _, g := range told {
		if kept := byKey[workload.Key{Nation: g.Nation, ID: g.ID}]; kept != g {
			return fmt.Errorf("the client was told %+v, but what is saved is %+v", g, kept)
		}
	}
	slices.SortFunc(saved, func(a, b grant) int {
		return cmp.Or(cmp.Compare(a.Satellite, b.Satellite), cmp.Compare(a.Start, b.Start))
	})
	for i := 1; i < len(saved); i++ {
		if a, b := saved[i-1], saved[i]; a.Satellite == b.Satellite && b.Start < a.End {
			return fmt.Errorf("%+v overlaps %+v", a, b)
		}
	}
	return nil
}
