package sim

import (
	"crypto/sha256"
	"maps"
	"slices"
	"strings"
	"time"

	"accord.example/boreal/internal/lab/audit"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

func (w *world) atRest() bool {
	for _, n := range w.nations {
		if life := n.ledger.Life(); life != nil && (life.Awaits != nil || life.Unfenced > 0) {
			return false // it gets its share back only after a contact with each satellite
		}
		if len(n.ledger.ActiveCampaigns()) > 0 && w.intact(n.index) {
			return false
		}
		for o := range n.archive().Orders(ledger.Listing{SkipEnded: true}) {
			if !o.State.Ended() && w.intact(n.index) {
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
	w.record.Run.InventedSky = !w.Physical
	w.readContacts()
	w.padPulses()
	digest := sha256.New()
	for _, n := range w.nations {
		n.compareWithTwin()
		n.readOrders()
		n.readDeeds()
		n.checkCampaigns()
		n.checkAmendments()
		n.checkRosters()
		n.checkGifts()
		n.checkLife()
		for _, owner := range n.partners() {
			n.readMirror(owner)
		}
		if why := n.ledger.Halted(); why != "" && w.intact(n.index) {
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
	w.checkData()

	verdict, err := audit.Audit(w.record)
	must(err)
	for _, finding := range verdict.Findings {
		for _, example := range finding.Examples {
			w.fail(finding.Check, "%s", example)
		}
	}
}

func (w *world) readContacts() {
	for _, n := range w.nations {
		for _, hour := range slices.Sorted(maps.Keys(n.timetables)) {
			for _, c := range n.timetables[hour].Contacts {
				contact := contactOf(c)
				contact.Added = n.added[contact]
				w.record.Contacts = append(w.record.Contacts, contact)
			}
		}
	}
}

func contactOf(c *msg.Contact) record.Contact {
	return record.Contact{Station: int(c.Station), Satellite: int(c.Satellite), Start: c.Start, End: c.End}
}

// noteTimetable keeps a timetable that is about to be committed for the record, and dates what a revision adds.
func (n *nation) noteTimetable(t *msg.Timetable) {
	for _, c := range t.Contacts {
		same := func(was *msg.Contact) bool { return contactOf(was) == contactOf(c) }
		if t.Revision > 0 && !slices.ContainsFunc(n.timetables[t.Hour].GetContacts(), same) {
			n.added[contactOf(c)] = n.now
		}
	}
	n.timetables[t.Hour] = t
}

func (n *nation) readOrders() {
	for o := range n.archive().Orders(ledger.Listing{}) {
		final := n.orderOf(o)
		for _, step := range o.History {
			final.Dates.Note(step.At, record.State(step.State.Word()), step.Acknowledges())
		}
		n.record.Orders = append(n.record.Orders, *final)
		n.Tally[strings.TrimSpace("orders "+o.State.Word()+" "+o.Reason.Word())]++
		if o.Borrowed && o.State == msg.State_EXECUTED {
			n.Tally["orders executed on borrowed quota"]++
		}
		if !n.intact(n.index) {
			n.checkRanAsItself(o)
			continue
		}
		if !n.former(o.Serial) {
			n.checkDelivered(o)
		}
		if !o.State.Ended() {
			n.fail("comes_to_rest", "order %d of nation %d is still %s, hours after all was mended", o.Serial, n.index, o.State.Word())
		}
	}
}

func (n *nation) readDeeds() {
	for place, signed := range n.archive().Deeds(ledger.DeedPosition{}) {
		d, err := n.ledger.Book().Parse(signed)
		must(err)
		listed := record.Deed{
			ListedBy: n.index, Giver: d.ID.Giver, Mandate: d.ID.Mandate, Number: d.ID.Number, Receiver: d.Receiver,
			Satellite: d.Satellite, Hour: d.Hour, EnergyJ: d.Budget.EnergyJ, StorageMB: d.Budget.StorageMB,
			Taken: n.record.Run.Dated(time.UnixMilli(place.TakenMs)),
		}
		for _, t := range d.Time {
			listed.Time = append(listed.Time, record.Seconds{Start: t.Start, LengthS: t.Len(), Epoch: t.Epoch})
		}
		for _, id := range d.FundedBy {
			listed.FundedBy = append(listed.FundedBy, record.DeedID(id))
		}
		n.record.Deeds = append(n.record.Deeds, listed)
		if d.ID.Giver == n.index {
			n.Tally["deeds"]++
		}
		if n.lending().InTransit(d) && n.intact(d.ID.Giver, d.Receiver) && !n.nations[d.ID.Giver].former(d.ID.Number) {
			n.fail("comes_to_rest", "nation %d still has deed %s in transit", n.index, d.ID)
		}
	}
}

func (n *nation) readMirror(owner *nation) {
	m := record.Mirror{Observer: n.index, Owner: owner.index, Sent: n.now}
	for o := range owner.archive().Orders(ledger.Listing{}) {
		if c, ok := n.mirror.Claim(owner.index, o.Serial); ok {
			m.Claims = append(m.Claims, record.Claim{Serial: c.Order, State: record.State(c.State.Word()), Grant: record.Grant{
				Satellite: int(c.Satellite), Start: c.Start, DurationS: c.DurationS, EnergyJ: c.EnergyJ, StorageMB: c.StorageMb,
			}})
		}
	}
	n.record.Mirrors = append(n.record.Mirrors, m)
}

// checkTargets checks that each order that ran pointed where its desk said.
func (w *world) checkTargets() {
	for _, entry := range w.record.SatelliteLog {
		if entry.Event != onboard.Executed || !w.intact(entry.Nation) {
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
