package main

import "testing"

func TestVerifyCatchesEachWrongAnswer(t *testing.T) {
	on := func(id string, satellite int, start int64) grant {
		return grant{ID: id, Satellite: satellite, Start: start, End: start + 2}
	}
	told := []grant{on("a", 0, 10), on("b", 0, 12), on("c", 1, 10)}
	if err := verify(told, []grant{told[2], told[1], told[0], on("unanswered", 0, 14)}); err != nil {
		t.Errorf("a sound record was refused: %v", err)
	}
	for name, saved := range map[string][]grant{
		"lost":        {told[0], told[1]},
		"moved":       {told[0], told[1], on("c", 1, 20)},
		"saved twice": {on("a", 2, 10), told[0], told[1], told[2]},
		"overlapping": {told[0], told[1], told[2], on("unanswered", 1, 11)},
	} {
		if verify(told, saved) == nil {
			t.Errorf("a grant that was %s went unnoticed", name)
		}
	}
}
