package audit

import "accord.example/boreal/internal/rules/onboard"

// wronglyUnpaid reports whether a satellite moved less than a deed says, though no nation that had lost its ledger
// gave any of that hour. A giver that knows its own orders gives only what they leave.
func (e *evidence) wronglyUnpaid(entry *onboard.Entry) bool {
	if entry.Deed.UnpaidJ == 0 && entry.Deed.UnpaidMB == 0 || e.lostLedger[entry.Nation] {
		return false
	}
	h := e.hours[satelliteHour{entry.Satellite, entry.Deed.Hour}]
	return h == nil || !h.tainted[entry.Nation]
}
