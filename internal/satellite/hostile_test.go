package satellite

import (
	"os"
	"testing"

	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/clock"
	"accord.example/boreal/internal/escrow"
	"accord.example/boreal/internal/knownbug"
	"accord.example/boreal/internal/msg"
)

// standingStill starts imager 0 of seven nations, on a clock that stands still.
func standingStill(t *testing.T) (*Satellite, *charter.Keyring) {
	c, keys, err := charter.Reference(charter.Size{Nations: 7, Stations: 7, Satellites: 6})
	if err != nil {
		t.Fatal(err)
	}
	s, err := Open(Config{
		Charter: c, Key: keys.Satellites[0], Clock: clock.Fixed(clock.Setting{Mission: c.Start}),
		DataDir: founded(t), LogDir: t.TempDir(),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.disk.Close() })
	return s, keys
}

func signedBy(s *Satellite, keys *charter.Keyring, segment *msg.Segment) *msg.Signed {
	segment.Mandate = escrow.FirstMandate
	return msg.Accord(s.config.Charter.Fingerprint()).Sign(keys.Nations[segment.Nation], segment)
}

// A satellite falls silent when its log can't be written, and the log is never trimmed. So what a
// partner can add to it should at least be no more than it sends.
func TestARefusedSegmentDoesNotSwellTheLog(t *testing.T) {
	if knownbug.Open(t, 56, `added \d+ bytes to the log`) {
		return
	}
	s, keys := standingStill(t)
	c, sent := s.config.Charter, 0
	for serial := range uint64(4) {
		command := &msg.Command{Order: serial, Mandate: 1, Start: s.clock.Now() - 1, DurationS: c.HorizonS}
		for range 131_072 {
			command.Epochs = append(command.Epochs, new(msg.Stretch))
		}
		signed := signedBy(s, keys, &msg.Segment{Nation: 1, Commands: []*msg.Command{command}})
		if _, err := s.step(load(signed)); err != nil {
			t.Fatal(err)
		}
		sent += signed.WireBytes()
	}
	info, err := os.Stat(LogPath(s.config.LogDir, 0))
	if err != nil {
		t.Fatal(err)
	}
	if info.Size() > int64(sent) {
		t.Errorf("four refused commands in %d bytes added %d bytes to the log", sent, info.Size())
	}
}
