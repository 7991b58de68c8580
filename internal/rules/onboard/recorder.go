package onboard

import (
	"cmp"
	"math"
	"slices"

	"accord.example/boreal/internal/world/msg"
)

// A recorder holds the data of executed orders until it comes down or grows too old. It is
// not saved: a boot fills it from the outcomes whose data has not left.
type recorder struct {
	orders []*order // oldest first
	usedMB int64
	// sentBits is how much of the oldest has come down. After a restart it is all sent again.
	sentBits int64
}

const bitsPerMB = 8_000_000

func (o *order) onRecorder() bool {
	return o.State == msg.State_EXECUTED && o.Budget.StorageMB > 0 && o.Data == nil
}

func (c *Computer) record(o *order) {
	if r := &c.recorder; o.onRecorder() {
		at, _ := slices.BinarySearchFunc(r.orders, o, func(a, b *order) int { return cmp.Compare(a.Start, b.Start) })
		r.orders, r.usedMB = slices.Insert(r.orders, at, o), r.usedMB+o.Budget.StorageMB
	}
}

// SignOff ends a link to a station that has been up since a time. The oldest data has come
// down meanwhile, whoever owns it, and the satellite hails once more to say so.
func (c *Computer) SignOff(m Moment, station int, since int64) Output {
	c.advance(m)
	c.eraseOldData(c.past())
	r, bitS := &c.recorder, c.config.Charter.DownlinkBitS
	for sentToMs := since * 1000; len(r.orders) > 0; {
		o := r.orders[0]
		sentToMs = max(sentToMs, (o.Start+o.DurationS)*1000)
		needMs := float64(o.Budget.StorageMB*bitsPerMB-r.sentBits) * 1000 / float64(bitS)
		if leftMs := c.now*1000 - sentToMs; needMs > float64(leftMs) {
			r.sentBits += max(0, leftMs) / 1000 * bitS
			break
		}
		sentToMs += int64(math.Ceil(needMs))
		c.dropOldestData(Downlinked, &msg.Data{Fate: msg.Data_DOWN, At: (sentToMs + 999) / 1000, Station: int32(station)})
	}
	return c.Hail(m)
}

func (c *Computer) eraseOldData(now int64) {
	for r := &c.recorder; len(r.orders) > 0 && r.orders[0].Start+c.model().RetentionS <= now; {
		fate := msg.Data_ERASED
		if r.orders[0].Boot != c.boot { // the disk may be an old one, from before the data came down
			fate = msg.Data_NO_RECORD
		}
		c.dropOldestData(Erased, &msg.Data{Fate: fate, At: now})
	}
}

func (c *Computer) dropOldestData(event Event, data *msg.Data) {
	r := &c.recorder
	o := r.orders[0]
	r.orders, r.usedMB, r.sentBits = r.orders[1:], r.usedMB-o.Budget.StorageMB, 0
	o.Data = data
	entry := Entry{Event: event, Nation: o.Nation, Mandate: o.Mandate, Data: &LoggedData{Order: o.Serial, At: data.At}}
	if event == Downlinked {
		entry.Data.Station = new(int(data.Station))
	}
	c.log(entry)
	c.issueReceipt(o)
	c.saveJSON(o.key(), o)
}

// oldestData returns the start of an owner's oldest order on the recorder, or the end of time.
func (c *Computer) oldestData(nation int) int64 {
	for _, o := range c.recorder.orders {
		if o.Nation == nation {
			return o.Start
		}
	}
	return math.MaxInt64
}
