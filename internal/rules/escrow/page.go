package escrow

import (
	"bytes"
	"iter"
	"slices"
	"sort"

	"accord.example/boreal/internal/world/charter"
)

// A page is the deeds of one slot, and the holdings that follow from them.
// Nothing moves between slots, so each page is judged and forgotten by itself.
type page struct {
	book *Book
	slot Slot

	byID    map[DeedID]*Deed
	applied []*Deed // each after those that it rests on
	waiting []*Deed
	bytes   int // of the applied deeds, on the uplink
	loads   map[kin]load
	draws   []draw // of the keeper's deeds

	// moved lists, in order, the seconds that deeds have moved. The rest are as the charter deals
	// them, and are not stored: with many nations an hour has hundreds of blocks, and most pages
	// move only one.
	moved    []Tenure
	accounts accounts
}

// A kin is the deeds that count together towards MaxDeeds and MaxDeedBytes. Those that wait are counted
// apart, or a liar's stray deeds could make one book refuse what another takes.
type kin struct {
	giver    int
	mandate  uint32
	standing Standing
}

type load struct{ deeds, bytes int }

func newPage(b *Book, slot Slot) *page {
	return &page{book: b, slot: slot, byID: map[DeedID]*Deed{}, loads: map[kin]load{}}
}

// add applies a deed, and then any waiting ones that it makes ready. If the deed is not ready
// itself, it is kept to wait. Deeds that their givers can't cover are refused.
func (p *page) add(d *Deed) (applied, refused []*Deed, err error) {
	switch known := p.byID[d.ID]; {
	case known == nil:
	case !bytes.Equal(known.Signed.Body, d.Signed.Body):
		return nil, nil, ErrDoubleDealing
	case known.Standing == Waiting:
		return nil, nil, ErrNotYet
	default:
		return nil, nil, nil
	}
	if d.awaits = p.firstMissing(d); d.awaits != nil {
		if !p.hasRoom(d, Waiting) {
			return nil, nil, ErrTooManyDeeds
		}
		d.Standing = Waiting
		p.count(d, 1)
		p.byID[d.ID], p.waiting = d, append(p.waiting, d)
		return nil, nil, ErrNotYet
	}
	before := len(p.applied)
	if err := p.admit(d); err != nil {
		return nil, nil, err
	}
	ready := func(d *Deed) bool { return d.awaits == nil }
	for i := slices.IndexFunc(p.waiting, ready); i >= 0; i = slices.IndexFunc(p.waiting, ready) {
		next := p.waiting[i]
		p.waiting = slices.Delete(p.waiting, i, i+1)
		p.count(next, -1)
		if p.admit(next) != nil {
			delete(p.byID, next.ID)
			refused = append(refused, next)
		}
	}
	return slices.Clone(p.applied[before:]), refused, nil
}

func (p *page) hasRoom(d *Deed, as Standing) bool {
	has := p.loads[kin{d.ID.Giver, d.ID.Mandate, as}]
	return has.deeds < MaxDeeds && has.bytes+d.uplinkBytes <= MaxDeedBytes
}

func (p *page) count(d *Deed, sign int) {
	k := kin{d.ID.Giver, d.ID.Mandate, d.Standing}
	p.loads[k] = load{p.loads[k].deeds + sign, p.loads[k].bytes + sign*d.uplinkBytes}
}

// firstMissing returns a deed that d rests on and that has not been applied, or nil.
func (p *page) firstMissing(d *Deed) *DeedID {
	missing := func(id DeedID) bool { return p.byID[id] == nil || p.byID[id].Standing == Waiting }
	if d.After != (DeedID{}) && missing(d.After) {
		return &d.After
	}
	if i := slices.IndexFunc(d.FundedBy, missing); i >= 0 {
		return &d.FundedBy[i]
	}
	return nil
}

func (p *page) admit(d *Deed) error {
	if err := p.judge(d); err != nil {
		return err
	}
	d.Standing, d.Lineage = Honoured, p.lineage(d)
	p.byID[d.ID], p.applied = d, append(p.applied, d)
	p.bytes += d.uplinkBytes
	p.count(d, 1)
	p.apply(d)
	for _, next := range p.waiting {
		if next.awaits != nil && *next.awaits == d.ID {
			next.awaits = p.firstMissing(next)
		}
	}
	return nil
}

// judge says why a deed that is ready can't be applied, if so. The giver's funds count only the credits
// that the deed names, so that the verdict can't depend on which other deeds happen to have come.
func (p *page) judge(d *Deed) error {
	giver := p.accounts.of(d.ID.Giver)
	if giver.last != d.After {
		return ErrDoubleDealing
	}
	if !p.hasRoom(d, Honoured) {
		return ErrTooManyDeeds
	}
	var credited charter.Budget
	named := map[DeedID]bool{}
	for _, id := range d.FundedBy {
		credit := p.byID[id]
		if credit.Receiver != d.ID.Giver || named[id] {
			return ErrUnfunded
		}
		named[id], credited = true, Plus(credited, credit.unspent)
	}
	funds := Plus(credited, Minus(p.book.charter.DealtBudget(d.Satellite, d.ID.Giver, d.Hour), giver.fromShare))
	if !Covers(funds, d.Budget) || !Covers(credited, d.PassedOn) {
		return ErrUnfunded
	}
	for _, given := range d.Time {
		for held := range p.tenures(given.Run) {
			if !d.draws(given, held) {
				return ErrUnfunded
			}
		}
	}
	return nil
}

// draws reports whether the deed may take a tenure: its giver holds it, at the epoch before the
// one given, and through the charter or a credit that the deed names.
func (d *Deed) draws(given, held Tenure) bool {
	return held.Holder == d.ID.Giver && held.Epoch == given.Epoch-1 &&
		(held.via == nil || slices.Contains(d.FundedBy, held.via.ID))
}

// apply takes a deed's budget from the credits that it names, in their order, and the rest from its giver's share.
// A credit's unpaid part is the last to be passed on.
func (p *page) apply(d *Deed) {
	giver, receiver, rest := p.accounts.of(d.ID.Giver), p.accounts.of(d.Receiver), d.Budget
	var unpaid charter.Budget
	for _, id := range d.FundedBy {
		credit := p.byID[id]
		part := Least(rest, credit.unspent)
		rest, credit.unspent = Minus(rest, part), Minus(credit.unspent, part)
		unpaid = Plus(unpaid, Least(part, Excess(credit.Unpaid, credit.unspent)))
		p.noteDraw(d, id.Giver, part)
	}
	p.noteDraw(d, d.ID.Giver, rest)
	d.Unpaid = Most(d.Unpaid, unpaid)
	giver.debits, giver.fromShare, giver.last = Plus(giver.debits, d.paid()), Plus(giver.fromShare, rest), d.ID
	receiver.credits, d.unspent = Plus(receiver.credits, d.paid()), d.Budget
	p.accounts.set(giver)
	p.accounts.set(receiver)
	p.moved = slices.Grow(p.moved, len(d.Time))
	for _, given := range d.Time {
		p.split(given.Start)
		p.split(given.End)
		first, last := p.find(given.Run)
		p.moved = slices.Replace(p.moved, first, last, given)
	}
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

// split cuts in two the moved tenure that reaches across t, if there is one.
func (p *page) split(t int64) {
	if i, last := p.find(Run{t, t}); i < last {
		p.moved = slices.Insert(p.moved, i, p.moved[i])
		p.moved[i].End, p.moved[i+1].Start = t, t
	}
}
