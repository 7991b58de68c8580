package audit

import (
	"fmt"
	"slices"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/onboard"
)

// transfersAreWhole wants giver, receiver and satellite to tell the same of
// each deed, each giver to have had what it gave, and what nations say that
// they hold to be what the deeds come to. The replay moves quota and never
// makes any, so where it agrees, the sum was within capacity all along.
func transfersAreWhole(e *evidence, f *Finding) {
	f.Judged = len(e.deeds) + len(e.Holdings)
	for _, d := range e.sortedDeeds() {
		switch {
		case e.lostLedger[d.Giver] || e.lostLedger[d.Receiver]:
		case !slices.Contains(d.listedBy, d.Giver) && !e.unread(d.Giver):
			f.violate("%s was credited, but its giver lists no debit", e.deedName(d.Deed))
		case !slices.Contains(d.listedBy, d.Receiver) && !e.unread(d.Receiver) && !e.hours[satelliteHour{d.Satellite, d.Hour}].shaken &&
			e.apart[d.Giver][d.Receiver].deadline(d.madeBy, promised) < e.Run.Read:
			f.violate("%s was debited by %s, but had not arrived at %s", e.deedName(d.Deed), moment(d.madeBy), moment(e.Run.Read))
		}
	}
	for i := range e.Deeds {
		e.compareDeed(&e.Deeds[i], fmt.Sprint("nation ", e.Deeds[i].ListedBy), f)
	}
	for i := range e.SatelliteLog {
		if entry := &e.SatelliteLog[i]; entry.Event == onboard.DeedApplied && entry.Deed != nil {
			e.compareDeed(loggedDeed(entry), "its satellite", f)
		}
	}
	for _, key := range e.sortedHours() {
		h := e.hours[key]
		if i := slices.IndexFunc(h.stuck, func(d *deed) bool { return !d.late }); i >= 0 && !h.tainted {
			f.violate("%s gives what its giver did not hold, or at the wrong epoch", e.deedName(h.stuck[i].Deed))
		}
	}
	for _, holding := range e.Holdings {
		if excess := e.excess(holding); excess != "" {
			f.violate("nation %d says that it holds %s of %s", holding.Nation, excess, e.hourName(satelliteHour{holding.Satellite, holding.Hour}))
		}
	}
}

func (e *evidence) compareDeed(told *record.Deed, by string, f *Finding) {
	d := e.deeds[deedID{giver: told.Giver, mandate: told.Mandate, number: told.Number}]
	if d == nil || e.lostLedger[d.Giver] { // a satellite may have had one since the lists were read
		return
	}
	if told.Receiver != d.Receiver || told.Satellite != d.Satellite || told.Hour != d.Hour ||
		told.EnergyJ != d.EnergyJ || told.StorageMB != d.StorageMB || !slices.Equal(told.Time, d.Time) {
		f.violate("nation %d has %s, but %s has %s", d.ListedBy, e.deedName(d.Deed), by, e.deedName(told))
	}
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
// only while a deed is in transit, or if one may have fallen.
func (e *evidence) excess(holding record.Holding) string {
	key := satelliteHour{holding.Satellite, holding.Hour}
	h := e.hours[key]
	if h == nil {
		h = e.dealtHour(key)
	}
	if h.tainted || e.lostLedger[holding.Nation] || slices.ContainsFunc(slices.Concat(h.deeds, h.stuck), func(d *deed) bool { return d.late }) {
		return ""
	}
	exact := !h.shaken && !slices.ContainsFunc(h.deeds, func(d *deed) bool { return !slices.Contains(d.listedBy, d.Receiver) })
	var held, due int
	for t := range eachSecond(holding.Time) {
		if held++; int(h.holder[t%3600]) != holding.Nation {
			return fmt.Sprintf("second t=%d, which is nation %d's,", t-e.Run.Began, h.holder[t%3600])
		}
	}
	for _, holder := range h.holder {
		if int(holder) == holding.Nation {
			due++
		}
	}
	balance := h.balance[holding.Nation]
	if held > due || holding.EnergyJ > balance.EnergyJ || holding.StorageMB > balance.StorageMB ||
		exact && (held < due || holding.EnergyJ < balance.EnergyJ || holding.StorageMB < balance.StorageMB) {
		return fmt.Sprintf("%d s, %d J and %d MB, where the deeds come to %d s and %+v,", held, holding.EnergyJ, holding.StorageMB, due, balance)
	}
	return ""
}
