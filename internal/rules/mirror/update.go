package mirror

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// ErrBadClaim means that a nation has signed a claim that no order can have.
var ErrBadClaim = errors.New("a claim makes no sense")

// These keep hostile numbers far from overflow.
const (
	lastSecond = 250_000_000_000 // in the year 9892; the API can't write a year of five digits
	lastSerial = 1 << 62
)

// An update is what some log entries change in the mirror. Each claim in a log names its former state as well as its
// new one, so the changes to the sums can be worked out without reading the store.
type update struct {
	added   []indexEntry // the claims that the mirror has not had before
	hours   map[int64]*hourChange
	counts  Counts
	refused error

	deeds        []incomingDeed
	deedProgress      // as they will be
	hasDeeds     bool // some entry has more than claims
}

func (n *update) refuse(why error) { n.refused = cmp.Or(n.refused, why) }

// An hourChange is what an update does to one hour.
type hourChange struct {
	serials serials
	open    int64
	edits   []edit // in the order of the log
}

// An edit claims seconds within one hour, or frees them if its use is negative.
type edit struct {
	satellite int32
	run       escrow.Run
	use       Use
}

func (c *hourChange) satellites() []int32 {
	satellites := make([]int32, len(c.edits))
	for i, e := range c.edits {
		satellites[i] = e.satellite
	}
	slices.Sort(satellites)
	return slices.Compact(satellites)
}

// readEntries sets the claims' states in the nation's page cache, and returns everything else that the entries
// change.
func (m *Mirror) readEntries(ns *nationState, entries [][]byte) *update {
	fleet := m.charter()
	n := &update{hours: map[int64]*hourChange{}, deedProgress: ns.progress}
	var claims []msg.Claim
	for _, entry := range entries {
		var dealt bool
		var err error
		if claims, dealt, err = openEntry(claims[:0], entry); err == nil && dealt {
			err = m.addDeeds(ns, n, entry)
		}
		if err != nil {
			n.refuse(fmt.Errorf("%w: %w", ErrBadClaim, err))
			continue
		}
		for i := range claims {
			c := &claims[i]
			if why := fault(fleet, c); why != "" && n.refused == nil {
				n.refused = fmt.Errorf("%w: order %d %s", ErrBadClaim, c.Order, why)
			} else if why == "" && ns.summary.keeps(c.Order, c.Start, m.horizonS) {
				n.add(c, fleet.Satellites[c.Satellite].SlewS)
				if ns.pages.set(m.saved, ns.nation, c.Order, c.State) == msg.State_STATE_UNKNOWN {
					n.added = append(n.added, indexEntry{c.Order, c.Start, c.DurationS, int64(c.Satellite), c.EnergyJ, c.StorageMb})
				}
			}
		}
	}
	return n
}

// openEntry appends the claims of an encoded msg.Claims, and reports whether it has any other fields. The generated
// decoder would allocate for each claim, and a backlog has millions.
func openEntry(claims []msg.Claim, entry []byte) (_ []msg.Claim, more bool, _ error) {
	const claimsField = 1
	for len(entry) > 0 {
		field, kind, size := protowire.ConsumeField(entry)
		switch {
		case size < 0:
			return claims, more, protowire.ParseError(size)
		case field == claimsField && kind != protowire.BytesType:
			return claims, more, errors.New("it is not a message")
		case len(claims) == msg.MaxParts:
			return claims, more, msg.ErrTooManyParts
		case field != claimsField:
			more = true
		default:
			_, _, tagSize := protowire.ConsumeTag(entry)
			body, _ := protowire.ConsumeBytes(entry[tagSize:])
			claims = append(claims, msg.Claim{})
			if err := claims[len(claims)-1].UnmarshalVT(body); err != nil {
				return claims, more, err
			}
		}
		entry = entry[size:]
	}
	return claims, more, nil
}

// fault says what is wrong with a claim, or is empty.
func fault(c *charter.Charter, claim *msg.Claim) string {
	published := func(s msg.State) bool { return s >= msg.State_HELD && s <= msg.State_CANCELLED }
	if claim.Satellite < 0 || int(claim.Satellite) >= len(c.Satellites) {
		return "is for no satellite of the charter"
	}
	switch budget := c.Satellites[claim.Satellite].Budget; {
	case claim.Order > lastSerial:
		return "has an impossible serial"
	case !published(claim.State), claim.Was != msg.State_STATE_UNKNOWN && !published(claim.Was):
		return "is in no state that a granted order can have"
	case claim.Start < c.Satellites[claim.Satellite].SlewS || claim.Start > lastSecond || claim.DurationS < 1 || claim.DurationS > hourS:
		return "has an impossible window"
	case claim.EnergyJ < 0 || claim.EnergyJ > budget.EnergyJ || claim.StorageMb < 0 || claim.StorageMb > budget.StorageMB:
		return "claims less than nothing, or more than the satellite has"
	}
	return ""
}

func (n *update) add(claim *msg.Claim, slewS int64) {
	n.counts[claim.State]++
	first := claim.Was == msg.State_STATE_UNKNOWN
	if !first {
		n.counts[claim.Was]--
	}

	if wasOpen := !first && !claim.Was.Ended(); wasOpen && claim.State.Ended() {
		n.hour(claim.Start/hourS, claim).open--
	} else if !wasOpen && !claim.State.Ended() {
		n.hour(claim.Start/hourS, claim).open++
	}

	var sign int64 // 1 if the claim begins to take quota, and -1 if it ceases to
	if claim.State.Claims() {
		sign++
	}
	if claim.Was.Claims() {
		sign--
	}
	if sign == 0 && !first {
		return
	}
	for start, end := claim.Start-slewS, claim.Start+claim.DurationS; start < end; {
		number := start / hourS
		next := min(end, (number+1)*hourS)
		h := n.hour(number, claim)
		use := Use{Seconds: sign * (next - start)}
		if number == claim.Start/hourS {
			use.EnergyJ, use.StorageMB = sign*claim.EnergyJ, sign*claim.StorageMb
		}
		if sign != 0 {
			h.edits = append(h.edits, edit{claim.Satellite, escrow.Run{Start: start, End: next}, use})
		}
		start = next
	}
}

// hour returns the change to an hour that a claim touches.
func (n *update) hour(number int64, claim *msg.Claim) *hourChange {
	h := n.hours[number]
	if h == nil {
		h = new(hourChange)
		n.hours[number] = h
	}
	h.serials = h.serials.with(serials{claim.Order, claim.Order + 1})
	return h
}

// addToIndexes enters the claims that the mirror has not had before.
func (n nation) addToIndexes(s store.Store, claims []indexEntry) {
	slices.SortFunc(claims, func(a, b indexEntry) int { return cmp.Compare(a.serial, b.serial) })
	n.all().add(s, claims)

	byDay := map[int64][]indexEntry{}
	// Each has a claim's satellite in its high half and its index in the low half, which makes them quick to sort.
	places := make([]uint64, len(claims))
	for i, g := range claims {
		for day := g.start / dayS; day*dayS < g.start+g.durationS; day++ {
			byDay[day] = append(byDay[day], g)
		}
		places[i] = uint64(g.satellite)<<32 | uint64(i)
	}
	for _, day := range slices.Sorted(maps.Keys(byDay)) {
		n.onDay(day).add(s, byDay[day])
	}

	slices.Sort(places)
	var together []indexEntry
	for i, place := range places {
		if together = append(together, claims[uint32(place)]); i+1 == len(places) || places[i+1]>>32 != place>>32 {
			n.onSatellite(int32(place>>32)).add(s, together)
			together = together[:0]
		}
	}
}
