package satellite

import (
	"testing"
	"time"

	"accord.example/boreal/internal/clock"
	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/wire"
)

// An antenna keeps what the satellite sends down.
type antenna struct {
	wire.Satellite_PassServer
	heard chan *wire.Downlink
}

func (a antenna) Send(d *wire.Downlink) error { a.heard <- d; return nil }

func TestSegmentsAreReceivedWhileTheDiskIsBusy(t *testing.T) {
	s, keys := launch(t)
	defer s.disk.Close()
	s.config.Clock.Set(clock.Setting{Mission: s.config.Charter.Start, Wall: time.Now(), Speed: 1})
	ground := antenna{heard: make(chan *wire.Downlink, 100)}
	l := &link{stream: ground, uplinks: make(chan *wire.Uplink)}

	s.mu.Lock() // as a slow commit holds it
	ended := make(chan error)
	go func() { ended <- s.talk(t.Context(), l, s.clock.Now()+600) }()
	for nation, key := range keys.Nations {
		segment := msg.Accord(s.config.Charter.Fingerprint()).Sign(key, &msg.Segment{
			Nation: int32(nation), Mandate: 1, Commands: []*msg.Command{{Order: 1, Mandate: 1, Start: s.clock.Now() + 900, DurationS: 1, Cancel: true}},
		})
		select {
		case l.uplinks <- &wire.Uplink{About: &wire.Uplink_Segment{Segment: segment}}:
		case <-time.After(10 * time.Second):
			t.Errorf("nation %d's segment waits for the disk", nation)
		}
	}
	close(l.uplinks)
	s.mu.Unlock()
	<-ended

	answered := map[int32]bool{}
	for range len(ground.heard) {
		if d := <-ground.heard; d.Report != nil {
			answered[d.Nation] = true
		}
	}
	if len(answered) != len(keys.Nations) {
		t.Errorf("only these nations were answered: %v", answered)
	}
}
