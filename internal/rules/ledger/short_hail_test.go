package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// A contact opens before a run's receipt is saved, and the owner answers that report. The next one waits a minute for the disk.
func TestAnAnswerToAReportWithoutAReceiptIsNoRetryOfThat(t *testing.T) {
	w := acquainted(t)
	o := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 1})
	w.passes(0, 0)
	saved := w.satellite.Issued()
	w.wait(o.Start + 5)
	reportIn := func(out onboard.Output) *msg.Report {
		report := new(msg.Report)
		w.must(report.UnmarshalVT(w.record(out)[0].Signed.Body))
		return report
	}
	w.downlink(0, reportIn(w.satellite.HailThrough(w.moment(w.now), saved)))
	w.now++
	heldUp := w.uplink(0, w.sign(0, w.nations[0].Draft(0, w.contact())))
	w.wait(w.now + 60)
	w.downlink(0, heldUp)
	w.pass(0)
	if o = w.archive(0).Order(o.Serial); o.State != msg.State_EXECUTED || o.Reason != msg.Reason_NO_REASON {
		t.Errorf("an order that ran on time is %v %v", o.State, o.Reason)
	}
}
