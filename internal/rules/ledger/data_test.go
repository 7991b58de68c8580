package ledger_test

import (
	"maps"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// startRecording has the satellite start an order of nation 0's, with 30 MB of data. A link sends 1 MB a second.
func startRecording(t *testing.T) (*world, *ledger.Order) {
	w := newWorld(t)
	w.charter.DownlinkBitS = 8_000_000
	o := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 5, StorageMb: 30})
	w.passes(1, 2, 0)
	w.wait(o.Start + 1)
	return w, o
}

// recorded also lets it finish, and tells its owner.
func recorded(t *testing.T) (*world, *ledger.Order) {
	w, o := startRecording(t)
	w.wait(o.Start + 600)
	w.passes(0, 0)
	w.expectData(o, "on_board", "")
	return w, o
}

// signOff ends a link to station 2, of which no owner hears.
func (w *world) signOff(linkS int64) { w.record(w.satellite.SignOff(w.moment(w.now), 2, linkS)) }

func (w *world) expectData(o *ledger.Order, state, reason string) *msg.Data {
	if o = w.archive(0).Order(o.Serial); o.DataStanding() != (ledger.DataStanding{State: state, Reason: reason}) {
		w.t.Fatalf("the data of order %d is %v, want %s %s", o.Serial, o.DataStanding(), state, reason)
	}
	return o.Data
}

func TestDataComesDownOverAsManyLinksAsItTakes(t *testing.T) {
	w, o := recorded(t)
	w.signOff(20)
	w.pass(0)
	w.expectData(o, "on_board", "")
	w.wait(w.now + 2*hourS)
	w.signOff(100)
	w.pass(0)
	if data := w.expectData(o, "down", ""); data.Station != 2 || data.At != w.now-90 {
		t.Errorf("it came down as %v, at %d", data, w.now)
	}
	w.compareTwins()
}

func TestDataThatNoContactTakesIsLost(t *testing.T) {
	w, o := recorded(t)
	w.wait(o.Start + w.charter.Satellites[0].RetentionS + hourS)
	w.passes(1, 2, 0)
	w.signOff(100)
	w.pass(0)
	w.expectData(o, "lost", "erased")
}

func TestDataOutlastsARestartAndNoReplayBringsItBackOnBoard(t *testing.T) {
	w, o := recorded(t)
	w.reboot(w.disk)
	aboard := w.uplink(0, new(msg.Signed))
	w.pass(0)
	w.expectData(o, "on_board", "")
	w.signOff(100)
	w.pass(0)
	w.downlink(0, aboard)
	w.expectData(o, "down", "")
}

// The report that the data came down is held up, and the disk is lost meanwhile.
func TestDataOnALostDiskIsUnknownUntilALateReportSaysMore(t *testing.T) {
	w, o := recorded(t)
	w.signOff(100)
	late := w.uplink(0, new(msg.Signed))
	w.reboot(onboard.Disk{})
	w.pass(0)
	w.expectData(o, "unknown", "no_record")
	w.downlink(0, late)
	w.expectData(o, "down", "")
}

func TestALostBootsWordPutsNoDataOnBoard(t *testing.T) {
	w, o := startRecording(t)
	w.wait(o.Start + 600)
	late := w.uplink(0, new(msg.Signed))
	w.reboot(onboard.Disk{})
	w.pass(0)
	w.downlink(0, late)
	w.expectStanding(o, msg.State_EXECUTED, 0)
	w.expectData(o, "unknown", "no_record")
}

func TestAnOldDiskCallsNoDataLostThatCameDown(t *testing.T) {
	w, o := recorded(t)
	old := maps.Clone(w.disk)
	w.signOff(100)
	w.reboot(old)
	w.wait(o.Start + w.charter.Satellites[0].RetentionS + hourS)
	w.passes(1, 2, 0)
	w.signOff(100)
	w.pass(0)
	w.expectData(o, "unknown", "no_record")
}

func TestWhatACutShortOrderRecordedComesDown(t *testing.T) {
	w, o := startRecording(t)
	logged := w.logged(0)
	if w.signOff(100); logged[onboard.Downlinked] > 0 {
		t.Fatal("data came down while it was being recorded")
	}
	w.reboot(w.disk)
	w.wait(o.Start + 600)
	w.signOff(100)
	w.pass(0)
	w.expectStanding(o, msg.State_EXPIRED, msg.Reason_CUT_SHORT)
	w.expectData(o, "down", "")
}

func TestASatelliteOfWire11LeavesItsDataUnknown(t *testing.T) {
	w, o := startRecording(t)
	w.expectData(o, "expected", "")
	w.wait(o.Start + 600)
	report := w.uplink(0, new(msg.Signed))
	for _, receipt := range report.Receipts {
		receipt.Data = nil
	}
	w.downlink(0, report)
	w.expectData(o, "unknown", "unreported")
}

func TestDataIsExpectedInTheFirstContactThatCanBringItAll(t *testing.T) {
	c := &charter.Charter{DownlinkBitS: 8_000_000}
	contacts := []ledger.Contact{{Station: 1, Start: 900, End: 1100}, {Station: 2, Start: 5000, End: 5100}, {Station: 3, Start: 9000, End: 9100}}
	for _, test := range []struct {
		name           string
		mb, now, after int64
		station        int
	}{
		{"the one under way", 90, 0, 0, 1},
		{"too much for that", 91, 0, 0, 2},
		{"that one has passed", 1, 1100, 0, 2},
		{"other data goes first", 1, 0, 9100, 3},
		{"none is planned", 291, 0, 0, 0},
	} {
		o := &ledger.Order{Start: 1000, Request: &ledger.Request{DurationS: 10, StorageMb: test.mb}, Data: &msg.Data{At: test.after}}
		if got, planned := o.ExpectedDownlink(c, contacts, test.now); got.Station != test.station || planned != (test.station != 0) {
			t.Errorf("%s: got %v, want station %d", test.name, got, test.station)
		}
	}
}
