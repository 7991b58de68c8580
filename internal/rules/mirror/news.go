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

// news is what some log entries change in the mirror. Each claim in a log names its former state as
// well as its new one, so the changes to the sums can be worked out without reading the sums.
type news struct {
	lacked  []glance // the claims that the mirror has not had before
	hours   map[int64]*change
	counts  Counts
	refused error
}

// A change is what the news does to one hour.
type change struct {
	serials serials
	open    int64
	edits   int64
	delta   []byte // the edits, in the order of the log
}

// An edit claims seconds within one hour, or frees them if its use is negative.
type edit struct {
	satellite int32
	run       escrow.Run
	use       Use
}

func (c *change) satellites(hour int64) (satellites []int32) {
	for e := range editsIn(c.delta, hour) {
		satellites = append(satellites, e.satellite)
	}
	slices.Sort(satellites)
	return slices.Compact(satellites)
}

// digest sets the claims' states in the shelf's pages, and returns all else that they do.
func (m *Mirror) digest(sh *shelf, entries [][]byte) *news {
	const usualClaimBytes = 24
	bytes := 0
	for _, entry := range entries {
		bytes += len(entry)
	}
	n := &news{hours: map[int64]*change{}, lacked: make([]glance, 0, bytes/usualClaimBytes)}
	m.following.Lock()
	fleet := m.fleet
	m.following.Unlock()
	var claims []msg.Claim
	for _, entry := range entries {
		var err error
		if claims, err = openEntry(claims[:0], entry); err != nil {
			n.refused = cmp.Or(n.refused, fmt.Errorf("%w: %w", ErrBadClaim, err))
			continue
		}
		for i := range claims {
			c := &claims[i]
			model := modelOf(fleet, c)
			if why := fault(model, c); why != "" && n.refused == nil {
				n.refused = fmt.Errorf("%w: order %d %s", ErrBadClaim, c.Order, why)
			} else if why == "" && sh.summary.keeps(c.Order, c.Start, m.charter.HorizonS) {
				was := sh.pages.set(m.saved, sh.nation, c.Order, standingOf(c))
				sh.moveLane(c)
				if n.add(c, was, model.slewS); was == lacked {
					n.lacked = append(n.lacked, glance{c.Order, c.Start, c.DurationS, int64(c.Satellite), c.EnergyJ, c.StorageMb})
				}
			}
		}
	}
	return n
}

// openEntry appends the claims of a msg.Claims. That message's own decoder makes an
// object of each, and a backlog has millions.
func openEntry(claims []msg.Claim, entry []byte) ([]msg.Claim, error) {
	const claimsField = 1
	for len(entry) > 0 {
		field, kind, size := protowire.ConsumeField(entry)
		switch {
		case size < 0:
			return claims, protowire.ParseError(size)
		case field == claimsField && kind != protowire.BytesType:
			return claims, errors.New("it is not a message")
		case field == claimsField:
			_, _, tagSize := protowire.ConsumeTag(entry)
			body, _ := protowire.ConsumeBytes(entry[tagSize:])
			claims = append(claims, msg.Claim{})
			if err := claims[len(claims)-1].UnmarshalVT(body); err != nil {
				return claims, err
			}
		}
		entry = entry[size:]
	}
	return claims, nil
}

// A model is what a claim is judged by. A large fleet's fit the processor's cache, and its charter.Satellites don't.
type model struct {
	budget charter.Budget
	slewS  int64
}

func modelsOf(c *charter.Charter) []model {
	models := make([]model, len(c.Satellites))
	for i := range models {
		models[i] = model{c.Satellites[i].Budget, c.Satellites[i].SlewS}
	}
	return models
}

// unheardOf stands in for an added satellite whose claims have overtaken its ruling. They never come again, so they must not be left out.
var unheardOf = model{budget: charter.Budget{EnergyJ: 1 << 40, StorageMB: 1 << 40}}

// modelOf returns a claim's satellite, or nil.
func modelOf(known []model, claim *msg.Claim) *model {
	const mostUnheardOf = 1000
	switch i := int(claim.Satellite); {
	case i >= 0 && i < len(known):
		return &known[i]
	case i >= 0 && i < len(known)+mostUnheardOf && claim.Added:
		return &unheardOf
	}
	return nil
}

// fault says what is wrong with a claim, or is empty.
func fault(model *model, claim *msg.Claim) string {
	published := func(s msg.State) bool { return s >= msg.State_HELD && s <= msg.State_CANCELLED }
	if model == nil {
		return "is for no satellite of the charter"
	}
	switch budget := model.budget; {
	case claim.Order > lastSerial:
		return "has an impossible serial"
	case !published(claim.State), claim.Was != msg.State_STATE_UNKNOWN && !published(claim.Was):
		return "is in no state that a granted order can have"
	case claim.Doubt != msg.Doubt_NO_DOUBT && (claim.State != msg.State_EXPIRED || msg.Doubt_name[int32(claim.Doubt)] == ""):
		return "has a doubt that no order in its state can have"
	case claim.Start < model.slewS || claim.Start > lastSecond || claim.DurationS < 1 || claim.DurationS > hourS:
		return "has an impossible window"
	case claim.EnergyJ < 0 || claim.EnergyJ > budget.EnergyJ || claim.StorageMb < 0 || claim.StorageMb > budget.StorageMB:
		return "claims less than nothing, or more than the satellite has"
	}
	return ""
}

// takesQuota reports whether a claim counts against its hour. One that may have run does, as in its owner's ledger.
func takesQuota(state msg.State, s standing) bool {
	return s&stranded == 0 && (state.Claims() || state == msg.State_EXPIRED && doubtOf(s) != msg.Doubt_NO_DOUBT)
}

func (n *news) add(claim *msg.Claim, was standing, slewS int64) {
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
	if takesQuota(claim.State, standingOf(claim)) {
		sign++
	}
	if takesQuota(claim.Was, was) {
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
			h.edits, h.delta = h.edits+1, pack(h.delta, int64(claim.Satellite), start-number*hourS, use.Seconds, use.EnergyJ, use.StorageMB)
		}
		start = next
	}
}

// hour returns the change to an hour that a claim touches.
func (n *news) hour(number int64, claim *msg.Claim) *change {
	h := n.hours[number]
	if h == nil {
		h = new(change)
		n.hours[number] = h
	}
	h.serials = h.serials.with(serials{claim.Order, claim.Order + 1})
	return h
}

// addToLists enters the claims that the mirror has not had before.
func (n nation) addToLists(s store.Store, claims []glance) {
	slices.SortFunc(claims, func(a, b glance) int { return cmp.Compare(a.serial, b.serial) })
	n.all().add(s, claims)

	places := map[int64][]int32{} // by day. They are a twelfth the size of the claims
	for i, g := range claims {
		for day := g.start / dayS; day*dayS < g.start+g.durationS; day++ {
			places[day] = append(places[day], int32(i))
		}
	}
	scratch := make([]glance, len(claims))
	for _, day := range slices.Sorted(maps.Keys(places)) {
		for i, place := range places[day] {
			scratch[i] = claims[place]
		}
		n.onDay(day).add(s, scratch[:len(places[day])])
	}

	lists := int64(1 << 31)
	if len(claims) > sharedLists {
		lists = sharedLists
	}
	for claims = byList(claims, lists, scratch); len(claims) > 0; {
		number, together := claims[0].satellite%lists, 1
		for together < len(claims) && claims[together].satellite%lists == number {
			together++
		}
		n.onSatellite(int32(number)).add(s, claims[:together])
		claims = claims[together:]
	}
}

// byList orders claims by their satellite's number modulo so many lists, and keeps their order within each.
// It may use scratch, which must be as long, for the result.
func byList(claims []glance, lists int64, scratch []glance) []glance {
	if lists > sharedLists {
		slices.SortStableFunc(claims, func(a, b glance) int { return cmp.Compare(a.satellite, b.satellite) })
		return claims
	}
	var next [sharedLists + 1]int // a counting sort, since this is a long chunk
	for _, g := range claims {
		next[g.satellite%sharedLists+1]++
	}
	for list := range sharedLists {
		next[list+1] += next[list]
	}
	for _, g := range claims {
		scratch[next[g.satellite%sharedLists]] = g
		next[g.satellite%sharedLists]++
	}
	return scratch
}
