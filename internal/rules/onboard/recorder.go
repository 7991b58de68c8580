package onboard

import (
	"cmp"
	"math"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

const bitsPerMB = 8_000_000

// A recorder holds the data of the orders that have started, until it comes down or grows too old. It is
// not saved: a boot fills it from the outcomes whose data has not left.
type recorder struct {
	linked escrow.Runs // the seconds of recent links. There is one transmitter, so links that overlap count once
	orders []*order    // oldest first
	usedMB int64
	// sentBits is how much of the oldest has come down. After a restart it is all sent again.
	sentBits int64
}

// A whereabouts is a msg.Data as it is saved.
type whereabouts struct {
	Fate     msg.Data_Fate
	At       int64 // while it is on board: when its order started
	Station  int32 `json:",omitempty"`
	BehindMB int64 `json:",omitempty"`
}

func (w *whereabouts) reported() *msg.Data {
	if w == nil {
		return nil
	}
	return &msg.Data{Fate: w.Fate, At: w.At, Station: w.Station, BehindMb: w.BehindMB}
}

func (o *order) onRecorder() bool { return o.Data != nil && o.Data.Fate == msg.Data_ABOARD }

// record takes an order's whole storage as it starts. One that is cut short keeps that, and what it has recorded comes down.
func (c *Computer) record(o *order) {
	if o.Budget.StorageMB > 0 {
		o.Data = &whereabouts{Fate: msg.Data_ABOARD, At: o.Start, BehindMB: c.recorder.usedMB - c.recorder.sentBits/bitsPerMB}
		c.keepData(o)
	}
}

func (c *Computer) keepData(o *order) {
	r := &c.recorder
	at, _ := slices.BinarySearchFunc(r.orders, o, func(a, b *order) int { return cmp.Compare(a.Data.At, b.Data.At) })
	if at == 0 {
		r.sentBits = 0
	}
	r.orders, r.usedMB = slices.Insert(r.orders, at, o), r.usedMB+o.Budget.StorageMB
	c.laneOf(o).recorded++
}

// SignOff ends a link to a station that has been up for some seconds. The oldest data has come
// down meanwhile, whoever owns it, and the satellite hails once more to say so.
func (c *Computer) SignOff(m Moment, station int, linkS int64) Output {
	c.advance(m)
	c.eraseOldData(c.past())
	r, link := &c.recorder, escrow.Run{Start: c.now - linkS, End: c.now}
	lastEnd := int64(0)
	if n := len(r.linked); n > 0 {
		lastEnd = r.linked[n-1].End
	}
	for _, unused := range (escrow.Runs{link}).Minus(r.linked) {
		c.transmit(station, unused, lastEnd)
	}
	r.linked.Add(link)
	r.linked.Remove(escrow.Run{End: c.now - escrow.HourS}) // no pass is so long
	return c.Hail(m)
}

// transmit sends the oldest data for some seconds. Those may come before another link's, which has ended and taken
// older data. So none is dated before that link's end.
func (c *Computer) transmit(station int, seconds escrow.Run, lastEnd int64) {
	r, bitS := &c.recorder, c.config.Charter.DownlinkBitS
	for sentToMs := seconds.Start * 1000; len(r.orders) > 0 && r.orders[0] != c.running; {
		o := r.orders[0]
		sentToMs = max(sentToMs, (o.Data.At+o.DurationS)*1000)
		needMs := float64(o.Budget.StorageMB*bitsPerMB-r.sentBits) * 1000 / float64(bitS)
		if leftMs := seconds.End*1000 - sentToMs; needMs > float64(leftMs) {
			r.sentBits += max(0, leftMs) / 1000 * bitS
			break
		}
		sentToMs += int64(math.Ceil(needMs))
		c.dropOldestData(Downlinked, &whereabouts{Fate: msg.Data_DOWN, At: max((sentToMs+999)/1000, lastEnd), Station: int32(station)})
	}
}

func (c *Computer) eraseOldData(now int64) {
	for r := &c.recorder; len(r.orders) > 0 && r.orders[0] != c.running && r.orders[0].Data.At+c.model().RetentionS <= now; {
		fate := msg.Data_ERASED
		if r.orders[0].Boot != c.boot { // the disk may be an old one, from before the data came down
			fate = msg.Data_NO_RECORD
		}
		c.dropOldestData(Erased, &whereabouts{Fate: fate, At: now})
	}
}

func (c *Computer) dropOldestData(event Event, to *whereabouts) {
	r := &c.recorder
	o := r.orders[0]
	r.orders, r.usedMB, r.sentBits = r.orders[1:], r.usedMB-o.Budget.StorageMB, 0
	c.laneOf(o).recorded--
	o.Data = to
	logged := &LoggedData{Order: o.Serial, At: to.At}
	if event == Downlinked {
		logged.Station = new(int(to.Station))
	}
	c.log(Entry{Event: event, Nation: o.Nation, Mandate: o.Mandate, Data: logged})
	c.issueReceipt(o)
	c.saveJSON(o.key(), o)
}

// checkRecorder erases what is too old by an order's start, and says if there is still no room for it.
func (c *Computer) checkRecorder(o *order) msg.Reason {
	if c.eraseOldData(o.Start); c.recorder.usedMB+o.Budget.StorageMB > c.model().RecorderMB {
		return msg.Reason_RECORDER_FULL
	}
	return msg.Reason_NO_REASON
}

// setBack redates the data that was recorded by a time which has proved wrong. It would otherwise stay until then.
func (r *recorder) setBack(now int64) {
	r.linked.Remove(escrow.Run{Start: now, End: lastTime})
	for _, o := range r.orders {
		o.Data.At = min(o.Data.At, now)
	}
}
