package escrow

import (
	"bytes"
	"iter"
	"slices"
	"sort"

	"accord.example/boreal/internal/world/charter"
)

// A page is the deeds of one slot, and the holdings that follow from them.
// Nothing moves between slots, so each page is judged, replayed and forgotten
// by itself.
type page struct {
	book *Book
	slot Slot

	byID    map[DeedID]*Deed
	applied []*Deed // each after those that it rests on
	waiting []*Deed
	// refused has the deeds that waited, and then proved false. They move nothing, but still count as memory, because
	// the keeper has saved them and reads them again at each start.
	refused []*Deed
	bytes   int         // of the applied deeds, on the uplink
	offered []deedCount // by giver: all deeds that add was given, even refused ones

	// moved lists, in order, the seconds that deeds have moved. The rest are as the charter deals
	// them, and are not stored: with many nations an hour has hundreds of blocks, and most pages
	// move only one.
	moved    []Tenure
	accounts []account // by nation
	// largest has two lists of honoured deeds: those that move energy, and those that move storage. Each is sorted by
	// receiver, and then largest first.
	largest   [len(amounts)][]*Deed
	exchanges []exchange // between the keeper and each partner
	// fallen has the keeper's own fallen deeds. Their seconds stay given away, whatever credit comes later.
	fallen []*Deed
}

type deedCount struct{ deeds, bytes int }

type account struct {
	credits, debits charter.Budget
	last            DeedID // the nation's newest deed on this page
	lastHonoured    DeedID
	// chainEnd is like last, but skips void deeds. The keeper's own void deed stays a debit in its book, yet it must
	// break the chain there as it does in every other book.
	chainEnd DeedID
}

func newPage(b *Book, slot Slot) *page {
	p := &page{book: b, slot: slot, byID: map[DeedID]*Deed{}}
	p.offered = make([]deedCount, len(b.charter.Nations))
	p.deal()
	return p
}

// deal sets the holdings to the charter's.
func (p *page) deal() {
	p.moved, p.accounts = nil, make([]account, len(p.book.charter.Nations))
	clear(p.largest[:])
	p.exchanges, p.fallen = nil, nil
}

// add applies a deed, and then any waiting ones that it makes ready. If the deed is not ready
// itself, it is kept to wait.
func (p *page) add(d *Deed) (applied []*Deed, err error) {
	d.verdict = p.book.mandates.verdict(d)
	switch known := p.byID[d.ID]; {
	case known == nil, known.Unseen() && !d.Unseen() && known.Standing != Waiting && p.firstMissing(d) == nil:
	case !bytes.Equal(known.Signed.Body, d.Signed.Body):
		return nil, ErrDoubleDealing
	case known.Standing == Waiting:
		return nil, ErrNotYet
	default:
		return nil, nil
	}
	if !p.makeRoom(d) {
		return nil, ErrTooManyDeeds
	}
	d.funded = 0
	if d.awaits = p.firstMissing(d); d.awaits != nil {
		d.Standing = Waiting
		p.byID[d.ID], p.waiting = d, append(p.waiting, d)
		p.book.weigh(d, +1)
		return nil, ErrNotYet
	}
	before := len(p.applied)
	if err := p.admit(d); err != nil {
		return nil, err
	}
	p.book.weigh(d, +1)
	ready := func(d *Deed) bool { return d.awaits == nil }
	for i := slices.IndexFunc(p.waiting, ready); i >= 0; i = slices.IndexFunc(p.waiting, ready) {
		next := p.waiting[i]
		p.waiting = slices.Delete(p.waiting, i, i+1)
		if p.admit(next) != nil {
			delete(p.byID, next.ID)
			p.refused = append(p.refused, next)
		}
	}
	return slices.Clone(p.applied[before:]), nil
}

// makeRoom reports whether the page can take the deed within its mandate's limits. An exact count is slow, so it is
// made only once all that the giver has offered is over a limit. Unseen deeds are counted separately, so that
// forgeries can't crowd out true deeds.
func (p *page) makeRoom(d *Deed) bool {
	count, bytes, offered := 1, d.uplinkBytes(), &p.offered[d.ID.Giver]
	offered.deeds, offered.bytes = offered.deeds+1, offered.bytes+bytes
	if offered.deeds <= MaxDeeds && offered.bytes <= MaxDeedBytes {
		return true
	}
	for id, other := range p.byID {
		if id.Giver == d.ID.Giver && id.Mandate == d.ID.Mandate && other.Unseen() == d.Unseen() {
			count, bytes = count+1, bytes+other.uplinkBytes()
		}
	}
	return count <= MaxDeeds && bytes <= MaxDeedBytes
}

// firstMissing returns a deed that d rests on and that has not been applied, or nil.
func (p *page) firstMissing(d *Deed) *DeedID {
	missing := func(id DeedID) bool { return p.byID[id] == nil || p.byID[id].Standing == Waiting }
	if d.After != (DeedID{}) && missing(d.After) {
		return &d.After
	}
	for ; d.funded < len(d.FundedBy); d.funded++ {
		if missing(d.FundedBy[d.funded]) {
			return &d.FundedBy[d.funded]
		}
	}
	return nil
}

func (p *page) admit(d *Deed) error {
	d.index, d.restsOn = len(p.applied), nil
	if d.After != (DeedID{}) {
		d.restsOn.add(p.byID[d.After])
	}
	for _, id := range d.FundedBy {
		d.restsOn.add(p.byID[id])
	}
	standing, err := p.judge(d)
	if err != nil {
		return err
	}
	p.byID[d.ID], p.applied = d, append(p.applied, d)
	p.bytes += d.uplinkBytes()
	p.apply(d, standing)
	for _, next := range p.waiting {
		if next.awaits != nil && *next.awaits == d.ID {
			next.awaits = p.firstMissing(next)
		}
	}
	return nil
}

// replay works the holdings out afresh, and reports whether any deed changed
// its standing.
func (p *page) replay() (changed bool) {
	p.deal()
	before := make([]Standing, len(p.applied))
	for i, d := range p.applied { // so that no deed is funded by a later one that has its credit's id
		before[i], d.Standing = d.Standing, Waiting
	}
	for i, d := range p.applied {
		d.verdict = p.book.mandates.verdict(d)
		standing, _ := p.judge(d)
		changed = changed || standing != before[i]
		p.apply(d, standing)
	}
	for _, d := range p.waiting {
		d.verdict = p.book.mandates.verdict(d)
	}
	return changed
}

// judge works out the standing of a deed that is ready. Only a deed that would credit someone
// is checked against its giver's holdings, since any other can harm nobody but its giver.
func (p *page) judge(d *Deed) (Standing, error) {
	standing := d.verdict.standing
	if standing == Void && p.book.IsOwn(d) {
		return Fallen, nil
	}
	if standing != Honoured {
		return standing, nil
	}

	// The giver's funds count only the credits that the deed names, so that the
	// verdict can't depend on which other deeds happen to have come.
	giver := &p.accounts[d.ID.Giver]
	funds := Minus(p.book.charter.Share(d.Satellite, d.ID.Giver, d.Hour), giver.debits)
	var named deedSet
	for _, id := range d.FundedBy {
		credit := p.byID[id]
		if credit.Receiver != d.ID.Giver || named.has(credit) {
			return Fallen, ErrUnfunded
		}
		if credit.Standing != Honoured {
			return Fallen, nil
		}
		named.add(credit)
		funds = Plus(funds, credit.Budget)
	}

	if giver.chainEnd.Mandate == d.ID.Mandate && giver.chainEnd != d.After {
		if after := p.byID[d.After]; after != nil && after.verdict.standing == Void {
			return Fallen, nil // a ruling broke the chain, so the giver is not at fault
		}
		return Fallen, ErrDoubleDealing
	}
	if !Covers(NotNegative(funds), d.Budget) {
		return Fallen, ErrUnfunded
	}
	for _, given := range d.Time {
		for held := range p.tenures(given.Run) {
			if !d.draws(given, held) {
				return Fallen, ErrUnfunded
			}
		}
	}
	return Honoured, nil
}

// draws reports whether the deed may take a tenure: its giver holds it, at the epoch before the
// one given, and through the charter or a credit that the deed names.
func (d *Deed) draws(given, held Tenure) bool {
	return held.Holder == d.ID.Giver && held.Epoch == given.Epoch-1 && (held.via == nil || d.restsOn.has(held.via))
}

func (p *page) apply(d *Deed, standing Standing) {
	d.Standing = standing
	if standing == Void {
		return
	}
	giver := &p.accounts[d.ID.Giver]
	giver.debits = Plus(giver.debits, d.Budget)
	if d.ID.Mandate >= giver.last.Mandate {
		giver.last = d.ID
	}
	if d.ID.Mandate >= giver.chainEnd.Mandate && d.verdict.standing != Void {
		giver.chainEnd = d.ID
	}
	holder := Nobody
	if standing == Honoured {
		holder, giver.lastHonoured = d.Receiver, d.ID
		p.accounts[holder].credits = Plus(p.accounts[holder].credits, d.Budget)
		p.indexCredit(d)
		p.noteExchange(d)
	}
	switch {
	case len(d.Time) == 0:
	case holder == Nobody && d.ID.Giver == p.book.keeper:
		p.fallen = append(p.fallen, d)
		p.move(d, Nobody, d.drawsFallen)
	default:
		p.move(d, holder, d.draws)
		for i := 0; i < len(p.fallen) && holder == p.book.keeper; i++ {
			p.move(p.fallen[i], Nobody, p.fallen[i].drawsFallen)
		}
	}
}

// drawsFallen is draws for the keeper's own fallen deed, which takes what its giver holds at any earlier epoch, by
// any credit.
func (d *Deed) drawsFallen(given, held Tenure) bool {
	return held.Holder == d.ID.Giver && held.Epoch < given.Epoch
}

// move gives a holder those of a deed's seconds for which takes is true. It rewrites the list of moved seconds once,
// however many runs the deed has.
func (p *page) move(d *Deed, holder int, takes func(given, held Tenure) bool) {
	first, last := p.find(Run{d.Time[0].Start, d.Time[len(d.Time)-1].End})
	var moved []Tenure
	keep := func(t Tenure) {
		switch n := len(moved); {
		case t.via == nil || t.Len() == 0:
		case n > 0 && moved[n-1].End == t.Start && moved[n-1].via == t.via && moved[n-1].Epoch == t.Epoch:
			moved[n-1].End = t.End
		default:
			moved = append(moved, t)
		}
	}
	keepWithin := func(untouched Run) {
		for _, t := range p.movedIn(untouched) {
			t.Run = t.Clip(untouched)
			keep(t)
		}
	}
	from := d.Time[0].Start
	if first < last {
		from = min(from, p.moved[first].Start)
	}
	for _, given := range d.Time {
		keepWithin(Run{from, given.Start})
		for held := range p.tenures(given.Run) {
			if takes(given, held) {
				held.Holder, held.Epoch, held.via = holder, given.Epoch, d
			}
			keep(held)
		}
		from = given.End
	}
	if first < last && from < p.moved[last-1].End {
		keepWithin(Run{from, p.moved[last-1].End})
	}
	p.moved = slices.Replace(p.moved, first, last, moved...)
}

// tenures yields who holds each second of a run within the hour, in order.
func (p *page) tenures(run Run) iter.Seq[Tenure] {
	return func(yield func(Tenure) bool) {
		from := run.Start
		dealtUntil := func(to int64) bool {
			for block := range p.book.charter.Deal(p.slot.Satellite, from, to) {
				if !yield(Tenure{Run: Run{block.Start, block.End}, Holder: block.Nation}) {
					return false
				}
			}
			return true
		}
		for _, t := range p.movedIn(run) {
			if t.Run = t.Clip(run); !dealtUntil(t.Start) || !yield(t) {
				return
			}
			from = t.End
		}
		dealtUntil(run.End)
	}
}

// movedIn returns the moved tenures that have seconds of a run, unclipped.
func (p *page) movedIn(run Run) []Tenure {
	first, last := p.find(run)
	return p.moved[first:last]
}

// find returns the bounds in p.moved of the tenures that overlap a run.
func (p *page) find(run Run) (first, last int) {
	first = sort.Search(len(p.moved), func(i int) bool { return p.moved[i].End > run.Start })
	for last = first; last < len(p.moved) && p.moved[last].Start < run.End; last++ {
	}
	return first, last
}
