package msg_test

import (
	"bytes"
	"crypto/ecdh"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"accord.example/boreal/internal/world/msg"
)

func TestBlocksOfTargetsOpenOnlyWithTheirOwnSenderAndCommands(t *testing.T) {
	key, err := ecdh.X25519().GenerateKey(nil)
	if err != nil {
		t.Fatal(err)
	}
	s, targets, sealer := &msg.Segment{Nation: 1, Mandate: 1}, new(msg.Targets), new(msg.Sealer)
	for serial := range uint64(1000) {
		if s.Commands = append(s.Commands, &msg.Command{Order: serial}); serial%3 > 0 && serial/200 != 2 {
			targets.Targets = append(targets.Targets, &msg.Target{Order: serial, Point: &msg.Point{LonDeg: float64(serial)}})
		}
	}
	sealAndOpen := func() []*msg.TargetBlock {
		if s.TargetBlocks, err = sealer.Seal(key.PublicKey().Bytes(), s, targets); err != nil {
			t.Fatal(err)
		}
		if opened, err := msg.OpenTargets(key, s); err != nil || !proto.Equal(opened, targets) {
			t.Fatalf("%d of %d targets came out: %v", len(opened.GetTargets()), len(targets.Targets), err)
		}
		if extra := (&msg.Segment{TargetBlocks: s.TargetBlocks}).SizeVT() - targets.SizeVT(); extra > msg.TargetBlocksBytes(len(s.Commands)) {
			t.Fatalf("the blocks add %d bytes", extra)
		}
		return s.TargetBlocks
	}
	before := sealAndOpen()
	s.Commands, targets.Targets[300].Point.LatDeg = s.Commands[1:], 1
	changed := slices.DeleteFunc(slices.Clone(sealAndOpen()), func(b *msg.TargetBlock) bool {
		return slices.ContainsFunc(before, func(was *msg.TargetBlock) bool { return bytes.Equal(was.Sealed, b.Sealed) })
	})
	if len(changed) != 2 || len(before) < 8 {
		t.Errorf("two changes gave %d new blocks, of %d", len(changed), len(before))
	}
	for name, change := range map[string]func(*msg.Segment){
		"another nation":   func(s *msg.Segment) { s.Nation++ },
		"another command":  func(s *msg.Segment) { s.Commands[900].Start++ },
		"swapped blocks":   func(s *msg.Segment) { s.TargetBlocks[0], s.TargetBlocks[1] = s.TargetBlocks[1], s.TargetBlocks[0] },
		"too few commands": func(s *msg.Segment) { s.Commands = s.Commands[:500] },
		"an empty block":   func(s *msg.Segment) { s.TargetBlocks = slices.Insert(s.TargetBlocks, 0, new(msg.TargetBlock)) },
	} {
		other := proto.CloneOf(s)
		change(other)
		if _, err := msg.OpenTargets(key, other); err == nil {
			t.Errorf("they open with %s", name)
		}
	}
}
