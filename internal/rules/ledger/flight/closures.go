package flight

// A pilot closes a satellite for a blackout, and a nation one of its stations for an outage. Either publishes the whole
// list for that satellite or station in its authority log. Every nation's lists are kept, but a satellite's blackouts are only
// those of pilot.Closers. So it doesn't matter whether a list or the ruling that changes the pilot comes first.

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger/keyspace"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Closures has every nation's lists. Each is replaced and never changed.
type Closures struct {
	lists   map[ListKey]*msg.Closures
	outages [][]*msg.Closure // by station
	// newOutages says that the batch has changed some, so orders may have lost their contacts.
	newOutages bool
}

// A ListKey names one nation's list for one satellite or station.
type ListKey struct {
	Kind            msg.Closures_Kind
	Subject, Nation int
}

// BlackoutsKey names a nation's list for a satellite.
func BlackoutsKey(satellite, nation int) ListKey {
	return ListKey{msg.Closures_BLACKOUTS, satellite, nation}
}

// KeyOf names the list of a nation's that another would replace.
func KeyOf(nation int, list *msg.Closures) ListKey {
	return ListKey{list.Kind, int(list.Subject), nation}
}

// Name is that of the satellite or station.
func (k ListKey) Name(c *charter.Charter) string {
	if k.Kind == msg.Closures_OUTAGES {
		return c.Station(k.Subject).Name
	}
	return c.Satellites[k.Subject].Name
}

// LoadClosures reads them from a store, which may be empty.
func LoadClosures(r store.Reader, stations int) *Closures {
	all := &Closures{lists: map[ListKey]*msg.Closures{}, outages: make([][]*msg.Closure, stations)}
	for nation, list := range StoredClosures(r) {
		all.index(nation, list)
	}
	all.newOutages = false
	return all
}

func (all *Closures) index(nation int, list *msg.Closures) ListKey {
	k := KeyOf(nation, list)
	if all.lists[k] = list; k.Kind == msg.Closures_OUTAGES {
		all.outages[k.Subject], all.newOutages = list.Closures, true
	}
	return k
}

// StoredClosures yields a store's lists, each with its nation.
func StoredClosures(r store.Reader) iter.Seq2[int, *msg.Closures] {
	return func(yield func(int, *msg.Closures) bool) {
		for k, value := range keyspace.Scan(r, closuresPrefix) {
			if !yield(int(keyspace.Number(k, 2)), keyspace.Decode(value, new(msg.Closures))) {
				return
			}
		}
	}
}

// PutClosures writes a nation's list to a store. Closures that are loaded already don't see it.
func PutClosures(s store.Store, nation int, list *msg.Closures) {
	s.Set(keyspace.Key(closuresPrefix, uint64(list.Kind), uint64(list.Subject), uint64(nation)), msg.Encode(list))
}

// Set replaces one of a nation's lists.
func (all *Closures) Set(s store.Store, nation int, list *msg.Closures) ListKey {
	PutClosures(s, nation, list)
	return all.index(nation, list)
}

// List returns one, or nil. The caller must not change it.
func (all *Closures) List(k ListKey) *msg.Closures { return all.lists[k] }

// Any reports whether there is any list, even an empty one.
func (all *Closures) Any() bool { return len(all.lists) > 0 }

// AnyOutages reports whether any station's list has one, even one that is over.
func (all *Closures) AnyOutages() bool {
	return slices.ContainsFunc(all.outages, func(list []*msg.Closure) bool { return len(list) > 0 })
}

// TakeNewOutages reports whether a list of outages has been set since it was last called.
func (all *Closures) TakeNewOutages() (some bool) {
	some, all.newOutages = all.newOutages, false
	return some
}

// InUse returns the keys of the lists that have closures or a handover, in order.
func (all *Closures) InUse() []ListKey {
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(all.lists)), func(k ListKey) bool { return len(all.lists[k].Closures) == 0 && all.lists[k].Handover == nil })
	slices.SortFunc(keys, func(a, b ListKey) int { return cmp.Or(int(a.Kind-b.Kind), a.Subject-b.Subject, a.Nation-b.Nation) })
	return keys
}

// After returns a copy of one list, without what is over by some time.
func (all *Closures) After(k ListKey, t int64) []*msg.Closure {
	return slices.DeleteFunc(slices.Clone(all.lists[k].GetClosures()), func(c *msg.Closure) bool { return c.End <= t })
}

// CallOff reports whether an outage calls a contact off.
func (all *Closures) CallOff(c Contact) bool {
	return all.outages[c.Station] != nil && pilot.CallsOff(all.outages[c.Station], c.Start, c.End)
}

// Matches reports whether a closure is the one that a command asks for, so that a retry adds nothing.
func (c *Close) Matches(was *msg.Closure, now int64) bool {
	return (was.Start == c.Start || c.Start == 0 && was.Start <= now) && was.End == cmp.Or(c.End, pilot.Forever) && was.Reason == c.Reason
}

// Bare returns as much of a list as partners use.
func Bare(list *msg.Closures) *msg.Closures {
	bare := &msg.Closures{Kind: list.Kind, Subject: list.Subject, Version: list.Version, Lasting: list.Lasting, Handover: list.Handover}
	for _, c := range list.Closures {
		bare.Closures = append(bare.Closures, &msg.Closure{Start: c.Start, End: c.End, Reason: c.Reason, SparesBefore: c.SparesBefore})
	}
	return bare
}
