package ledger

import (
	"slices"

	"accord.example/boreal/internal/world/msg"
)

// A ledger that is restored from a backup has lost whatever came after it. In that time any order that is open in the
// backup may have been granted, sealed or cancelled, and its satellite may have run it. So these former orders all
// count as sealed, and are sent up under their old mandate only to learn their outcome. They keep no place in their
// lanes and take no quota: their slots are frozen for as long as they could run.

func (l *Ledger) isFormer(serial uint64) bool { return serial <= l.totals.FormerOrders }

func (l *Ledger) setOrdersAside() {
	l.totals.FormerOrders = l.totals.Orders
	for _, o := range slices.Collect(records[Order](scan(l.store, livePrefix))) {
		if o.State == msg.State_QUEUED { // no satellite can be asked, since the backup doesn't say where it was granted, if it was
			l.expire(o, msg.Reason_NO_RECORD)
			continue
		}
		l.lanes[o.Satellite].drop(o.Serial, o.Start)
		if o.Spoiled = msg.Reason_NO_REASON; o.State.Ended() {
			l.store.Delete(key(livePrefix, o.Serial))
		} else {
			l.move(o, msg.State_SEALED, new(Event))
		}
	}
	for k := range scan(l.store, recorderPrefix) { // their data's receipts may have been confirmed, and then lost with the ledger
		l.noteData(l.order(keyNumber(k, 2)), &msg.Data{Fate: msg.Data_NO_RECORD, At: l.Now()})
	}
}

func (ln *lane) putFormer(o *Order) {
	ln.former.Set(o.Serial, &msg.Command{
		Order: o.Serial, Mandate: o.Mandate, Start: o.Start, AheadS: o.aheadS(), DurationS: o.Request.DurationS,
		EnergyJ: o.Request.EnergyJ, StorageMb: o.Request.StorageMb, Cancel: o.Cancelling,
	})
}

// addFormerOrders gives a draft's spare room to the former orders.
func (l *Ledger) addFormerOrders(d *Draft, ln *lane, roomBytes int) {
	if ln.former.Len() == 0 || l.totals.Halted != "" {
		return
	}
	const framingBytes = 2
	left := roomBytes - d.bytes()
	ln.former.Scan(func(_ uint64, command *msg.Command) bool {
		if left -= command.SizeVT() + framingBytes; left < 0 || len(d.Segment.Commands) == maxSegmentCommands {
			d.Whole = false
			return false
		}
		d.Segment.Commands = append(d.Segment.Commands, command)
		return true
	})
}

// believes reports whether a receipt from the lane's boot may be acted on. For a former order, the satellite must
// first have fenced the former life, which could otherwise still send the order to this boot or another.
func (l *Ledger) believes(report *msg.Report, receipt *msg.Receipt) bool {
	return !l.isFormer(receipt.Order) || l.fences(report.Mandate) && receipt.State != msg.State_ON_BOARD
}

// writeOffFormer ends the former orders that no satellite will be asked about.
func (l *Ledger) writeOffFormer(ln *lane, limit int) (ended int) {
	for ; ended < limit && ln.former.Len() > 0; ended++ {
		serial, _, _ := ln.former.Min()
		l.takeState(ln, l.order(serial), &msg.Receipt{State: msg.State_EXPIRED, Reason: msg.Reason_NO_RECORD}, nil)
	}
	return ended
}
