package satellite

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/logbook"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// standingStill starts imager 0 of seven nations, on a clock that stands still.
func standingStill(t *testing.T) (*Satellite, *charter.Keyring) {
	c, keys, err := charter.Reference(charter.Size{Nations: 7, Stations: 7, Satellites: 6})
	if err != nil {
		t.Fatal(err)
	}
	s, err := Open(Config{
		Charter: c, Key: keys.Satellites[0], Clock: clock.Fixed(clock.Setting{Mission: c.Start}),
		DataDir: t.TempDir(), LogDir: t.TempDir(),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.disk.Close() })
	checkOut(t, s, keys, s.runDue)
	return s, keys
}

func signedBy(s *Satellite, keys *charter.Keyring, segment *msg.Segment) *msg.Signed {
	segment.Mandate, segment.Written = escrow.FirstMandate, cmp.Or(segment.Written, s.config.Charter.Start.Unix())
	return msg.Accord(s.config.Charter.Fingerprint()).Sign(keys.Nations[segment.Nation], segment)
}

// New lines push old ones out of the log. So a partner should add no more to it than it sends.
func TestARefusedSegmentDoesNotSwellTheLog(t *testing.T) {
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

// An allowance bounds only how fast a partner adds to the log, and each boot brings a new one. This partner
// goes on until it has written the log's size three times over.
func TestAPartnersRefusalsDoNotStayInTheLogForEver(t *testing.T) {
	if os.Getenv("BOREAL_LONG") != "1" {
		t.Skip("set BOREAL_LONG=1 to run it")
	}
	s, keys := standingStill(t)
	flood := &msg.Segment{Nation: 1}
	stretches := slices.Repeat([]*msg.Stretch{{LengthS: 1 << 40, Epoch: 1 << 30}}, 7)
	for serial := range uint64(10_000) {
		flood.Commands = append(flood.Commands, &msg.Command{Order: serial, Mandate: 1, Start: 1, DurationS: 7, Epochs: stretches})
	}
	signed := signedBy(s, keys, flood)
	refuse := func(signed *msg.Signed) {
		checkOut(t, s, keys, nil)
		if _, err := s.step(load(signed)); err != nil {
			t.Fatal(err)
		}
	}
	logs := func() (text []byte) {
		paths, _ := filepath.Glob(filepath.Join(s.config.LogDir, "*"))
		for _, path := range paths {
			lines, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			text = append(text, lines...)
		}
		return text
	}
	first := []byte(`"order":77777`)
	refuse(signedBy(s, keys, &msg.Segment{Nation: 1, Commands: []*msg.Command{{Order: 77777, Mandate: 1}}}))
	refuse(signed)
	floodBytes := len(logs())
	if !bytes.Contains(logs(), first) || floodBytes < 1<<20 {
		t.Fatal("the commands were not refused")
	}
	for range 3 * logbook.MaxLogBytes / floodBytes {
		refuse(signed)
	}
	if kept := logs(); bytes.Contains(kept, first) || len(kept) < logbook.MaxLogBytes || len(kept) > 2*(logbook.MaxLogBytes+floodBytes) {
		t.Errorf("the logs have %d MiB, and the first refusal %d times", len(kept)>>20, bytes.Count(kept, first))
	}
}

// A window opens after every hundred of a partner's deeds. The clock stands still but for those steps,
// and so gives no grace.
func TestWindowsOpenOnTimeWhileASegmentIsChecked(t *testing.T) {
	s, keys := standingStill(t)
	c, start := s.config.Charter, s.clock.Now()
	honest := new(msg.Segment)
	for block := range c.Dealt(0, 0, start+20, start+600) {
		for second := block.Start; second < block.End && len(honest.Commands) < 5; second++ {
			serial := uint64(len(honest.Commands) + 1)
			honest.Commands = append(honest.Commands, &msg.Command{Order: serial, Mandate: 1, LaneNumber: serial, Start: second, DurationS: 1})
		}
	}
	hostile := &msg.Segment{Nation: 1, Deeds: slices.Repeat([]*msg.Signed{{Body: []byte{1}}}, 1000)}

	steps := int64(0)
	checkOut(t, s, keys, func() {
		if steps++; steps%100 == 0 {
			s.config.Clock.Set(clock.Setting{Mission: time.Unix(honest.Commands[0].Start+steps/100-1, 0)})
		}
		s.runDue()
	})
	if _, err := s.step(load(signedBy(s, keys, honest)), load(signedBy(s, keys, hostile))); err != nil {
		t.Fatal(err)
	}
	log, err := os.ReadFile(LogPath(s.config.LogDir, 0))
	if ran := bytes.Count(log, []byte(onboard.Executed)); err != nil || ran != len(honest.Commands) {
		t.Errorf("%d of %d orders ran: %v", ran, len(honest.Commands), err)
	}
}

// A partner asks for 72 hours in a row, thousands of times in one segment that fits its share of
// an eight-minute contact. The segment also has a deed that rests on a missing one, so the
// satellite keeps no refusal, and the same bytes cost it as much each time.
func TestAPartnersSegmentMakesNobodyElseMissAWindow(t *testing.T) {
	if os.Getenv("BOREAL_LONG") != "1" {
		t.Skip("set BOREAL_LONG=1 to run it")
	}
	s, keys := standingStill(t)
	c, start := s.config.Charter, s.clock.Now()

	honest := new(msg.Segment)
	for block := range c.Dealt(0, 0, start+20, start+600) {
		for second := block.Start; second < block.End && len(honest.Commands) < 5; second++ {
			serial := uint64(len(honest.Commands) + 1)
			honest.Commands = append(honest.Commands, &msg.Command{Order: serial, Mandate: 1, LaneNumber: serial, Start: second, DurationS: 1})
		}
	}
	if _, err := s.step(load(signedBy(s, keys, honest))); err != nil {
		t.Fatal(err)
	}

	hostile := &msg.Segment{Nation: 1, Deeds: []*msg.Signed{escrow.SignAsAll(c, keys, 1, keys.Nations[1], msg.Encode(&msg.Deed{
		Id: &msg.DeedID{Giver: 1, Mandate: 1, Number: 2}, After: &msg.DeedID{Giver: 1, Mandate: 1, Number: 1}, Receiver: 2, Hour: start/escrow.HourS + 1,
	}))}}
	long := &msg.Command{Mandate: 1, Start: start + 3600, DurationS: c.HorizonS}
	share := int(c.Part(1, c.UplinkBytes(480)))
	for range (share - signedBy(s, keys, hostile).WireBytes() - 8) / (long.SizeVT() + 2) {
		hostile.Commands = append(hostile.Commands, long)
	}
	signed := signedBy(s, keys, hostile)
	if signed.WireBytes() > share {
		t.Fatalf("the segment has %d bytes, and the share is %d", signed.WireBytes(), share)
	}

	// At real speed, the segment comes just before the first window, which a hold of little over a second would cost.
	first, last := honest.Commands[0].Start, honest.Commands[4].Start
	s.config.Clock.Set(clock.Setting{Mission: time.Unix(first, 0).Add(-100 * time.Millisecond), Wall: time.Now(), Speed: 1})
	var flying sync.WaitGroup
	flying.Go(func() { s.fly(t.Context()) })
	t.Cleanup(flying.Wait) // before its disk is closed
	began := time.Now()
	if _, err := s.step(load(signed)); err != nil {
		t.Fatal(err)
	}
	took := time.Since(began)
	s.clock.SleepUntil(t.Context(), (last+1)*1000, nil)

	reports, err := s.step((*onboard.Computer).Hail)
	report := new(msg.Report)
	if err != nil || report.UnmarshalVT(reports[0].Signed.Body) != nil {
		t.Fatal(err)
	}
	ran := 0
	for _, receipt := range report.Receipts {
		if receipt.State == msg.State_EXECUTED {
			ran++
		}
	}
	if ran != len(honest.Commands) {
		t.Errorf("%d of nation 0's %d orders ran: nation 1's segment of %d bytes held the satellite for %v", ran, len(honest.Commands), signed.WireBytes(), took)
	}
}
