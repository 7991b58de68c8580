package audit

import (
	"testing"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/charter"
)

func TestARulingExcusesAGrantOnlyWhileItFillsTheUplink(t *testing.T) {
	const thin, ample = 10, 32_000
	for name, c := range map[string]struct {
		bitS             int64
		takenAt          time.Duration
		aboard, isBlamed bool
	}{
		"there is no room":        {thin, 74 * sec, false, false},
		"there is room":           {ample, 74 * sec, false, true},
		"it was reported before":  {thin, 3 * sec, false, true},
		"it went up all the same": {thin, 74 * sec, true, true},
	} {
		sc := newScene(t)
		sc.Charter.UplinkBitS = c.bitS
		sc.amend(record.Change{Do: record.RetireSatellite, Satellite: new(1)}, sec, func(next *charter.Charter) { next.Satellites[1].Retired = true }, 0, 1, 2)
		sc.Charter.Rulings[0].Encoded = make([]byte, 1000)
		sc.log(0, c.takenAt, onboard.Entry{Event: onboard.EditionTaken, Edition: 1})
		a := sc.own(4700, sec).becomes(record.Expired, "missed")
		if c.aboard {
			a.logs(onboard.Expired, "missed", sc.Run.Wall(a.Start))
		}
		if blamed := sc.blames(t, "grants_run", "did not run"); blamed != c.isBlamed {
			t.Errorf("%s: blamed is %v", name, blamed)
		}
	}
}
