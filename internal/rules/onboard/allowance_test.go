package onboard

import (
	"testing"

	"accord.example/boreal/internal/world/msg"
)

// Nation 1 confirms each refusal, so the satellite forgets it and has room for more.
func TestEndlessRefusalsUseUpOnlyTheirOwnersPartOfTheLog(t *testing.T) {
	g := newGround(t)
	now := g.charter.Start.Unix()
	c, _ := g.checkedOut(t, now)
	refused := func(nation int32, at int64, count int, from uint64) (lines int) {
		owner := &c.owners[nation]
		s := &msg.Segment{Nation: nation, Mandate: 1, ReceiptsThrough: owner.confirmed + uint64(len(owner.receipts))}
		for i := range uint64(count) {
			s.Commands = append(s.Commands, &msg.Command{Order: from + i, Mandate: 1})
		}
		return len(c.Receive(Moment{Now: at}, g.sign(s)).Log)
	}
	const each = 30_000
	lines := 0
	for i := range uint64(burstLines/each + 1) {
		lines += refused(1, now, each, i*each)
	}
	if lines != burstLines {
		t.Errorf("the log got %d lines at once, want %d", lines, burstLines)
	}
	if lines := refused(2, now, 100, 0); lines != 100 {
		t.Errorf("%d of another owner's 100 commands were answered", lines)
	}
	if lines := refused(1, now+60, 100, 1<<20); lines != 60 {
		t.Errorf("a minute later %d were answered", lines)
	}
}

// Checking a command takes as long as its window is, and these add up to more than there is.
func TestASegmentIsCheckedForNoMoreSecondsThanThereAre(t *testing.T) {
	g := newGround(t)
	now := g.charter.Start.Unix()
	c, _ := g.checkedOut(t, now)
	s := &msg.Segment{Nation: 1, Mandate: 1}
	for serial := range uint64(100) {
		s.Commands = append(s.Commands, &msg.Command{Order: serial, Mandate: 1, Start: now + 100, DurationS: g.charter.HorizonS})
	}
	if checked := len(c.Receive(Moment{Now: now}, g.sign(s)).Log); checked != 1 {
		t.Errorf("it checked %d commands that each ask for the whole horizon", checked)
	}
}
