package sim

import (
	"crypto/sha256"
	"strings"

	"accord.example/boreal/internal/lab/audit"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

func (w *world) atRest() bool {
	for _, n := range w.nations {
		for o := range n.archive().Orders(ledger.Listing{SkipEnded: true}) {
			if !o.State.Ended() && w.whole(n.index) {
				return false
			}
		}
	}
	return true
}

// judge finishes the record, makes the checks that need a mended Accord or a
// look inside it, and asks the auditor for the rest.
func (w *world) judge() {
	w.record.Run.Ended, w.record.Run.Read = w.now, w.now
	w.record.Run.InventedSky = !w.physical()
	w.record.Run.Simulated = true
	for _, n := range w.nations {
		for _, c := range n.plannedContacts() {
			w.record.Contacts = append(w.record.Contacts, record.Contact{Station: c.Station, Satellite: c.Satellite, Start: c.Start, End: c.End})
		}
	}
	digest := sha256.New()
	for _, n := range w.nations {
		n.compareWithTwin()
		n.readOrders()
		n.readDeeds()
		n.readMirrors()
		if why := n.ledger.Halted(); why != "" && w.whole(n.index) {
			w.fail("honest_is_believed", "nation %d has halted: %s", n.index, why)
		} else if why != "" {
			w.Tally["restored nations halted"]++
		}
		for key, value := range n.disk.Scan(nil, nil) {
			digest.Write(key)
			digest.Write(value)
		}
	}
	digest.Sum(w.Digest[:0])
	w.checkTargets()
	for _, c := range w.campaigners {
		c.check()
	}

	verdict, err := audit.Audit(w.record)
	must(err)
	for _, example := range verdict.Figures.NeedlessExamples { // only insist has orders scored
		w.fail("enough_happened", "nothing was granted, though %s", example)
	}
	for _, finding := range verdict.Findings {
		for _, example := range finding.Examples {
			w.fail(finding.Check, "%s", example)
		}
		for _, x := range finding.Excused {
			w.excuse(x.Bug, finding.Check, x.Example)
		}
	}
}

func (n *nation) readOrders() {
	for o := range n.archive().Orders(ledger.Listing{}) {
		n.record.Orders = append(n.record.Orders, *n.orderOf(o))
		n.Tally[strings.TrimSpace("orders "+o.State.Word()+" "+o.Reason.Word())]++
		n.tallyPassing(o)
		n.tallyChange(o)
		if data := o.DataStanding(); data.State != "" && o.State == msg.State_EXECUTED {
			n.Tally["executed orders with data "+data.State]++
		}
		if int(o.Satellite) >= n.charter.Founders() && o.State == msg.State_EXECUTED {
			n.Tally["orders executed on an added satellite"]++
		}
		if o.Borrowed && o.State == msg.State_EXECUTED {
			n.Tally["orders executed on borrowed quota"]++
		}
		if !n.whole(n.index) {
			if n.checkRanAsItself(o); n.marked {
				n.checkKnowsItIsOld(o)
			}
			continue
		}
		n.checkDelivered(o)
		if !o.State.Ended() {
			n.fail("comes_to_rest", "order %d of nation %d is still %s, hours after all was mended", o.Serial, n.index, o.State.Word())
		}
	}
}

func (n *nation) readDeeds() {
	for place, signed := range n.archive().Deeds(ledger.DeedPlace{}) {
		d, err := n.ledger.Book().Parse(signed)
		must(err)
		listed := n.listing(d)
		listed.Date(&n.record.Run, place.Taken)
		listed.Late = d.Receiver == n.index && n.lackedAtReading(d) && (n.freedLate(d) || n.lost(d))
		n.record.Deeds = append(n.record.Deeds, listed)
		if d.ID.Giver == n.index {
			n.Tally["deeds"]++
		}
		if d.Pending() {
			n.Tally["deeds pending at the end"]++
		}
		if n.archive().InTransit(d) && n.whole(n.index, d.ID.Giver, d.Receiver) && !(d.Pending() && n.mayStayPending(d)) {
			n.fail("comes_to_rest", "nation %d still has deed %s in transit", n.index, d.ID)
		}
	}
}

func (n *nation) listing(d *escrow.Deed) record.Deed {
	listed := record.Deed{
		ListedBy: n.index, Pending: d.Pending(), Giver: d.ID.Giver, Mandate: d.ID.Mandate, Number: d.ID.Number, Receiver: d.Receiver,
		Satellite: d.Satellite, Hour: d.Hour, EnergyJ: d.Budget.EnergyJ, StorageMB: d.Budget.StorageMB,
	}
	for _, t := range d.Time {
		listed.Time = append(listed.Time, record.Seconds{Start: t.Start, LengthS: t.Len(), Epoch: t.Epoch})
	}
	for _, id := range d.FundedBy {
		listed.FundedBy = append(listed.FundedBy, record.DeedID(id))
	}
	return listed
}

func (n *nation) readMirrors() {
	for _, owner := range n.nations {
		if owner == n {
			continue
		}
		m := record.Mirror{Observer: n.index, Owner: owner.index, Sent: n.now}
		saved, _, _ := owner.ledger.Counts()
		for serial := range saved {
			if c, ok := n.mirror.Claim(owner.index, serial+1); ok {
				m.Claims = append(m.Claims, record.Claim{Serial: c.Order, State: record.State(c.State.Word()), Reason: c.Doubt.Word(), Ran: msg.Ran(c.State, c.Doubt), Grant: record.Grant{
					Satellite: int(c.Satellite), Start: c.Start, DurationS: c.DurationS, EnergyJ: c.EnergyJ, StorageMB: c.StorageMb,
				}})
			}
		}
		n.record.Mirrors = append(n.record.Mirrors, m)
	}
}

// checkTargets wants each order that ran to have pointed where its desk said.
func (w *world) checkTargets() {
	for _, entry := range w.record.SatelliteLog {
		if entry.Event != onboard.Executed || !w.whole(entry.Nation) {
			continue
		}
		o := w.nations[entry.Nation].archive().Order(entry.Command.Order)
		if o == nil {
			continue // the auditor reports it
		}
		asked, ran := requestOf(o.Request).Target, entry.Command.Target
		if (asked == nil) != (ran == nil) || asked != nil && *asked != *ran {
			w.fail("runs_on_target", "order %d of nation %d was for %v, but ran on %v", o.Serial, entry.Nation, asked, ran)
		}
	}
}
