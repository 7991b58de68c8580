package audit

import (
	"crypto/ed25519"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

const thinBitS, ampleBitS = 10, 32_000

// Nation 1 lends nation 0 seconds and all its energy. Its own order counts on nation 2's energy.
func TestADeedMayBeRefusedOnlyIfItsGiverRanOrdersOnWhatFell(t *testing.T) {
	for name, c := range map[string]struct{ falls, ran, isBlamed bool }{
		"the credit fell, and the order ran": {true, true, false},
		"the credit stands":                  {false, true, true},
		"no order ran":                       {true, false, true},
	} {
		sc := newScene(t)
		start := sc.dealt(0, 1, 3000)
		sc.lend(1, 0, start, 1, sc.Charter.Share(0, 1, start/3600).EnergyJ)
		sc.lend(2, 1, sc.dealt(0, 2, 3000), 1, 800)
		if own := sc.order(1, 0, sc.dealt(0, 1, 2000), sec); c.ran {
			own.run()
		}
		if c.falls {
			sc.revoke(2, 10*sec)
		}
		sc.order(0, 0, start, sec).logs(onboard.Refused, "not_holder", 40*sec).becomes(record.Expired, "not_holder")
		if blamed := sc.blames(t, "no_overlap", "no room for it"); blamed != c.isBlamed {
			t.Errorf("%s: blamed is %v", name, blamed)
		}
	}
}

// The last contact before the window is over nation 2's station.
func TestALostContactExcusesAGrantOnlyIfTheOneBeforeIsTooSmall(t *testing.T) {
	for name, c := range map[string]struct {
		bitS           int64
		lost, isBlamed bool
	}{
		"it is too small": {thinBitS, true, false},
		"it has room":     {ampleBitS, true, true},
		"none was lost":   {thinBitS, false, true},
	} {
		sc := newScene(t)
		sc.Charter.UplinkBitS = c.bitS
		start := sc.dealt(0, 1, 2810)
		sc.lend(1, 0, start, 1, 0)
		sc.order(0, 0, start, sec).becomes(record.Expired, "missed")
		if c.lost {
			sc.fault(record.Fault{Do: record.Kill, Stations: []int{2}, From: 41 * sec, To: 50 * sec})
		}
		if blamed := sc.blames(t, "grants_run", "did not run"); blamed != c.isBlamed {
			t.Errorf("%s: blamed is %v", name, blamed)
		}
	}
}

// Satellite 0 restarts. It hears nation 1 at once, nation 0 after 30 s, and nation 2 never.
func TestARevocationProlongsSafeModeOnlyIfItComesBeforeAMajorityIsHeard(t *testing.T) {
	for revokedAt, isBlamed := range map[time.Duration]bool{25 * sec: false, 60 * sec: true, never: true} {
		sc := newScene(t)
		sc.restart(record.Kill, sec, 2*sec)
		sc.fault(record.Fault{Do: record.Kill, Nations: []int{0}, Replicas: []int{0, 1, 2}, From: 2 * sec, To: 30 * sec})
		sc.fault(record.Fault{Do: record.Kill, Nations: []int{2}, Replicas: []int{0, 1, 2}, From: 2 * sec, To: 200 * sec})
		if revokedAt != never {
			sc.revoke(1, revokedAt)
		}
		sc.own(5500, 50*sec).logs(onboard.Loaded, "", 70*sec).becomes(record.Expired, "missed")
		if blamed := sc.blames(t, "grants_run", "did not run"); blamed != isBlamed {
			t.Errorf("with a revocation at %v, blamed is %v", revokedAt, blamed)
		}
	}
}

func TestOwnQuotaMayBeRefusedOnlyIfEarlierGrantsFillTheContact(t *testing.T) {
	for name, c := range map[string]struct {
		bitS              int64
		granted, isBlamed bool
	}{
		"they fill it":   {thinBitS, true, false},
		"it has room":    {ampleBitS, true, true},
		"there are none": {thinBitS, false, true},
	} {
		sc := newScene(t)
		sc.Charter.UplinkBitS = c.bitS
		start := sc.dealt(0, 1, 9000)
		if sc.lend(1, 0, start, 1, 0); c.granted {
			sc.order(0, 0, start, sec)
		}
		sc.cut(0, 5*sec, 30*sec)
		sc.draft(0, 0, sc.dealt(0, 0, 9500)).refuse(10 * sec)
		if blamed := sc.blames(t, "cut_off_keeps_granting", "fitted"); blamed != c.isBlamed {
			t.Errorf("%s: blamed is %v", name, blamed)
		}
	}
}

// The backup is of 5 s, and partners could show the loss by 32 s.
func TestOnlyAKeyThatIsReplacedMeanwhileHidesALostLedger(t *testing.T) {
	for at, isBlamed := range map[time.Duration]bool{2 * sec: true, 15 * sec: false, 60 * sec: true} {
		sc := newScene(t)
		lostLedger(sc)
		sc.Charter.Nations[0].FormerKeys = []ed25519.PublicKey{sc.Charter.Nations[0].Key}
		sc.carry(record.Motion{Nation: 0, Mandate: 2}, at)
		sc.own(9000, 40*sec)
		if blamed := sc.blames(t, "lost_ledger_halts", "could know"); blamed != isBlamed {
			t.Errorf("with the key replaced at %v, blamed is %v", at, blamed)
		}
	}
}
