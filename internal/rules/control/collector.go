package control

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/charter"
)

const (
	// The collector looks every collectEvery, and goes on after collectAgain while there is more.
	collectEvery = 100 * time.Millisecond
	collectAgain = 20 * time.Millisecond
	// Orders wait while a command is applied, so a command holds about collectBytes at most. Each deed counts as at
	// least minDeedBytes, for the cost of checking its signature. So does each slot that is read.
	collectBytes = 256 << 10
	minDeedBytes = 1 << 10
)

var errOverfull = errors.New("its deeds have filled their room in memory, and no more are taken until their hours pass")

// A collector copies deeds from the mirror into the ledger: those that are for this nation, and their grounds. So a
// deed arrives even if nobody asked for it, or if the answer that carried it was lost. A deed whose grounds have not
// reached the mirror waits in the ledger, and the collector looks for them again later.
//
// The ledger records how far each giver's log has been read. So a mirror may be emptied at any time, and a new
// leader's may be behind the last one's. spec/carriage.pml is the model.
type collector struct {
	*Leader
	next    int           // the giver whose turn it is
	toRetry []escrow.Slot // slots where deeds wait for their grounds, still to be retried in this round
	// offered has, for each slot where deeds wait, the last deed of each giver that has been proposed. Without it, a
	// deed that the ledger refuses would be proposed for ever.
	offered map[escrow.Slot][]uint64

	proposed bool
	left     int // of collectBytes
}

// NewCollector returns the chore by itself. A Leader has one.
func NewCollector(config LeaderConfig) Chore { return &collector{Leader: &Leader{config: config}} }

// A collectBatch builds one Collect command.
type collectBatch struct {
	*collector
	command  *ledger.Collect
	mandates *escrow.Mandates
	book     *escrow.Book // for opening deeds
	hour     int64
	barred   []bool                   // by giver: its deeds fill their room in the ledger
	reached  map[escrow.Slot][]uint64 // by giver: how far the ledger or the command has its deeds
}

func (c *collector) Step(_ time.Duration, last ledger.Result) ChoreStep {
	if last.Err != nil {
		c.offered = nil
	}
	var step ChoreStep
	if !c.proposed {
		n := c.collect()
		for giver, barred := range n.barred {
			if barred {
				step.Incidents = append(step.Incidents, ledger.Incident{Nation: giver, Err: errOverfull})
			}
		}
		if c.proposed = len(n.command.Grounds)+len(n.command.Deliveries) > 0; c.proposed {
			step.Propose = &ledger.Command{Does: &ledger.Command_Collect{Collect: n.command}}
			return step
		}
	}
	if c.proposed, step.Rest = false, collectEvery; c.left <= 0 {
		step.Rest = collectAgain
	}
	return step
}

func (c *collector) collect() *collectBatch {
	nations := len(c.charter().Nations)
	n := &collectBatch{collector: c, command: new(ledger.Collect), barred: make([]bool, nations), reached: map[escrow.Slot][]uint64{}}
	collected, early := make([]uint64, nations), make([]uint64, nations)
	c.left = collectBytes
	c.config.Look(func(l *ledger.Ledger) {
		if len(l.Charter().Nations) != nations {
			return // the next step has room for the newcomer
		}
		n.mandates = l.Mandates().Clone()
		n.book, n.hour = escrow.NewBook(l.Charter(), n.mandates), l.Now()/escrow.HourS
		for giver := range nations {
			collected[giver], early[giver], n.barred[giver] = l.Collected(giver), l.LastEarly(giver), l.Book().Overfull(giver)
		}
		if len(c.toRetry) == 0 {
			c.beginRound(l.Book().WaitingIn())
		}
	})
	if n.hour == 0 {
		return n
	}
	for ; len(c.toRetry) > 0 && c.left > collectBytes/2; c.toRetry = c.toRetry[1:] {
		n.retry(c.toRetry[0])
	}
	for range nations {
		if c.next = (c.next + 1) % nations; c.next != c.config.Nation && !n.barred[c.next] {
			n.deliver(c.next, collected[c.next], early[c.next])
		}
		if c.left <= 0 {
			break
		}
	}
	return n
}

func (c *collector) beginRound(slots []escrow.Slot) {
	offered := map[escrow.Slot][]uint64{}
	for _, slot := range slots {
		offered[slot] = c.offered[slot]
	}
	c.toRetry, c.offered = slots, offered
}

// retry looks in the mirror for the grounds that a slot's waiting deeds lack.
func (n *collectBatch) retry(slot escrow.Slot) {
	var awaited []escrow.DeedID
	n.config.Look(func(l *ledger.Ledger) { awaited = l.Book().Awaited(slot) })
	reached := n.reach(slot)
	for giver, number := range n.offered[slot] {
		reached[giver] = max(reached[giver], number)
	}
	n.addGrounds(slot, awaited)
	if n.offered != nil {
		n.offered[slot] = slices.Clone(reached)
	}
}

func (n *collectBatch) reach(slot escrow.Slot) []uint64 {
	if n.reached[slot] == nil {
		n.left -= minDeedBytes
		n.reached[slot] = make([]uint64, len(n.barred))
		n.config.Look(func(l *ledger.Ledger) { copy(n.reached[slot], l.Book().Newest(slot)) })
	}
	return n.reached[slot]
}

// deliver adds a giver's deeds to us with numbers above after. If there are none, it may still add an empty delivery,
// to tell the ledger how far the log has been read. The ledger needs that up to unsettled: for deeds that came early
// in an answer, or that the mirror may have skipped by starting from a checkpoint.
func (n *collectBatch) deliver(giver int, after, unsettled uint64) {
	var deeds []mirror.Deed
	delivery, whole := &ledger.Delivery{Giver: int32(giver)}, false
	n.config.Mirror(func(m *mirror.Mirror) {
		whole = m.ReadDeeds(giver, func(lastDeed uint64) {
			delivery.Through, unsettled = lastDeed, max(unsettled, m.SkippedDeeds(giver))
			room := n.left
			for d := range m.DeedsToUs(giver, after) {
				if d.Number > lastDeed || room <= 0 {
					delivery.Through = min(lastDeed, d.Number-1)
					break
				}
				deeds, room = append(deeds, d), room-cost(d)
			}
		})
	})
	if !whole || len(deeds) == 0 && min(unsettled, delivery.Through) <= after {
		return
	}
	for i, published := range deeds {
		d, err := n.book.Open(published.Signed)
		if errors.Is(err, escrow.ErrUnknownMandate) && n.orphaned(published) {
			n.left -= cost(published)
			continue
		}
		// Stop here and try again later if a certificate is missing. Certificates travel apart from deeds, so the one
		// that grants this mandate, or ends the giver's former life, may still be on its way.
		if errors.Is(err, escrow.ErrUnknownMandate) || err == nil && n.book.AwaitsVerdict(d) || i > 0 && n.left <= 0 {
			delivery.Through = published.Number - 1
			break
		}
		if n.left -= cost(published); err != nil {
			delivery.Fault = cmp.Or(delivery.Fault, err.Error())
			continue
		}
		// Bring the giver's earlier deeds for the slot too, even if this one doesn't name them. If two give the same
		// quota, the first in the log then wins here as on every other ledger.
		if d.Hour >= n.hour-1 && n.reach(d.Slot())[giver] < d.ID.Number {
			n.addGrounds(d.Slot(), append(slices.Clone(d.FundedBy), escrow.DeedID{Giver: giver, Number: d.ID.Number - 1}))
		}
		delivery.Deeds = append(delivery.Deeds, d.Signed)
	}
	if delivery.Through > after {
		n.command.Deliveries = append(n.command.Deliveries, delivery)
	}
}

func (n *collectBatch) orphaned(published mirror.Deed) bool {
	d, err := n.book.Parse(published.Signed)
	return err == nil && n.mandates.Orphaned(d, n.hour)
}

func cost(d mirror.Deed) int { return max(d.Signed.SizeVT(), minDeedBytes) }

// addGrounds adds a slot's deeds up to the given ids, and all their grounds, as far as the mirror has them.
func (n *collectBatch) addGrounds(slot escrow.Slot, upTo []escrow.DeedID) {
	reached, unread := n.reach(slot), map[int][]mirror.Deed{}
	var add func(escrow.DeedID)
	add = func(id escrow.DeedID) {
		giver := id.Giver
		if giver < 0 || giver >= len(reached) || giver == n.config.Nation || n.barred[giver] || id.Number <= reached[giver] {
			return
		}
		if _, read := unread[giver]; !read {
			unread[giver] = nil
			n.config.Mirror(func(m *mirror.Mirror) { unread[giver] = m.DeedsOf(giver, slot, reached[giver]) })
		}
		for len(unread[giver]) > 0 && unread[giver][0].Number <= id.Number && n.left > -collectBytes {
			published := unread[giver][0]
			d, err := n.book.Open(published.Signed)
			if errors.Is(err, escrow.ErrUnknownMandate) {
				unread[giver] = nil
				return
			}
			unread[giver], reached[giver], n.left = unread[giver][1:], published.Number, n.left-cost(published)
			if err != nil {
				continue // its receiver reports it
			}
			for _, credit := range d.FundedBy {
				add(credit)
			}
			n.command.Grounds = append(n.command.Grounds, d.Signed)
		}
	}
	for _, id := range upTo {
		add(id)
	}
}

// Heard reads from the mirror the deeds of a giver that a vote on that giver must name, at some mission time. It
// reports false if the mirror was replaced meanwhile. It needs no ledger, so no order waits for it.
func Heard(c *charter.Charter, m *mirror.Mirror, giver int, now int64) (heard ledger.Heard, whole bool) {
	book := escrow.NewBook(c, nil)
	room := book.WeightBudget()
	whole = m.ReadDeeds(giver, func(lastDeed uint64) {
		heard.LastDeed = lastDeed
		for published := range m.Deeds(escrow.Slot{Hour: max(now/escrow.HourS-1, 0)}, giver) {
			// An honest giver's deeds fit the budget. Stopping here keeps a flood of deeds from delaying the vote.
			if room -= escrow.MinWeight(published.Signed); room < 0 || published.Slot.Hour > (now+c.HorizonS)/escrow.HourS+1 {
				break
			}
			d, err := book.Parse(published.Signed)
			if err != nil || published.Number > lastDeed {
				continue
			}
			// If a giver signed two deeds that follow the same one, only the first counts. The vote must not name the
			// other, or a satellite that saw that one first would honour it.
			if n := len(heard.Deeds); n == 0 || heard.Deeds[n-1].Slot != d.Slot() || heard.Deeds[n-1].ID == d.After || beginsChain(d, heard.Deeds[n-1].ID) {
				heard.Deeds = append(heard.Deeds, d.Name())
			}
		}
	})
	return heard, whole
}

// beginsChain reports whether a deed was made under a later charter key than the previous deed in its slot. It then
// need not follow that deed, which its giver may have lost with its ledger.
func beginsChain(d *escrow.Deed, other escrow.DeedID) bool {
	return d.ID.Mandate > other.Mandate && charter.GenerationOf(d.ID.Number) > charter.GenerationOf(other.Number)
}
