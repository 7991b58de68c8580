package ledger

import (
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// A satellite says nothing of an order that never reached it. So a sealed order that is given up leaves an
// enquiry: its command, which segments go on repeating until the satellite answers or the order is forgotten.
// It can't run, since no satellite loads a command that starts before its segment was written. The window of a
// displaced order (branches.go) may be still to come, but its mandate has ended.
//
// An enquiry holds no quota and no place in its lane. All are in the store, and only the oldest in memory.
//
// None outlives a setting back of the time. Its window may then be still to come, and a boot that
// says no may have followed one that ran it early.

// maxEnquiries bounds the enquiries in a lane's memory, and so in a segment. A satellite has room for
// that many beside a full lane.
const maxEnquiries = 1024

func enquiryKey(o *Order) []byte {
	return key(enquiryPrefix, uint64(o.Satellite), uint64(o.Start), o.Filed())
}

// enquire begins to ask after a sealed order.
func (l *Ledger) enquire(o *Order) {
	if o.SetBackTo != 0 {
		return
	}
	l.store.Set(enquiryKey(o), msg.Encode(&msg.Command{
		Order: o.Serial, Mandate: o.Mandate, LaneNumber: o.commandNumber(), Start: o.Start, AheadS: o.aheadS(),
		DurationS: o.Request.DurationS, EnergyJ: o.Request.EnergyJ, StorageMb: o.Request.StorageMb,
	}))
	l.noteEnquiries(int(o.Satellite))
}

func (l *Ledger) enquiring(o *Order) bool {
	if !o.GivenUp || o.Start == 0 {
		return false
	}
	_, ok := l.store.Get(enquiryKey(o))
	return ok
}

// endEnquiry stops asking after an order, if it was given up.
func (l *Ledger) endEnquiry(o *Order) {
	if l.enquiring(o) {
		l.store.Delete(enquiryKey(o))
		l.noteEnquiries(int(o.Satellite))
	}
}

func (l *Ledger) noteEnquiries(satellite int) {
	if !slices.Contains(l.enquired, satellite) {
		l.enquired = append(l.enquired, satellite)
	}
}

// renewEnquiries reads again the enquiries that the batch has changed.
func (l *Ledger) renewEnquiries() {
	for _, satellite := range l.enquired {
		l.lanes[satellite].loadEnquiries(l.store)
		l.touch(&l.lanes[satellite])
	}
	l.enquired = nil
}

func (ln *lane) loadEnquiries(r store.Reader) {
	ln.enquiries = nil
	for c := range records[msg.Command](r.Scan(key(enquiryPrefix, uint64(ln.satellite)), key(enquiryPrefix, uint64(ln.satellite)+1))) {
		b := booking{
			Run: escrow.Run{Start: c.Start, End: c.Start + c.DurationS}, serial: c.Order, number: c.LaneNumber,
			mandate: c.Mandate, aheadS: int32(c.AheadS), state: msg.State_EXPIRED,
		}
		b.budget.EnergyJ, b.budget.StorageMB = c.EnergyJ, c.StorageMb
		if ln.enquiries = append(ln.enquiries, b); len(ln.enquiries) == maxEnquiries {
			break
		}
	}
}
