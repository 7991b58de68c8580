package control

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

func (tm *term) downlink(c ledger.Contact, report *msg.Report) error {
	return tm.do(tm.Downlinked(c.Station, c.Start, tm.accord.Sign(tm.keys.Satellites[0], report))).Err
}

func TestATrueReportFromAnImpossibleContactIsRefused(t *testing.T) {
	tm := newTerm(t)
	year10000 := time.Date(10_000, 1, 1, 0, 0, 0, 0, time.UTC).Unix()
	for _, start := range []int64{math.MinInt64, -1 << 40, year10000, math.MaxInt64} {
		if err := tm.downlink(ledger.Contact{Start: start}, &msg.Report{Heard: true}); !errors.Is(err, errImpossibleContact) {
			t.Errorf("a contact at %d: %v", start, err)
		}
	}
}

func TestAReportOfASatelliteNotYetHeardOfIsDroppedWithoutBlame(t *testing.T) {
	tm := newTerm(t)
	if err := tm.downlink(ledger.Contact{}, &msg.Report{Satellite: int32(len(tm.keys.Satellites))}); err != nil || tm.ledger.Version() > 0 {
		t.Errorf("after %d batches: %v", tm.ledger.Version(), err)
	}
}

func TestAForgedReportNeverReachesTheLedger(t *testing.T) {
	tm := newTerm(t)
	if err := tm.downlink(ledger.Contact{}, &msg.Report{Satellite: 1}); !errors.Is(err, msg.ErrForged) || tm.ledger.Version() > 0 {
		t.Errorf("after %d batches: %v", tm.ledger.Version(), err)
	}
}

// A satellite may forget the outcomes that are confirmed, and would then take their commands anew.
func TestReceiptsThatTheLedgerPassedOverAreNotConfirmed(t *testing.T) {
	for name, c := range map[string]struct {
		firstPartTimed bool
		confirmed      uint64
	}{
		"every part is believed":                  {true, receiptsAtOnce + 1},
		"the boot is taken up only with the last": {false, 0},
	} {
		tm := newTerm(t)
		tm.untimed = !c.firstPartTimed
		receipts := slices.Repeat([]*msg.Receipt{{State: msg.State_EXPIRED}}, receiptsAtOnce+1)
		if err := tm.downlink(ledger.Contact{}, &msg.Report{Boot: 7, Receipts: receipts, ReceiptsThrough: receiptsAtOnce + 1}); err != nil {
			t.Fatal(err)
		}
		if s := tm.ledger.Draft(0, ledger.Contact{End: 600}).Segment; s.Boot != 7 || s.ReceiptsThrough != c.confirmed {
			t.Errorf("%s: it confirms %d receipts of boot %d, want %d", name, s.ReceiptsThrough, s.Boot, c.confirmed)
		}
	}
}

func TestOnlyASatelliteThatWaitsForAReplyGetsOne(t *testing.T) {
	tm := newTerm(t)
	tm.pass(time.Second)
	for _, heard := range []bool{false, true} {
		tm.sent = nil
		err := tm.downlink(tm.nextContact(), &msg.Report{Boot: 7, Heard: heard})
		if replied := len(tm.sent) == 1 && tm.sent[0].Reply != nil; err != nil || replied == heard {
			t.Errorf("a satellite that has heard us (%v) was sent %v: %v", heard, tm.sent, err)
		}
	}
}
