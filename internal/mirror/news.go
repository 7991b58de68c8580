package mirror

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/escrow"
	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/store"
)

// ErrBadClaim means that a nation has signed a claim that no order can have.
var ErrBadClaim = errors.New("a claim makes no sense")

// These keep hostile numbers far from overflow.
const (
	lastSecond = 250_000_000_000 // in the year 9892; the API can't write a year of five digits
	lastSerial = 1 << 62
)

// news is what some log entries do to the mirror. Each claim says what state
// it was in, so working out the sums needs no read.
type news struct {
	claims  []*msg.Claim // in the order of the log
	hours   map[int64]*hour
	edits   []edit // in the order of the log
	counts  Counts
	refused error
}

// An edit claims or frees seconds within one hour.
type edit struct {
	satellite int32
	run       escrow.Run
	claims    bool
}

func digest(c *charter.Charter, kept *summary, entries [][]byte) *news {
	n := &news{claims: make([]*msg.Claim, 0, len(entries)), hours: map[int64]*hour{}}
	var batch msg.Claims
	for _, entry := range entries {
		batch.Claims = batch.Claims[:0]
		if err := batch.UnmarshalVT(entry); err != nil {
			n.refused = cmp.Or(n.refused, fmt.Errorf("%w: %w", ErrBadClaim, err))
			continue
		}
		for _, claim := range batch.Claims {
			if why := fault(c, claim); why == "" && kept.keeps(claim) {
				n.add(claim)
			} else if why != "" && n.refused == nil {
				n.refused = fmt.Errorf("%w: order %d %s", ErrBadClaim, claim.Order, why)
			}
		}
	}
	return n
}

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
	case claim.Start < 0 || claim.Start > lastSecond || claim.DurationS < 1 || claim.DurationS > hourS:
		return "has an impossible window"
	case claim.EnergyJ < 0 || claim.EnergyJ > budget.EnergyJ || claim.StorageMb < 0 || claim.StorageMb > budget.StorageMB:
		return "claims less than nothing, or more than the satellite has"
	}
	return ""
}

func (n *news) add(claim *msg.Claim) {
	n.claims = append(n.claims, claim)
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

	var sign int64
	if claim.State.Claims() {
		sign++
	}
	if claim.Was.Claims() {
		sign--
	}
	if sign == 0 && !first {
		return
	}
	use := Use{EnergyJ: sign * claim.EnergyJ, StorageMB: sign * claim.StorageMb}
	for start, end := claim.Start, claim.Start+claim.DurationS; start < end; use = (Use{}) {
		number := start / hourS
		next := min(end, (number+1)*hourS)
		h := n.hour(number, claim)
		use.Seconds = sign * (next - start)
		h.uses[claim.Satellite] = h.uses[claim.Satellite].plus(use)
		if sign != 0 {
			n.edits = append(n.edits, edit{claim.Satellite, escrow.Run{Start: start, End: next}, sign > 0})
		}
		start = next
	}
}

// hour returns the change to an hour that a claim touches.
func (n *news) hour(number int64, claim *msg.Claim) *hour {
	h := n.hours[number]
	if h == nil {
		h = newHour()
		n.hours[number] = h
	}
	h.serials = h.serials.with(serials{claim.Order, claim.Order + 1})
	return h
}

// addToLists enters the claims that the mirror has not had before.
func (n nation) addToLists(s store.Store, claims []*msg.Claim) {
	slices.SortFunc(claims, func(a, b *msg.Claim) int { return cmp.Compare(a.Order, b.Order) })
	byDay, bySatellite := map[int64][]*msg.Claim{}, map[int32][]*msg.Claim{}
	for _, c := range claims {
		for day := c.Start / dayS; day*dayS < c.Start+c.DurationS; day++ {
			byDay[day] = append(byDay[day], c)
		}
		bySatellite[c.Satellite] = append(bySatellite[c.Satellite], c)
	}
	n.all().add(s, claims)
	for _, day := range slices.Sorted(maps.Keys(byDay)) {
		n.onDay(day).add(s, byDay[day])
	}
	for _, satellite := range slices.Sorted(maps.Keys(bySatellite)) {
		n.onSatellite(satellite).add(s, bySatellite[satellite])
	}
}
