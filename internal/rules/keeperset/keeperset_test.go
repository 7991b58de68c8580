package keeperset

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/charter"
)

// nation returns a lone one's charter. Its stations with no antenna come last.
func nation(t *testing.T, stations, keepers int) *charter.Charter {
	c, err := charter.Draft(charter.Size{Nations: 1, Stations: stations, Keepers: keepers, Satellites: 1})
	if err != nil {
		t.Fatal(err)
	}
	for i := range c.Stations {
		c.Stations[i].Address = "station:1"
	}
	return c
}

func setOf(epoch uint64, groups ...[]int32) *Set {
	s := &Set{Epoch: epoch}
	for _, stations := range groups {
		s.Groups = append(s.Groups, &Group{Stations: stations})
	}
	return s
}

func TestTheLeadersPlan(t *testing.T) {
	three := []int32{0, 1, 2}
	// Each station is its round trip, or down, behind or unknown. One with a ~ has not settled.
	for name, c := range map[string]struct {
		keepers      int
		now, chosen  []int32
		sites, plans string
	}{
		"three stations stay":                   {0, nil, nil, "300 20 90", "[]"},
		"one of four becomes a spare":           {0, nil, nil, "300 20 90 50", "[1 2 3]"},
		"the nearest five":                      {0, nil, nil, "160 20 300 90 600 230 55", "[0 1 3 5 6]"},
		"a new leader shrinks nothing":          {0, nil, nil, "~160 ~20 ~300 ~90 ~600 ~230 ~55", "[]"},
		"two with no antenna, and the nearest":  {2, nil, nil, "160 20 300 400 400", "[1 3 4]"},
		"a spare that is a little nearer":       {0, three, nil, "100 100 100 70", "[]"},
		"one that is clearly nearer":            {0, three, nil, "100 100 120 50", "[0 1 3]"},
		"but has only just come":                {0, three, nil, "100 100 120 ~50", "[]"},
		"the choice goes before distance":       {0, three, three, "100 100 600 5", "[]"},
		"a dead keeper gives way to any spare":  {0, three, three, "~9 down ~9 ~600 behind", "[0 2 3]"},
		"so does one that is behind":            {0, three, three, "9 behind 9 600 300", "[0 2 4]"},
		"with no spare it stays":                {0, three, three, "9 down 9 behind down", "[]"},
		"an unheard keeper is waited for":       {0, three, three, "9 unknown 9 9", "[]"},
		"without a quorum nothing changes":      {0, three, three, "9 down down 9 9", "[]"},
		"a chosen one comes back":               {0, []int32{0, 2, 3}, three, "9 600 9 9", "[0 1 2]"},
		"a dead choice is not changed to":       {0, three, []int32{3, 4, 5}, "9 9 9 down down down", "[]"},
		"a removed keeper is replaced, as dead": {0, []int32{0, 1, 7}, nil, "9 9 9", "[0 1 2]"},
	} {
		words, survey, set := strings.Fields(c.sites), new(Survey), setOf(2, c.now)
		set.Choice = &Choice{Stations: c.chosen}
		if c.now == nil {
			set = nil
		}
		for i, word := range words {
			site := &Site{Station: int32(i), State: Site_State(Site_State_value[strings.ToUpper(word)])}
			if _, err := fmt.Sscan(strings.TrimPrefix(word, "~"), &site.RoundTripMs); err == nil {
				site.State = Site_LEVEL
			}
			survey.Sites = append(survey.Sites, site)
		}
		settled := func(station int32) bool { return survey.Find(station).State == Site_LEVEL && words[station][0] != '~' }
		if got := fmt.Sprint(set.Plan(nation(t, len(words)-c.keepers, c.keepers), 0, survey, settled)); got != c.plans {
			t.Errorf("%s: it plans %s, and not %s", name, got, c.plans)
		}
	}
}

func TestAJointSetReachesOnlyWhatBothMajoritiesHave(t *testing.T) {
	q := setOf(1, []int32{0, 1, 2}, []int32{2, 3, 4, 5}).Quorum(nation(t, 7, 0), 0)
	for want, has := range map[uint64][]uint64{5: {9, 9, 5, 9, 9, 0, 9}, 3: {1, 3, 9, 9, 9, 9, 9}} {
		if got := q.Reached(func(station int32) uint64 { return has[station] }); got != want {
			t.Errorf("of %v it reaches %d, and not %d", has, got, want)
		}
	}
}

func TestARecoveryGoesByTheNewestSetAndByBothOfTwoRivals(t *testing.T) {
	a, b, c := []int32{0, 1, 2}, []int32{1, 2, 3}, []int32{4}
	later := setOf(0, a)
	later.Life = 2
	for _, found := range []struct {
		sets []*Set
		want string
	}{
		{[]*Set{nil, setOf(2, a), setOf(3, a, b), setOf(4, b)}, "[1 2 3]"},
		{[]*Set{setOf(3, a, b), setOf(2, a), setOf(3, a, c)}, "[0 1 2 3 4]"},
		{[]*Set{setOf(8, c), later}, "[0 1 2]"},
		{[]*Set{setOf(2, a), setOf(9, []int32{5000})}, "[0 1 2]"},
	} {
		for range 2 {
			slices.Reverse(found.sets)
			var state State
			s, accord := store.NewMemory(), nation(t, 5, 0)
			for _, set := range found.sets {
				state.Recover(s, accord, 0, set)
			}
			if got := fmt.Sprint(Load(s).Set.Quorum(accord, 0).Keepers()); got != found.want {
				t.Errorf("from %v it goes by %s, and not %s", found.sets, got, found.want)
			}
		}
	}
}

func TestTheStepsOfAChangeComeInOrder(t *testing.T) {
	var state State
	s, c := store.NewMemory(), nation(t, 5, 0)
	begin, end := &Change_Begin{Begin: &Group{Stations: []int32{4, 3, 2}}}, &Change_End{End: true}
	for _, step := range []struct {
		change *Change
		err    error
		groups string
	}{
		{&Change{Does: end}, ErrOvertaken, "[[0 1 2 3 4]]"},
		{&Change{Does: begin}, nil, "[[0 1 2 3 4] [2 3 4]]"},
		{&Change{Epoch: 1, Does: begin}, ErrOvertaken, "[[0 1 2 3 4] [2 3 4]]"},
		{&Change{Life: 2, Epoch: 1, Does: end}, ErrOvertaken, "[[0 1 2 3 4] [2 3 4]]"},
		{&Change{Epoch: 1, Does: end}, nil, "[[2 3 4]]"},
		{&Change{Does: begin}, ErrOvertaken, "[[2 3 4]]"}, // a deposed leader's
		{&Change{Does: &Change_Drop{Drop: 3}}, nil, "[[2 3 4]]"},
	} {
		_, err := state.Apply(s, c, 0, 1, step.change)
		if got := fmt.Sprint(state.Set.Quorum(c, 0).Groups); !errors.Is(err, step.err) || got != step.groups {
			t.Fatalf("after %v: %v, and the groups %s", step.change, err, got)
		}
	}
}

func TestARemovedKeeperCountsAsDeadUntilItIsDropped(t *testing.T) {
	state, c := State{Set: setOf(2, []int32{0, 1})}, nation(t, 5, 0)
	for station, after := range []string{"[[1]]", "[[2 3 4]]"} {
		c.Stations[station].OutOfService = true
		if !state.Set.Quorum(c, 0).Has(int32(station)) {
			t.Errorf("to hear of station %d's removal has made the quorum smaller", station)
		}
		_, err := state.Apply(store.NewMemory(), c, 0, 1, &Change{Does: &Change_Drop{Drop: int32(station)}})
		if got := fmt.Sprint(state.Set.Quorum(c, 0).Groups); err != nil || got != after || state.Set.Epoch != 2 {
			t.Errorf("without station %d: %v, the groups %s, and epoch %d", station, err, got, state.Set.Epoch)
		}
	}
}

func TestAWrongChoiceIsRefusedWithItsCause(t *testing.T) {
	c := nation(t, 12, 0)
	c.Stations[11].Address = ""
	for why, stations := range map[string][]int32{"twice": {1, 2, 1}, "no station 12": {12}, "no station 11": {11}, "no station -1": {-1}, "at most 9": {0, 1, 2, 3, 4, 5, 6, 7, 8, 9}} {
		var state State
		_, err := state.Apply(store.NewMemory(), c, 0, 1, &Change{Does: &Change_Choose{Choose: &Group{Stations: stations}}})
		if err == nil || !strings.Contains(err.Error(), why) || state.Set != nil {
			t.Errorf("%v got %v, and left %v", stations, err, state.Set)
		}
	}
}
