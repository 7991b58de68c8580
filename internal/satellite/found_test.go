package satellite

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/logbook"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// founded returns a folder from which satellite 0 will launch.
func founded(t *testing.T) string {
	dir := t.TempDir()
	if err := Found(dir, 0); err != nil {
		t.Fatal(err)
	}
	return dir
}

// An order is cancelled on board. The satellite then loses its disk, and starts with the same command
// line. Another station still has the order as it was booked.
func TestASatelliteIsLaunchedOnlyOnce(t *testing.T) {
	for name, lose := range map[string]func(*Config) error{
		"its disk is corrupt": func(c *Config) error {
			c.LogDir = ""
			return os.WriteFile(statePath(c.DataDir, 0), bytes.Repeat([]byte("garbage!"), 4096), 0o600)
		},
		"its folder is emptied": func(c *Config) error {
			c.LogDir = ""
			return os.RemoveAll(c.DataDir)
		},
		"its folder is emptied and founded again, and its log is kept": func(c *Config) error {
			return errors.Join(os.RemoveAll(c.DataDir), Found(c.DataDir, 0))
		},
		"the same, just as its log has become the earlier one": func(c *Config) error {
			log := LogPath(c.LogDir, 0)
			return errors.Join(os.Rename(log, logbook.EarlierPath(log)), os.RemoveAll(c.DataDir), Found(c.DataDir, 0))
		},
	} {
		t.Run(name, func(t *testing.T) { expectNoSecondLaunch(t, 0, lose) })
	}
}

// Nothing is left that shows the first launch.
func TestASatelliteThatIsFoundedTwiceRunsNoCancelledOrder(t *testing.T) {
	expectNoSecondLaunch(t, 1, func(c *Config) error {
		c.LogDir = ""
		return errors.Join(os.RemoveAll(c.DataDir), Found(c.DataDir, 0))
	})
}

// The folder goes back to how it was between the founding and the launch, and the log is gone.
func TestAFolderThatIsPutBackJustAfterItsFoundingRunsNoCancelledOrder(t *testing.T) {
	copied := founded(t)
	expectNoSecondLaunch(t, 1, func(c *Config) error {
		c.LogDir, c.DataDir = "", copied
		return nil
	})
}

// With a laterS of 0 the old segment is not from before the second start, so only safe mode can keep it out.
func expectNoSecondLaunch(t *testing.T, laterS int64, lose func(*Config) error) {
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

	config.Clock.Set(clock.Setting{Mission: time.Unix(s.clock.Now()+laterS, 0)})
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

func TestASatelliteThatHasFlownCannotBeFounded(t *testing.T) {
	s, _ := launch(t)
	if err := errors.Join(s.disk.SetAside(errors.New("it makes no sense")), os.Remove(statePath(s.config.DataDir, 0)+".lock")); err != nil {
		t.Fatal(err)
	}
	if err := Found(s.config.DataDir, 0); !errors.Is(err, ErrHasFlown) {
		t.Errorf("founding it beside a disk that was set aside: %v", err)
	}
}

// The folder was copied between the founding and the launch, and that copy is put back.
func TestAnOldFoundingLaunchesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := Config{DataDir: founded(t)}
		<-time.After(LaunchWithin + time.Second)
		if launch, err := takeLaunch(config); launch || err != nil {
			t.Errorf("it is a launch: %v (%v)", launch, err)
		}
	})
}
