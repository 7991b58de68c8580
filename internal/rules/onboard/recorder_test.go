package onboard

import (
	"slices"
	"testing"

	"accord.example/boreal/internal/world/msg"
)

// Each order's data takes 40 s to send. One link lasts from 100 s to 200 s, and another from 110 s to 230 s.
func TestLinksThatOverlapShareOneTransmitter(t *testing.T) {
	g := newGroundOf(t, 1)
	g.charter.DownlinkBitS = bitsPerMB
	g.accord = g.charter.Fingerprint()
	c, _ := g.checkedOut(t, g.start)
	segment := new(msg.Segment)
	for i := range uint64(4) {
		segment.Commands = append(segment.Commands, &msg.Command{Order: 1 + i, Mandate: 1, LaneNumber: 1 + i, Start: g.start + 10*int64(1+i), DurationS: 1, StorageMb: 40})
	}
	c.Receive(Moment{Now: g.start}, g.sign(segment))
	runUntil(c, g.start+100, func(Output) {})
	var downAt []int64
	for _, e := range slices.Concat(c.SignOff(Moment{Now: g.start + 200}, 0, 100).Log, c.SignOff(Moment{Now: g.start + 230}, 1, 120).Log) {
		if e.Event == Downlinked {
			downAt = append(downAt, e.Data.At-g.start)
		}
	}
	if want := []int64{140, 180, 220}; !slices.Equal(downAt, want) {
		t.Errorf("data came down at %v, want %v", downAt, want)
	}
}
