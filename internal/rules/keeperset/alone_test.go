package keeperset

import (
	"errors"
	"fmt"
	"testing"

	"accord.example/boreal/internal/platform/store"
)

func TestWhenARebuiltLedgerMayRecover(t *testing.T) {
	c, disk, state := nation(t, 3, 0), store.NewMemory(), new(State)
	do := func(does isChange_Does) {
		if _, err := state.Apply(disk, c, 0, 1, &Change{Does: does}); err != nil {
			t.Fatal(err)
		}
	}
	expect := func(when string, want error, free bool) {
		t.Helper()
		if set := SetIn(disk); !errors.Is(set.MayRecover(c, 0), want) || set.GetAlone().GetFree() != free {
			t.Errorf("%s, a recovery gets %v, and the choice is %v", when, set.MayRecover(c, 0), set.GetAlone())
		}
	}
	expect("by default", nil, false)
	do(&Change_ChooseCentre{ChooseCentre: true})
	expect("once the centre is chosen", ErrCentreChosen, false)
	chosen := state.Set.Alone.Version
	do(&Change_Free{Free: chosen})
	state.NewKey(disk)
	expect("once that is safe, and after a new key", ErrCentreChosen, true)
	do(&Change_ChooseCentre{})
	expect("once it is taken back", ErrKeyUnchanged, false)
	state.NewKey(disk)
	expect("after the next key", nil, false)
	do(&Change_ChooseCentre{ChooseCentre: true})
	if _, err := state.Apply(disk, c, 0, 1, &Change{Does: &Change_Free{Free: chosen}}); !errors.Is(err, ErrOvertaken) {
		t.Errorf("a late word that the first choice was safe got %v", err)
	}

	for want, set := range map[error]*Set{nil: setOf(1, []int32{0, 1}), ErrNoKeeper: setOf(1, []int32{0})} {
		if set.Noticed = []int32{0, 1}; set.MayRecover(c, 0) != want {
			t.Errorf("with notice to all of %v, a recovery gets %v", set.Groups, set.MayRecover(c, 0))
		}
	}
	if c.Stations = nil; (*Set)(nil).MayRecover(c, 0) != ErrNoKeeper {
		t.Error("a nation with no station may recover")
	}
}

func TestARulingGivesKeepersOnlyToTheSiteThatAppealed(t *testing.T) {
	c, disk := nation(t, 5, 0), store.NewMemory()
	centre := State{Set: &Set{Epoch: 7, Groups: []*Group{{Stations: []int32{0, 1, 2}}}, Appeal: 0xabc}}
	reason, err := centre.Set.AppealReason(c, 0, []int32{4, 2})
	if err != nil || reason != "its keepers are lost: site 0000000000000abc goes on with stations 2 4" {
		t.Fatal(reason, err)
	}
	rival, old := centre, centre.Set
	rival.Recovered(disk)
	if did, superseded := rival.Granted(disk, c, 0, 2, reason); did != "" || !superseded {
		t.Errorf("a recovered site goes on: %q", did)
	}
	if did, superseded := centre.Granted(disk, c, 0, 2, "the yearly change"); did != "" || superseded {
		t.Errorf("a routine grant did %q, or halted the nation", did)
	}
	centre.Granted(disk, c, 0, 3, reason)
	if got := fmt.Sprint(old.Newer(centre.Set).Quorum(c, 0).Groups); got != "[[2 4]]" {
		t.Errorf("a new life would read %s", got)
	}
	if _, superseded := centre.Granted(disk, c, 0, 2, "its keepers are lost: site 1 goes on with stations 0"); superseded {
		t.Error("an earlier mandate's ruling halts the nation")
	}
}
