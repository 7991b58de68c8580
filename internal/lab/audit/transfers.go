package audit

import (
	"fmt"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/charter"
)

// transfersAreWhole wants giver, receiver and satellite to tell the same of
// each deed, each giver to have had what it gave, and what nations say that
// they hold to be what the deeds come to. The replay moves quota and never
// makes any, so where it agrees, the sum was within capacity all along.
func transfersAreWhole(e *evidence, f *Finding) {
	f.Judged = len(e.deeds) + len(e.Holdings)
	for _, d := range e.sortedDeeds() {
		lackedAt := -never // the last moment at which its receiver surely lacked it
		arrived := slices.Contains(d.listedBy, d.Receiver)
		if !arrived {
			lackedAt = max(e.Run.Read, e.Run.CreditsRead)
		} else if d.awaited {
			lackedAt = max(e.Run.Read, d.lackedAt)
		}
		// The drill waits no longer for a deed that its witnesses may never sign.
		unawaited := d.pending && e.VotedAgainst(d.Giver)
		switch {
		case e.lostLedger[d.Giver] || e.lostLedger[d.Receiver]:
		case !slices.Contains(d.listedBy, d.Giver) && !e.unread(d.Giver):
			f.violate("%s was credited, but its giver lists no debit", e.deedName(d.Deed))
		case d.pending && len(d.listedBy) > 1 && !d.creditedLate:
			f.violate("%s was credited, but its giver lists it as pending", e.deedName(d.Deed))
		case e.unread(d.Receiver) || e.forDelay(arrived || unawaited).due(d) >= lackedAt:
		default:
			f.violate("%s was debited by %s, but had not arrived at %s", e.deedName(d.Deed), moment(d.madeBy), moment(lackedAt))
		}
		for _, id := range d.FundedBy {
			if e.named(id) == nil && !e.mayBeLost(id.Giver, d) {
				f.violate("%s rests on deed %d of nation %d, which nobody lists", e.deedName(d.Deed), id.Number, id.Giver)
			}
		}
	}
	for i := range e.Deeds {
		e.compareDeed(&e.Deeds[i], fmt.Sprint("nation ", e.Deeds[i].ListedBy), f)
		if d := &e.Deeds[i]; d.ListedBy != d.Giver && d.Taken != 0 && !e.ownTimeWasWrong(d.ListedBy, never) {
			e.requireWitnesses(d, d.Taken, f)
		}
	}
	for i := range e.SatelliteLog {
		if entry := &e.SatelliteLog[i]; entry.Event == onboard.DeedApplied && entry.Deed != nil {
			aboard := loggedDeed(entry)
			e.compareDeed(aboard, "its satellite", f)
			e.requireWitnesses(aboard, e.logged(entry)+e.Run.ClockSlack, f)
			if e.wronglyUnpaid(entry) {
				f.violate("%s was partly unpaid on board, by %d J and %d MB", e.deedName(aboard), entry.Deed.UnpaidJ, entry.Deed.UnpaidMB)
			}
			if e.unlisted(aboard, e.logged(entry)) {
				f.violate("%s was on board at %s, but no nation lists it", e.deedName(aboard), moment(e.logged(entry)))
			}
		}
	}
	for _, key := range e.sortedHours() {
		h := e.hours[key]
		if i := slices.IndexFunc(h.stuck, func(d *deed) bool { return !e.lostLedger[d.Giver] }); i >= 0 && !slices.ContainsFunc(h.stuck, e.namesLostCredit) {
			f.violate("%s gives what its giver did not hold, or at the wrong epoch", e.deedName(h.stuck[i].Deed))
		}
	}
	for _, holding := range e.Holdings {
		if excess := e.excess(holding); excess != "" {
			f.violate("nation %d says that it holds %s of %s", holding.Nation, excess, e.hourName(satelliteHour{holding.Satellite, holding.Hour}))
		}
	}
}

// mayBeLost reports whether the record may lack a credit that a deed names,
// because it or the deed is of a nation that lost its ledger.
func (e *evidence) mayBeLost(lender int, d *deed) bool {
	return e.lostLedger[d.Giver] || lender >= 0 && lender < len(e.lostLedger) && e.lostLedger[lender]
}

// namesLostCredit reports whether a deed rests on one that the record lacks, since its giver lost its ledger.
func (e *evidence) namesLostCredit(d *deed) bool {
	return slices.ContainsFunc(d.FundedBy, func(id record.DeedID) bool {
		lost := deedID{id.Giver, id.Mandate, id.Number, satelliteHour{d.Satellite, d.Hour}}
		return id.Giver >= 0 && id.Giver < len(e.lostLedger) && e.lostLedger[id.Giver] && e.deeds[lost] == nil
	})
}

func (e *evidence) compareDeed(told *record.Deed, by string, f *Finding) {
	d := e.deeds[deedID{giver: told.Giver, mandate: told.Mandate, number: told.Number}]
	if d == nil || e.lostLedger[d.Giver] {
		return
	}
	if !sameDeed(told, d.Deed) {
		f.violate("nation %d has %s, but %s has %s", d.ListedBy, e.deedName(d.Deed), by, e.deedName(told))
	}
}

func sameDeed(a, b *record.Deed) bool {
	return a.Receiver == b.Receiver && a.Satellite == b.Satellite && a.Hour == b.Hour &&
		a.EnergyJ == b.EnergyJ && a.StorageMB == b.StorageMB && slices.Equal(a.Time, b.Time)
}

// unlisted reports whether a deed that a satellite had at some time is missing from a list that
// should have it. The satellites' logs go on after the lists are read, and those of an Accord
// with a past tell of deeds that it has since forgotten.
func (e *evidence) unlisted(d *record.Deed, at time.Duration) bool {
	if e.named(record.DeedID{Giver: d.Giver, Mandate: d.Mandate, Number: d.Number}) != nil || e.lostLedger[d.Giver] || e.unread(d.Giver) || e.Run.Shared && at < 0 {
		return false
	}
	counted := func(p *record.Pulse) bool { return p.Answered <= e.Run.Read && p.LastDeed >= d.Number }
	return at+e.Run.ClockSlack < e.Run.Read || slices.ContainsFunc(e.pulses[d.Giver], counted)
}

func loggedDeed(entry *onboard.Entry) *record.Deed {
	d := &record.Deed{
		Giver: entry.Nation, Mandate: entry.Mandate, Number: entry.Deed.Number, Receiver: entry.Deed.Receiver,
		Satellite: entry.Satellite, Hour: entry.Deed.Hour, EnergyJ: entry.Deed.EnergyJ, StorageMB: entry.Deed.StorageMB,
	}
	for _, run := range entry.Deed.Time {
		d.Time = append(d.Time, record.Seconds(run))
	}
	return d
}

func (e *evidence) deedName(d *record.Deed) string {
	return fmt.Sprintf("deed %d of nation %d (mandate %d, to nation %d, %s, %d J, %d MB, seconds %v)",
		d.Number, d.Giver, d.Mandate, d.Receiver, e.hourName(satelliteHour{d.Satellite, d.Hour}), d.EnergyJ, d.StorageMB, d.Time)
}

// excess says what is wrong with a holding. It may fall short of the replay
// only by deeds that were under way as it was read.
func (e *evidence) excess(holding record.Holding) string {
	key := satelliteHour{holding.Satellite, holding.Hour}
	h := e.hours[key]
	if h == nil {
		h = e.dealtHour(key)
	}
	if e.lostLedger[holding.Nation] {
		return ""
	}
	least, most := e.bounds(key, h, holding.Nation)
	var held int
	for t := range eachSecond(holding.Time) {
		if held++; !most.seconds[t%3600] {
			return fmt.Sprintf("second t=%d, which is nation %d's,", t-e.Run.Began, h.holder[t%3600])
		}
		least.seconds[t%3600], most.seconds[t%3600] = false, false
	}
	budget := charter.Budget{EnergyJ: holding.EnergyJ, StorageMB: holding.StorageMB}
	if exceeds(budget, most.Budget) || exceeds(least.Budget, budget) {
		return fmt.Sprintf("%d J and %d MB, where the deeds come to between %+v and %+v,", budget.EnergyJ, budget.StorageMB, least.Budget, most.Budget)
	}
	if t := slices.Index(least.seconds[:], true); t >= 0 {
		return fmt.Sprintf("%d s but not its second t=%d,", held, key.hour*3600+int64(t)-e.Run.Began)
	}
	return ""
}

// An estate is one nation's quota in one hour.
type estate struct {
	charter.Budget
	seconds [3600]bool
}

func (s *estate) move(d *deed, sign int64) {
	s.EnergyJ, s.StorageMB = s.EnergyJ+sign*d.EnergyJ, s.StorageMB+sign*d.StorageMB
	for t := range eachSecond(d.Time) {
		s.seconds[t%3600] = sign > 0
	}
}

// bounds are the least and the most that a nation can have held when the
// holdings were read. They differ only by its own deeds that were late or in transit.
func (e *evidence) bounds(key satelliteHour, h *hour, nation int) (least, most estate) {
	least.Budget = e.Charter.DealtBudget(key.satellite, nation, key.hour)
	for block := range e.Charter.Dealt(key.satellite, nation, key.hour*3600, (key.hour+1)*3600) {
		for t := block.Start; t < block.End; t++ {
			least.seconds[t%3600] = true
		}
	}
	most = least
	for _, d := range h.deeds {
		if d.Giver == nation {
			if least.move(d, -1); !d.late {
				most.move(d, -1)
			}
		}
		if d.Receiver == nation && !d.pending {
			if most.move(d, +1); !d.creditedLate && slices.Contains(d.listedBy, nation) {
				least.move(d, +1)
			}
		}
	}
	return least, most
}
