package sim

import (
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/amend"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// FirstGiftSeed is the first seed whose nations give shares for good. From there on, the even ones
// replace charter keys and the odd ones revoke mandates.
const FirstGiftSeed = 6 << 50

// FirstGiftAndGrowthSeed is the first seed that has both, so that newcomers and added satellites take part in gifts.
const FirstGiftAndGrowthSeed = 8 << 50

func (w *world) gives() bool {
	return w.Seed>>50 == FirstGiftSeed>>50 || w.Seed >= FirstGiftAndGrowthSeed
}

// planGifts schedules gifts of shares. Some follow each other closely, so that they conflict, are passed on or go
// back.
func (w *world) planGifts() {
	if !w.gives() {
		return
	}
	w.pledges = map[pledge]int{}
	for range w.number(2, 6) {
		at := w.between(opening, pick(w, w.closing/8, w.closing*2/3))
		w.after(at, func() {
			giver, receiver := w.twoNations()
			w.nations[giver].giveShare(receiver)
			if third := w.random.IntN(len(w.nations)); third != receiver && w.chance(0.6) {
				w.after(w.between(0, pick(w, time.Second, longestVote)), func() { w.nations[receiver].giveShare(third) })
			}
		})
	}
}

// giveShare picks an hour as near as the ledger allows, or nearly, so that desks race the signatures.
// At times the giver, the receiver or another is then cut off.
func (n *nation) giveShare(receiver int) {
	gift := &msg.GiveShare{
		Giver: int32(n.index), Receiver: int32(receiver), Satellites: n.someSatellites(), Percent: pick(n.world, 100, 50, n.number(1, 100)),
		FromHour: n.hour() + 1, After: uint32(n.twin.Charter().GiftsOf(n.index)),
	}
	text := &msg.Amendment{Subject: &msg.Amendment_GiveShare{GiveShare: gift}}
	for ; gift.FromHour <= n.hour()+n.charter.HorizonS/escrow.HourS; gift.FromHour++ {
		if text.Lapses = gift.FromHour * escrow.HourS; n.twin.CheckAmendment(text) == nil && n.chance(0.8) {
			break
		}
	}
	text.Lapses = gift.FromHour * escrow.HourS
	n.tell("nation %d proposes to %s", n.index, amend.Describe(n.record.Charter, text))
	for _, signer := range n.nations {
		n.after(n.between(0, pick(n.world, time.Second, time.Second, time.Second, longestVote)), func() { signer.sign(text) })
	}
	if away := pick(n.world, n.index, receiver, n.random.IntN(len(n.nations))); n.chance(0.4) {
		n.after(n.between(0, 5*time.Second), func() {
			rest := slices.DeleteFunc(n.random.Perm(len(n.nations)), func(i int) bool { return i == away })
			n.sever([]int{away}, rest, min(n.between(hour/4, 2*hour), n.closing-n.now))
		})
	}
}

// A pledge is of one text, for one edition.
type pledge struct {
	text    msg.Digest
	edition int
}

// noteGifts puts each pledge on the record, and then who has heard the ruling that ended it.
func (n *nation) noteGifts() {
	c := n.ledger.Charter()
	if text := n.ledger.Council().Pledged(n.index); text != nil {
		p := pledge{amend.ID(text), c.Edition() + 1}
		if _, noted := n.pledges[p]; !noted {
			n.pledges[p] = len(n.record.Changes)
			n.record.Changes = append(n.record.Changes, record.Change{Number: n.pledges[p], Do: record.GiveShare, Nation: &n.index, Due: n.now, Sent: n.now})
			n.Tally["gifts pledged"]++
			n.tell("nation %d has pledged to %s, as edition %d", n.index, amend.Describe(c, text), p.edition)
		}
	}
	for p, number := range n.pledges {
		change := &n.record.Changes[number]
		if c.Edition() < p.edition || slices.ContainsFunc(change.Heard, func(h record.Hearing) bool { return h.Nation == n.index }) {
			continue
		}
		change.Heard = append(change.Heard, record.Hearing{Nation: n.index, At: n.now})
		if change.Done = change.Heard[0].At; amend.EditionOf(c, p.text) == p.edition && change.Edition == 0 {
			change.Edition = p.edition
			n.Tally["gifts carried"]++
		}
	}
}

// finishRulings waits for the rulings that the faults have held up, since they still move quota. It ends the pledge
// of a gift that can't carry as operators would, by an amendment that does nothing.
func (w *world) finishRulings() {
	busy := func(n *nation) bool {
		return n.ledger.Council().AnyPledged() || n.ledger.NextAssent(true) != nil || n.ledger.Charter().Edition() < w.record.Charter.Edition()
	}
	for limit := w.now + restTimeout; (w.gives() || w.grows()) && slices.ContainsFunc(w.nations, busy) && w.now < limit; {
		for _, n := range w.nations {
			if gift := n.ledger.Council().Pledged(n.index); gift != nil && n.ledger.CheckGiver(gift.GetGiveShare()) != nil {
				w.Tally["pledges ended by an empty ruling"]++
				text := &msg.Amendment{Lapses: w.mission() + amend.LifeS/2, Subject: &msg.Amendment_Uphold{Uphold: n.ledger.Upholding()}}
				for _, signer := range w.nations {
					signer.sign(text)
				}
				break
			}
		}
		w.runUntil(w.now + 2*settling)
	}
}

// checkGifts checks that no nation is still bound by a pledge, and counts what came of the gifts.
func (n *nation) checkGifts() {
	if !n.gives() {
		return
	}
	ungiven := n.record.Charter.Amended(func(c *charter.Charter) { c.Gifts = nil })
	if pledged := n.ledger.Council().Pledged(n.index); pledged != nil && n.restored == nil {
		n.fail("comes_to_rest", "nation %d is still bound to %s", n.index, amend.Describe(n.record.Charter, pledged))
	}
	for o := range n.archive().Orders(ledger.Listing{}) {
		if o.State != msg.State_EXECUTED {
			continue
		}
		given := false
		for block := range ungiven.Deal(int(o.Satellite), o.Start, o.Start+1) {
			for now := range n.record.Charter.Deal(int(o.Satellite), o.Start, o.Start+1) {
				given = now.Nation != block.Nation
			}
		}
		if given && len(o.Epochs) == 0 {
			n.Tally["orders executed on a given share"]++
		} else if given {
			n.Tally["orders executed on a loan of a given share"]++
		}
	}
}
