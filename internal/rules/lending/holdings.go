package lending

import (
	"math"
	"sync"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/charter"
)

const (
	// Holdings evicts slots once it takes holdingsBytes. One giver's deeds count towards that only up to giverBytes.
	// Otherwise a flood of them would evict every slot again and again, and orders would wait while slots were read
	// anew. Memory is still bounded, by the same budget for each giver that a ledger has.
	holdingsBytes = 96 << 20
	giverBytes    = holdingsBytes / 4
	// Each cached slot takes slotBytes. One with deeds also takes pageBytes for each nation.
	slotBytes, pageBytes = 150, 120
)

// Holdings works out what partners hold. The ledger alone can't say, since it has only the deeds that its own nation
// gives, receives or relies on. So Holdings puts those and the mirror's deeds into an escrow.Book of its own. It does
// so only for the slots that are asked about, and caches the most recent.
//
// No grant depends on the result, so deeds' signatures are not checked: the signed head of a log already shows who
// published them. The zero value is ready to use, and is safe for concurrent use.
type Holdings struct {
	mu       sync.Mutex
	mandates *escrow.Mandates // the ledger's
	rulings  uint64           // the ledger's RulingsRevision when the cache was begun
	book     *escrow.Book
	slots    map[escrow.Slot]*cachedSlot
	hour     int64                   // of the ledger, when slots that are over were last dropped
	bytes    int                     // taken by the slots, not counting their deeds
	weights  [charter.MaxNations]int // of the deeds, by giver
}

// A cachedSlot says how many of one slot's deeds are in the book.
type cachedSlot struct {
	committed int      // how many of the ledger's deeds
	revision  uint64   // of the mirror's deeds
	published []uint64 // the last deed read from the mirror, by giver; nil until there are any
	bytes     int
	weights   []int // by giver; nil until there are any
	used      bool  // since the last eviction
}

// A DeedSource has partners' deeds.
type DeedSource interface {
	DeedsRevision() uint64
	DeedsIn(slot escrow.Slot, after []uint64) []mirror.Deed
}

// Read calls read with a book that is up to date for one slot.
func (h *Holdings) Read(l *ledger.Ledger, news DeedSource, slot escrow.Slot, read func(*escrow.Book)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.mandates != l.Mandates() || h.rulings != l.RulingsRevision() {
		h.mandates, h.rulings, h.slots, h.bytes = l.Mandates(), l.RulingsRevision(), map[escrow.Slot]*cachedSlot{}, 0
		h.book = escrow.NewBook(l.Charter(), h.mandates)
		h.book.KeepFor(l.Nation())
		clear(h.weights[:])
	}
	if hour := l.Now() / escrow.HourS; hour != h.hour {
		h.hour = hour
		for old := range h.slots {
			if old.Hour < hour-1 { // a giver's budget no longer counts these
				h.drop(old)
			}
		}
	}
	r, revision := h.slots[slot], news.DeedsRevision()
	if r == nil {
		h.makeRoom()
		r = &cachedSlot{revision: revision - 1, bytes: slotBytes}
		h.slots[slot], h.bytes = r, h.bytes+slotBytes
	}
	before := r.bytes
	// The ledger's deeds go in first, so that they win if a liar has signed two with one number.
	if committed := l.Book().CountDeeds(slot); committed > r.committed {
		for _, d := range l.Book().Deeds(slot.Satellite, slot.Hour)[r.committed:committed] {
			h.add(r, l.Charter(), mirror.Deed{Giver: d.ID.Giver, Signed: d.Signed}, escrow.Nobody)
		}
		r.committed = committed
	}
	if r.revision != revision {
		after := r.published
		if after == nil {
			after = make([]uint64, len(l.Charter().Nations))
		}
		for giver := range after {
			if h.weights[giver] > h.book.WeightBudget() { // only a flood does this, so skip the rest
				after[giver] = math.MaxInt64
			}
		}
		for _, d := range news.DeedsIn(slot, after) {
			after[d.Giver], r.published = d.Number, after
			h.add(r, l.Charter(), d, l.Nation())
		}
		r.revision = revision
	}
	r.used, h.bytes = true, h.bytes+r.bytes-before
	read(h.book)
}

// add puts a deed into the book, unless its receiver is unlessFor. A deed to our own nation counts only once the
// ledger has it.
func (h *Holdings) add(r *cachedSlot, c *charter.Charter, published mirror.Deed, unlessFor int) {
	d, err := h.book.Parse(published.Signed)
	if err == nil && h.book.Holds(d) {
		return
	}
	if r.weights == nil {
		r.weights, r.bytes = make([]int, len(c.Nations)), r.bytes+pageBytes*len(c.Nations)
	}
	weight := escrow.MinWeight(published.Signed) // a deed that is left out counts too, so that junk can't be free
	if err == nil && d.Receiver != unlessFor {
		weight = d.Weight()
		_, _ = h.book.Add(d) // a false one moves nothing
	}
	r.weights[published.Giver] += weight
	h.weights[published.Giver] += weight
}

// makeRoom evicts slots if the cache is full, beginning with those that were not read since the last eviction.
func (h *Holdings) makeRoom() {
	if h.counted() <= holdingsBytes {
		return
	}
	for h.counted() > holdingsBytes*3/4 {
		for slot, r := range h.slots {
			if r.used {
				r.used = false
			} else {
				h.drop(slot)
			}
		}
	}
}

func (h *Holdings) counted() int {
	bytes := h.bytes
	for _, weight := range h.weights {
		bytes += min(weight, giverBytes)
	}
	return bytes
}

func (h *Holdings) drop(slot escrow.Slot) {
	r := h.slots[slot]
	for giver, weight := range r.weights {
		h.weights[giver] -= weight
	}
	h.bytes -= r.bytes
	h.book.Drop(slot)
	delete(h.slots, slot)
}

// Balance is a partner's energy and storage in a slot, claimed or not, as last heard.
func (v View) Balance(nation int, slot escrow.Slot) (balance charter.Budget) {
	v.Holdings.Read(v.Ledger, v.Mirror, slot, func(b *escrow.Book) { balance = b.Balance(slot.Satellite, slot.Hour, nation) })
	return balance
}

func (v View) held(nation int, slot escrow.Slot) (seconds escrow.Runs) {
	v.Holdings.Read(v.Ledger, v.Mirror, slot, func(b *escrow.Book) { seconds = b.Held(slot.Satellite, slot.Hour, nation) })
	return seconds
}

// InTransit reports whether a deed's receiver has yet to say that it has it.
func (v View) InTransit(d *escrow.Deed) bool {
	if d.Receiver == v.Ledger.Nation() {
		return d.ID.Number > v.Ledger.Collected(d.ID.Giver)
	}
	return d.ID.Number > v.Mirror.Heard(d.Receiver, d.ID.Giver)
}
