package satellite

import (
	"bytes"
	"context"
	"os"
	"slices"
	"testing"
	"testing/synctest"

	"accord.example/boreal/internal/platform/bubble"
	"accord.example/boreal/internal/platform/logbook"
	"accord.example/boreal/internal/rules/onboard"
)

func writeFullLog(t *testing.T, config Config, entries ...onboard.Entry) []byte {
	lines, err := logbook.Lines(entries)
	if err == nil {
		err = os.WriteFile(logbook.EarlierPath(LogPath(config.LogDir, 0)), lines, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	return lines
}

func ownersLines(config Config, nation int) []byte {
	path := OwnerLogPath(config.LogDir, 0, nation)
	earlier, _ := os.ReadFile(logbook.EarlierPath(path))
	later, _ := os.ReadFile(path)
	return append(earlier, later...)
}

func TestAPartnerPushesOnlyItsOwnLinesOutOfTheLogs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const fileBytes = 16 << 10
		s, _ := standingStill(t)
		ours := writeFullLog(t, s.config, onboard.Entry{Event: onboard.Booted}, onboard.Entry{Event: onboard.Executed, Nation: 2})
		ctx, stop := context.WithCancel(t.Context())
		go s.keepOwnerLogs(ctx)
		synctest.Wait()
		stop()

		for round := range 4 {
			if round > 0 { // the first finds its work done
				writeFullLog(t, s.config, slices.Repeat([]onboard.Entry{{Event: onboard.Refused, Nation: 1}}, 300+round)...)
			}
			if err := splitFullLog(s.config, fileBytes); err != nil {
				t.Fatal(err)
			}
		}
		if kept := ownersLines(s.config, 2); !bytes.Equal(kept, ours) {
			t.Errorf("nation 2 has %q, want %q", kept, ours)
		}
		if kept := ownersLines(s.config, 1); len(kept) < fileBytes || len(kept) > fileBytes*9/4 || bytes.Contains(kept, []byte(onboard.Booted)) {
			t.Errorf("the partner has %d bytes", len(kept))
		}
	})
}
