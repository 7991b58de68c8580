package sim

import (
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/sequence"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// witness looks at each batch as it is applied, which no drill can.
func (n *nation) witness(outcome *ledger.Outcome) {
	for _, incident := range outcome.Incidents {
		if n.whole(n.index, incident.Nation) && !n.treacherous() {
			n.fail("honest_is_believed", "nation %d blames nation %d: %v", n.index, incident.Nation, incident.Err)
		}
	}
	for _, o := range outcome.Changed {
		if o.State == msg.State_ON_BOARD && n.whole(n.index) {
			n.checkBootsWord(o.Serial)
		}
		if n.treacherous() && o.State.Claims() {
			n.checkGrantedOnce(o)
		}
		if n.story != nil {
			n.tell("nation %d: order %d (%s) is %s %s #%d, satellite %d, t=%d+%d", n.index, o.Serial, o.Request.Id,
				o.State.Word(), o.Reason.Word(), o.LaneNumber, o.Satellite, max(o.Start-n.record.Run.Began, 0), o.Request.DurationS)
		}
	}
	for _, result := range outcome.Results {
		if d := result.Deed; d != nil {
			n.tell("nation %d: deed %s to nation %d, satellite %d, hour %d, %d s, %+v, after %s, funded by %v",
				n.index, d.ID, d.Receiver, d.Satellite, d.Hour, d.Seconds(), d.Budget, d.After, d.FundedBy)
		}
	}
	for _, released := range outcome.Released {
		if released.Order.GetBorrowed() {
			n.Tally["orders that waited for a loan"]++
			n.strikeBorrower()
		}
	}
	n.checkPromises()
	for _, slot := range outcome.Credited {
		n.checkConserved(slot)
		n.checkCredits(slot)
	}
	for subject := range n.nations {
		for _, ruling := range n.ledger.Mandates().Concerning(subject) {
			if !n.rulingsSeen[ruling.ID] {
				n.rulingsSeen[ruling.ID] = true
				n.noteRuling(ruling)
			}
		}
	}
}

// checkBootsWord wants an order that is called on board to have been loaded by the
// boot that its ledger is now talking to.
func (n *nation) checkBootsWord(serial uint64) {
	if o := n.archive().Order(serial); o != nil && o.State == msg.State_ON_BOARD { // its batch may have changed it again
		boot := n.ledger.Draft(int(o.Satellite), ledger.Contact{End: escrow.HourS}).Segment.Boot
		if !n.satellites[o.Satellite].loaded[loading{boot, n.index, serial}] {
			n.fail("on_board_is_true", "at %v nation %d calls order %d on board, but boot %d never loaded it", n.now, n.index, serial, boot)
		}
	}
}

func (n *nation) noteRuling(ruling *escrow.Ruling) {
	c := record.Certificate{Motion: motionOf(ruling.Motion), Holder: n.index, Seen: n.now, Follows: ruling.Motion.Follows, Signers: sequence.Signers(ruling.Certificate.Ruling)}
	for _, signed := range ruling.Certificate.Votes {
		vote := new(msg.Vote)
		must(vote.UnmarshalVT(signed.Body))
		c.Voters = append(c.Voters, int(vote.Voter))
	}
	n.record.Certificates = append(n.record.Certificates, c)
	n.tell("nation %d: has the ruling %+v", n.index, c.Motion)
}

// checkConserved adds up what each nation believes that it holds, at one instant.
func (w *world) checkConserved(slot escrow.Slot) {
	if w.restored != nil {
		return // the auditor knows which hours that leaves sound
	}
	var total charter.Budget
	var held escrow.Runs
	for _, n := range w.nations {
		if slot.Hour < n.twin.Now()/escrow.HourS-1 {
			return // it has forgotten that hour's deeds
		}
		if slot.Satellite >= len(n.known()) {
			continue
		}
		book := n.twin.Book()
		total = escrow.Plus(total, book.Balance(slot.Satellite, slot.Hour, n.index))
		own := book.Held(slot.Satellite, slot.Hour, n.index)
		if twice := held.Intersect(own); len(twice) > 0 {
			w.fail("quota_is_conserved", "at %v nation %d and another both hold %v of satellite %d", w.now, n.index, twice, slot.Satellite)
		}
		for _, run := range own {
			held.Add(run)
		}
	}
	if budget := w.charter.Satellites[slot.Satellite].Budget; !escrow.Covers(budget, total) {
		w.fail("quota_is_conserved", "at %v the nations hold %+v of %+v, which has %+v", w.now, total, slot, budget)
	}
}

func (n *nation) pulse() {
	p := record.Pulse{Nation: n.index, Sent: n.now, Answered: n.now, Ready: true, Leader: true, LastDeed: n.ledger.LastDeed(n.index)}
	p.Retraced = n.retraced()
	for owner := range n.nations {
		p.Claims = append(p.Claims, n.position(feed{owner, msg.Log_CLAIMS}))
	}
	n.record.Pulses = append(n.record.Pulses, p)
}

// readHoldings comes after the last deed has had time to arrive, and before the
// ledgers have forgotten the hours that it can be about.
func (w *world) readHoldings() {
	for satellite := range w.satellites {
		for hour := w.hour(); hour <= w.hour()+w.charter.HorizonS/escrow.HourS; hour++ {
			w.checkConserved(escrow.Slot{Satellite: satellite, Hour: hour})
			for _, n := range w.nations {
				if satellite >= len(n.known()) {
					continue
				}
				book := n.ledger.Book()
				balance := book.Balance(satellite, hour, n.index)
				for _, d := range book.Deeds(satellite, hour) {
					if d.Receiver == n.index && d.Standing == escrow.Honoured {
						w.creditsRead[string(d.Signed.Body)] = true
					}
				}
				h := record.Holding{Nation: n.index, Satellite: satellite, Hour: hour, EnergyJ: balance.EnergyJ, StorageMB: balance.StorageMB}
				for _, run := range book.Held(satellite, hour, n.index) {
					h.Time = append(h.Time, record.Seconds{Start: run.Start, LengthS: run.Len()})
				}
				w.record.Holdings = append(w.record.Holdings, h)
			}
			for _, d := range w.nations[0].ledger.Book().Deeds(satellite, hour) {
				if d.Standing != escrow.Honoured {
					w.Tally["deeds "+d.Standing.String()]++
				}
			}
		}
	}
}

// lackedAtReading reports whether a deed is for an hour whose holdings were read, and had not credited its receiver by then.
func (w *world) lackedAtReading(d *escrow.Deed) bool {
	return d.Hour >= w.record.Run.Mission(w.closing+settling)/escrow.HourS && !w.creditsRead[string(d.Signed.Body)]
}
