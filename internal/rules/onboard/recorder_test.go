package onboard

import (
	"slices"
	"testing"

	"accord.example/boreal/internal/world/msg"
)

// cameDownAt returns when the data of four orders comes down, if each takes 40 s to send. One link ends at 200 s, and another at 230 s.
func cameDownAt(t *testing.T, firstLinkS, secondLinkS int64) (downAt []int64) {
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
	for _, e := range slices.Concat(c.SignOff(Moment{Now: g.start + 200}, 0, firstLinkS).Log, c.SignOff(Moment{Now: g.start + 230}, 1, secondLinkS).Log) {
		if e.Event == Downlinked {
			downAt = append(downAt, e.Data.At-g.start)
		}
	}
	return downAt
}

// One link lasts from 100 s to 200 s, and another from 110 s to 230 s.
func TestLinksThatOverlapShareOneTransmitter(t *testing.T) {
	downAt := cameDownAt(t, 100, 120)
	if want := []int64{140, 180, 220}; !slices.Equal(downAt, want) {
		t.Errorf("data came down at %v, want %v", downAt, want)
	}
}

// One link lasts from 150 s to 200 s, and another from 100 s to 230 s.
func TestALinkWithinAnotherCostsThatOneNoSeconds(t *testing.T) {
	if downAt, want := cameDownAt(t, 50, 130), []int64{190, 200, 220}; !slices.Equal(downAt, want) {
		t.Errorf("data came down at %v, want %v", downAt, want)
	}
}
