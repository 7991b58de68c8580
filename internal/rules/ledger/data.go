package ledger

import "accord.example/boreal/internal/world/msg"

// After an order has run, a second receipt says what became of its data. A satellite that has lost its disk will
// never send that one. So the orders that wait for it are indexed, and are given no_record once a later boot reports
// that it holds nothing so old.

// writeOffsAtOnce bounds the work of one report. The next report goes on from there.
const writeOffsAtOnce = 1024

// recorded reports whether an order has put data on its satellite's recorder.
func (o *Order) recorded() bool { return o.State == msg.State_EXECUTED && o.Request.StorageMb > 0 }

func (o *Order) recorderKey() []byte {
	return key(recorderPrefix, uint64(o.Satellite), uint64(o.Start), o.Serial)
}

func (l *Ledger) awaitData(ln *lane, o *Order) {
	if o.Start < ln.DataKnownTo { // a past boot's receipt has come late
		l.noteData(o, &msg.Data{Fate: msg.Data_NO_RECORD, At: l.Now()})
	} else {
		l.store.Set(o.recorderKey(), []byte{})
	}
}

// noteData records what became of an order's data, unless something more definite is known. That it came down is
// final, and any fate replaces no_record.
func (l *Ledger) noteData(o *Order, data *msg.Data) {
	known := data.Fate <= msg.Data_DOWN && 0 <= data.Station && int(data.Station) < len(l.charter.Stations) &&
		0 <= data.At && data.At <= msg.LastTime
	if !known || data.Fate < 0 || o.Data != nil && data.Fate <= o.Data.Fate {
		return
	}
	o.Data = &msg.Data{Fate: data.Fate, At: data.At, Station: data.Station}
	record := msg.Encode(o)
	l.store.Set(key(endedPrefix, o.Serial), record)
	if _, live := l.store.Get(key(livePrefix, o.Serial)); live {
		l.store.Set(key(livePrefix, o.Serial), record)
	}
	l.store.Delete(o.recorderKey())
	if o.Request.Scene != nil {
		l.followOrder(o, o.State)
	}
	l.outcome.DataNoted = append(l.outcome.DataNoted, o)
}

// writeOffData gives up on the data of orders that only an earlier boot could have run, and that are older than
// anything on the present boot's recorder.
func (l *Ledger) writeOffData(ln *lane, oldestAboard int64) {
	to := min(oldestAboard, l.earlierBootsTo(ln)+1)
	if ln.BootedBy == 0 || to <= ln.DataKnownTo {
		return
	}
	var serials []uint64
	satellite := uint64(ln.satellite)
	for k := range l.store.Scan(key(recorderPrefix, satellite, uint64(ln.DataKnownTo)), key(recorderPrefix, satellite, uint64(to))) {
		if len(serials) == writeOffsAtOnce {
			to = int64(keyNumber(k, 1))
			break
		}
		serials = append(serials, keyNumber(k, 2))
	}
	for _, serial := range serials {
		l.noteData(l.order(serial), &msg.Data{Fate: msg.Data_NO_RECORD, At: l.Now()})
	}
	ln.DataKnownTo = to
}
