package satellite

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// An order is cancelled on board. The satellite then loses its disk, and starts with the same command
// line. Another station still has the order as it was booked.
func TestASatelliteThatLostItsDiskRunsNoCancelledOrder(t *testing.T) {
	for name, lose := range map[string]func(*Config) error{
		"its disk is corrupt": func(c *Config) error {
			c.LogDir = ""
			return os.WriteFile(statePath(c.DataDir, 0), bytes.Repeat([]byte("garbage!"), 4096), 0o600)
		},
		"its folder is emptied": func(c *Config) error {
			c.LogDir = ""
			return os.RemoveAll(c.DataDir)
		},
	} {
		t.Run(name, func(t *testing.T) { expectNoRun(t, lose) })
	}
}

func expectNoRun(t *testing.T, lose func(*Config) error) {
	s, keys := launch(t)
	start := s.clock.Now() + 600
	original := uplink(s, keys, &msg.Segment{Commands: []*msg.Command{{Order: 1, Mandate: 1, Start: start, DurationS: 1}}})
	lastReport(t, s, original)
	cancel := uplink(s, keys, &msg.Segment{Commands: []*msg.Command{{Order: 1, Mandate: 1, Start: start, DurationS: 1, Cancel: true}}})
	if got := lastReceipt(lastReport(t, s, cancel)).State; got != msg.State_CANCELLED {
		t.Fatalf("the order is %v", got)
	}
	config := s.config
	if err := errors.Join(s.disk.Close(), lose(&config)); err != nil {
		t.Fatal(err)
	}

	again, err := Open(config)
	if err != nil {
		t.Fatal(err)
	}
	defer again.disk.Close()
	lastReport(t, again, original)
	again.config.Clock.Set(clock.Setting{Mission: time.Unix(start, 0)})
	lastReport(t, again, (*onboard.Computer).Advance)
	again.config.Clock.Set(clock.Setting{Mission: time.Unix(start+1, 0)})
	if report := lastReport(t, again, (*onboard.Computer).Hail); lastReceipt(report).State == msg.State_EXECUTED {
		t.Errorf("boot %d ran an order that was reported cancelled", report.Boot)
	}
}
