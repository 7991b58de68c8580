// Package escrow works out who holds which of a satellite's seconds, energy and storage, from the charter's deal, the
// deeds and the rulings. The ground and the satellites run the same code.
//
// It promises that in one Book every second has at most one holder, and that balances never add up to more than the
// satellite's budget, whatever deeds it is shown in whatever order. Books that are shown the same honest deeds and
// rulings agree. It has no clock, socket or goroutine.
//
// Start with Book, in this file. It has a page for each hour of each satellite, and page.go judges the deeds on a
// page. Then:
//   - funding.go writes new deeds, and proof.go picks those that a satellite must be shown.
//   - mandates.go checks certificates. ruling.go and inventory.go say which deeds a revocation cancels.
//   - grounds.go finds the deeds that another depends on.
//   - grades.go says how far a nation relies on what it was given.
//   - life.go says what a nation may use after it has lost its ledger.
//   - weight.go bounds the memory that one giver's deeds take.
package escrow

import (
	"errors"
	"iter"
	"maps"
	"slices"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Nobody stands for no nation. It is the holder of the seconds that a fallen deed gave away.
const Nobody = -1

// These bound the deeds of one mandate for one hour of one satellite. Ground and
// satellite must agree on them, or a grant could rest on a deed that never gets on board.
const (
	MaxDeeds     = 256
	MaxDeedBytes = 256 << 10
)

var (
	// ErrNotYet means that a deed rests on one that has not come. The Book keeps
	// it, and applies it when that one does.
	ErrNotYet = errors.New("the deed rests on one that has not come yet")
	// ErrDoubleDealing means that a giver has signed two different deeds for one place in its sequence. The first is
	// kept, and the two together prove the fraud.
	ErrDoubleDealing = errors.New("the giver has signed another deed in its place")
	// ErrUnfunded means that a deed gives what its giver does not hold.
	ErrUnfunded = errors.New("the giver does not hold what the deed gives")
	// ErrTooManyDeeds means that the giver has used up MaxDeeds or MaxDeedBytes.
	ErrTooManyDeeds = errors.New("the giver has too many deeds for that hour")
	// ErrStaleEpoch means that a second has changed hands since a command was written.
	ErrStaleEpoch = errors.New("stale epoch")
	// ErrNotHolder means that a second is not, or not yet, the nation's.
	ErrNotHolder = errors.New("the nation does not hold that second")
)

// A Tenure is a run of seconds with one holder and one epoch.
type Tenure struct {
	Run
	Holder int
	Epoch  uint32
	via    *Deed // the deed that brought it; nil for the charter's deal
}

// A Slot is one hour of one satellite: the unit that deeds are kept by.
type Slot struct {
	Satellite int
	Hour      int64
}

// A Book holds deeds, and answers who holds what. A slot without deeds takes no memory, since the charter's deal can
// be computed from the time. A book may have a keeper: the nation whose ledger it is part of.
type Book struct {
	charter  *charter.Charter
	mandates *Mandates
	pages    map[Slot]*page
	keeper   int               // the nation whose own book this is, or Nobody
	lentIn   map[Slot]struct{} // the slots in which the keeper has had a loan
	waitsIn  map[Slot]struct{} // the slots in which deeds wait for others
	weights  map[flow]int
	opinion  func(Slot, int) (asked, distrusted bool) // see GradeBy
	frozen   func(Slot) bool                          // see FreezeBy
}

// NewBook returns an empty book that judges deeds by the given mandates.
func NewBook(c *charter.Charter, mandates *Mandates) *Book {
	return &Book{
		charter: c, mandates: mandates, pages: map[Slot]*page{}, keeper: Nobody,
		lentIn: map[Slot]struct{}{}, waitsIn: map[Slot]struct{}{}, weights: map[flow]int{},
	}
}

// Charter returns the edition by whose deal the book judges.
func (b *Book) Charter() *charter.Charter { return b.charter }

// KeepFor makes a nation the book's keeper. The keeper's own debits stand even if a ruling has voided them, because a
// receiver that was cut off may have granted orders on those deeds.
func (b *Book) KeepFor(nation int) { b.keeper = nation }

// Add takes in a deed. It returns the deeds that this lets it apply: none for a
// repeat, and several if others were waiting for this one.
func (b *Book) Add(d *Deed) (applied []*Deed, err error) {
	slot := Slot{d.Satellite, d.Hour}
	p := b.pages[slot]
	if p == nil {
		p = newPage(b, slot)
	}
	applied, err = p.add(d)
	if len(p.byID) > 0 {
		b.pages[slot] = p
	}
	if len(p.waiting) > 0 {
		b.waitsIn[slot] = struct{}{}
	} else {
		delete(b.waitsIn, slot)
	}
	if slices.ContainsFunc(applied, func(d *Deed) bool { return d.Loan && d.Receiver == b.keeper }) {
		b.lentIn[slot] = struct{}{}
	}
	return applied, err
}

// Ready reports whether the book has applied all the deeds that one rests on.
func (b *Book) Ready(d *Deed) bool {
	if p := b.pages[d.Slot()]; p != nil {
		return p.firstMissing(d) == nil
	}
	return d.After == DeedID{} && len(d.FundedBy) == 0
}

// Struck reports whether a ruling on a deed's giver has cancelled the deed, so that it credits no one.
func (b *Book) Struck(d *Deed) bool { return b.mandates.verdict(d).standing != Honoured }

// Reconsider judges every deed again, after a new ruling. It returns the slots
// in which something changed, in order.
func (b *Book) Reconsider() (changed []Slot) {
	for _, slot := range b.Slots() {
		if b.pages[slot].replay() {
			changed = append(changed, slot)
		}
	}
	return changed
}

// Unchanged counts a giver's deeds in a slot, applied or not, that the rulings still judge as they did.
func (b *Book) Unchanged(slot Slot, giver int) (count int) {
	if p := b.pages[slot]; p != nil {
		for _, d := range slices.Concat(p.applied, p.waiting, p.refused) {
			if d.ID.Giver == giver && d.verdict == b.mandates.verdict(d) {
				count++
			}
		}
	}
	return count
}

// Forget drops the deeds of hours before the given one.
func (b *Book) Forget(beforeHour int64) {
	for slot := range b.pages {
		if slot.Hour < beforeHour {
			b.Drop(slot)
		}
	}
}

// Drop forgets the deeds of one slot.
func (b *Book) Drop(slot Slot) {
	if p := b.pages[slot]; p != nil {
		for _, d := range slices.Concat(p.applied, p.waiting, p.refused) {
			b.weigh(d, -1)
		}
	}
	delete(b.pages, slot)
	delete(b.lentIn, slot)
	delete(b.waitsIn, slot)
}

// Slots returns those that have deeds, by hour and then satellite.
func (b *Book) Slots() []Slot {
	return slices.SortedFunc(maps.Keys(b.pages), Slot.Compare)
}

// Loans returns the slots in which the book's keeper has had a loan, by hour and then satellite.
// With many nations there are far fewer of these than of Slots.
func (b *Book) Loans() []Slot {
	return slices.SortedFunc(maps.Keys(b.lentIn), Slot.Compare)
}

// Compare orders slots by hour and then satellite.
func (s Slot) Compare(other Slot) int {
	if s.Hour != other.Hour {
		return int(s.Hour - other.Hour)
	}
	return s.Satellite - other.Satellite
}

// Deeds returns a slot's deeds, waiting ones last. Added in this order to an
// empty book, they give the same holdings.
func (b *Book) Deeds(satellite int, hour int64) []*Deed {
	if p := b.pages[Slot{satellite, hour}]; p != nil {
		return slices.Concat(p.applied, p.waiting)
	}
	return nil
}

// Balance is a nation's energy and storage for an hour, claimed or not. It is
// negative if the nation has passed on what a fallen deed brought it.
func (b *Book) Balance(satellite int, hour int64, nation int) charter.Budget {
	share := b.charter.Share(satellite, nation, hour)
	if p := b.pages[Slot{satellite, hour}]; p != nil {
		account := &p.accounts[nation]
		return Minus(Plus(share, account.credits), account.debits)
	}
	return share
}

// Held returns a nation's seconds in an hour, claimed or not.
func (b *Book) Held(satellite int, hour int64, nation int) (held Runs) {
	var moved []Tenure
	if p := b.pages[Slot{satellite, hour}]; p != nil {
		moved = p.moved
	}
	bounds := Hour(hour)
	from := bounds.Start // the end of the last moved tenure
	// advance adds what the nation holds up to end: the tenures that deeds have moved to it, and the unmoved seconds
	// of dealt, which is the one block that the charter deals it before end.
	advance := func(end int64, dealt Run) {
		for ; len(moved) > 0 && moved[0].Start < end; moved = moved[1:] {
			held.Add(dealt.Clip(Run{from, moved[0].Start}))
			if from = moved[0].End; moved[0].Holder == nation {
				held.Add(moved[0].Run)
			}
		}
		held.Add(dealt.Clip(Run{from, end}))
	}
	for block := range b.charter.Dealt(satellite, nation, bounds.Start, bounds.End) {
		advance(block.End, Run{block.Start, block.End})
	}
	advance(bounds.End, Run{})
	return held
}

// Tenures yields who holds each second of a run, in order.
func (b *Book) Tenures(satellite int, run Run) iter.Seq[Tenure] {
	return func(yield func(Tenure) bool) {
		for hour := run.Start / HourS; hour*HourS < run.End; hour++ {
			part := run.Clip(Hour(hour))
			if p := b.pages[Slot{satellite, hour}]; p != nil {
				for t := range p.tenures(part) {
					if !yield(t) {
						return
					}
				}
				continue
			}
			for block := range b.charter.Deal(satellite, part.Start, part.End) {
				if !yield(Tenure{Run: Run{block.Start, block.End}, Holder: block.Nation}) {
					return
				}
			}
		}
	}
}

// Epochs returns the epochs of a window's seconds, as a command carries them. It returns nil if
// none of those seconds has ever changed hands.
func (b *Book) Epochs(satellite int, window Run) (epochs []*msg.Stretch) {
	if !b.moved(satellite, window) {
		return nil
	}
	for t := range b.Tenures(satellite, window) {
		if n := len(epochs); n > 0 && epochs[n-1].Epoch == t.Epoch {
			epochs[n-1].LengthS += t.Len()
		} else {
			epochs = append(epochs, &msg.Stretch{LengthS: t.Len(), Epoch: t.Epoch})
		}
	}
	if len(epochs) == 1 && epochs[0].Epoch == 0 {
		return nil
	}
	return epochs
}

func (b *Book) moved(satellite int, window Run) bool {
	for hour := window.Start / HourS; hour*HourS < window.End; hour++ {
		if b.pages[Slot{satellite, hour}] != nil {
			return true
		}
	}
	return false
}

// Check is the fencing check, which keeps a former holder's command from running. It returns nil only if the nation
// holds every second of the window, at exactly the epochs given. Its work grows with the window, so the caller must
// bound that.
func (b *Book) Check(satellite, nation int, start, durationS int64, epochs []*msg.Stretch) error {
	if len(epochs) == 0 {
		epochs = []*msg.Stretch{{LengthS: durationS}}
	}
	var verdict error
	rest := Run{start, start + durationS}
	for _, stretch := range epochs {
		if stretch.GetLengthS() <= 0 || stretch.LengthS > rest.Len() {
			return ErrMalformed
		}
		for t := range b.Tenures(satellite, Run{rest.Start, rest.Start + stretch.LengthS}) {
			if t.Epoch > stretch.Epoch {
				return ErrStaleEpoch
			}
			if t.Epoch < stretch.Epoch || t.Holder != nation {
				verdict = ErrNotHolder
			}
		}
		rest.Start += stretch.LengthS
	}
	if rest.Len() > 0 {
		return ErrMalformed
	}
	return verdict
}
