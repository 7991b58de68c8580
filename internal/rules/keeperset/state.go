package keeperset

import (
	"errors"
	"fmt"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const (
	setPrefix    = '{' // nothing: Set
	surveyPrefix = '}' // nothing: Survey
)

// ErrOvertaken means that a step of the leader's was meant for another set than the ledger has.
var ErrOvertaken = errors.New("the set of keepers has changed meanwhile")

// An InvalidError says what is wrong with a list of keepers.
type InvalidError struct{ Why string }

func (e *InvalidError) Error() string { return e.Why }

// State is a ledger's. Its messages may be nil. They are replaced and never altered, so a copy of it may be kept.
type State struct {
	Set    *Set
	Survey *Survey
}

// Load reads the state from a ledger's store.
func Load(r store.Reader) State {
	return State{Set: SetIn(r), Survey: read(r, surveyPrefix, new(Survey))}
}

// SetIn returns the set in a ledger's store, or nil.
func SetIn(r store.Reader) *Set { return read(r, setPrefix, new(Set)) }

func read[R msg.Record](r store.Reader, prefix byte, into R) (none R) {
	value, ok := r.Get([]byte{prefix})
	if !ok {
		return none
	}
	if err := into.UnmarshalVT(value); err != nil {
		panic(fmt.Errorf("%w: in the set of keepers: %w", store.ErrDamaged, err))
	}
	return into
}

func (st *State) save(s store.Store, set *Set) {
	st.Set = set
	s.Set([]byte{setPrefix}, msg.Encode(set))
}

// Apply carries out a change. If that has altered the set it says how, and the keepers must then be sent the new one.
func (st *State) Apply(s store.Store, c *charter.Charter, nation int, revision uint64, change *Change) (did string, err error) {
	next, quorum := st.Set.clone(), st.Set.Quorum(c, nation)
	meant := change.Life == next.Life && change.Epoch == next.Epoch
	switch does := change.GetDoes().(type) {
	case *Change_Survey:
		st.Survey = does.Survey
		s.Set([]byte{surveyPrefix}, msg.Encode(does.Survey))
	case *Change_Choose:
		stations, err := checked(c, nation, does.Choose)
		if err != nil || slices.Equal(stations, next.Choice.GetStations()) {
			return "", err
		}
		next.Choice = &Choice{Stations: stations, Version: max(revision, next.Choice.GetVersion()+1)}
		if did = fmt.Sprint("chose the keepers ", stations); stations == nil {
			did = "left the choice of keepers to the leader"
		}
	case *Change_Begin:
		stations, err := checked(c, nation, does.Begin)
		if err != nil {
			return "", err
		} else if !meant || next.Joint() || len(quorum.Groups) != 1 || stations == nil {
			return "", ErrOvertaken
		}
		next.Epoch, next.Groups, next.Dropped = next.Epoch+1, []*Group{{Stations: quorum.Groups[0]}, {Stations: stations}}, nil
		did = fmt.Sprintf("began to change the keepers from %v to %v", quorum.Groups[0], stations)
	case *Change_End:
		if !meant || !next.Joint() || quorum.Groups == nil {
			return "", ErrOvertaken
		}
		last := quorum.Groups[len(quorum.Groups)-1]
		next.Epoch, next.Groups, next.Dropped = next.Epoch+1, []*Group{{Stations: last}}, nil
		next.Noticed = slices.DeleteFunc(next.Noticed, func(station int32) bool { return !slices.Contains(last, station) })
		did = fmt.Sprint("the keepers are ", last)
	case *Change_Drop: // it keeps its rank, since a ledger that may be old drops too
		if quorum.Has(does.Drop) && c.Station(int(does.Drop)).OutOfService {
			next.Dropped = append(next.Dropped, does.Drop)
			did = fmt.Sprintf("station %d is removed, and is no keeper any more", does.Drop)
		}
	case *Change_ChooseCentre:
		did = next.chooseAlone(does.ChooseCentre, revision)
	case *Change_Free:
		if alone := next.Alone; !alone.GetCentre() || alone.Version != does.Free {
			return "", ErrOvertaken
		} else if !alone.Free {
			next.Alone, did = &Alone{Version: alone.Version + 1, Centre: true, Free: true, Barred: true}, "most keepers know that the centre goes on alone"
		}
	case *Change_Notice:
		next.Noticed = append(without(next.Noticed, []int32{does.Notice}), does.Notice)
		st.save(s, next)
	case *Change_SafeRoster:
		if next.UnkeptLife {
			did = "most keepers have the new life"
		}
		next.SafeRoster, next.UnkeptLife = max(next.SafeRoster, does.SafeRoster), false
		st.save(s, next)
	case *Change_Appeal:
		if next.Appeal == 0 {
			next.Appeal, did = does.Appeal, fmt.Sprintf("this site appeals to the partners as %016x", does.Appeal)
		}
	}
	if did != "" {
		st.save(s, next)
	}
	return did, nil
}

// checked returns a group's stations in order.
func checked(c *charter.Charter, nation int, group *Group) ([]int32, error) {
	stations := slices.Sorted(slices.Values(group.GetStations()))
	if len(stations) > MostKeepers {
		return nil, &InvalidError{fmt.Sprintf("give at most %d", MostKeepers)}
	}
	own := Stations(c, nation)
	for i, station := range stations {
		if !slices.Contains(own, station) {
			return nil, &InvalidError{fmt.Sprintf("%s has no station %d in service, with an address", c.Nations[nation].Name, station)}
		} else if i > 0 && stations[i-1] == station {
			return nil, &InvalidError{fmt.Sprintf("station %d is named twice", station)}
		}
	}
	return stations, nil
}

// Recover takes in a set that a halted ledger has read back. One that names another nation's station is a thief's.
func (st *State) Recover(s store.Store, c *charter.Charter, nation int, found *Set) {
	for _, group := range found.GetGroups() {
		foreign := func(station int32) bool { return c.Station(int(station)).Nation != nation }
		if len(group.GetStations()) > MostKeepers || slices.ContainsFunc(group.GetStations(), foreign) {
			return
		}
	}
	if next := st.Set.Newer(found); next != st.Set {
		st.save(s, next)
	}
}

// BeginLife has the set outrank those of all former lives.
func (st *State) BeginLife(s store.Store, mandate uint32, readQuorum bool) {
	next := st.Set.clone()
	next.Life, next.Epoch, next.Noticed, next.Appeal, next.UnkeptLife = mandate, 0, nil, 0, !readQuorum
	st.save(s, next)
	st.NewKey(s)
}
