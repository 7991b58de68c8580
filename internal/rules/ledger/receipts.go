package ledger

import (
	"fmt"
	"math"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// downlink takes in a satellite's report, and says whether it needs an answer before the
// contact ends.
//
// A satellite may have lost any amount of its disk at a restart. So a receipt that says an
// order will not run is believed only if it comes from the boot that the order is now being
// sent to. An older boot's refusal says nothing about what the new one does.
func (l *Ledger) downlink(d *Downlink) Result {
	report := d.Report
	ln := &l.lanes[report.Satellite]
	for _, certificate := range report.Certificates {
		_ = l.rule(certificate) // the satellite has checked it too
	}
	l.takeRelayed(ln, report)
	mandate, live := l.mandates.Current(l.self, ln.satellite)
	if live && report.HighestOrderMandate == mandate && report.HighestOrder > l.totals.Orders {
		l.halt(fmt.Sprintf("satellite %d has seen order %d, but this ledger ends at %d: it is an old copy, or its key is stolen",
			ln.satellite, report.HighestOrder, l.totals.Orders))
	}
	if live && report.EraMandate == mandate && report.Era > l.Era() {
		l.halt(fmt.Sprintf("satellite %d has seen this nation set the time %d times, but this ledger only %d: it is an old copy, or its key is stolen",
			ln.satellite, report.Era, l.Era()))
	}

	// Boot ids are random, so they don't say which of two boots is the later. But a report that
	// echoes the lane's generation was written after we took up the lane's boot, so its own
	// boot is the later one.
	restarted := report.Boot != ln.Boot && report.Generation == ln.Generation && l.timed
	if restarted {
		l.allowForGaps(ln, report.UptimeS)
		l.narrowLeeway(ln, report)
		l.restart(ln, report.Boot)
	}
	// A ledger that was restored from an old copy can have a lower generation than its own
	// earlier segments. Unless it skips past them, it never hears its generation echoed, and
	// never helps the satellite out of safe mode.
	if report.Boot != ln.Boot && ln.Generation < report.Generation && report.Generation < math.MaxInt64 {
		ln.Generation = report.Generation + 1
		l.copier.changes()
		l.saveLane(ln)
		l.touch(ln)
	}
	current := report.Boot == ln.Boot
	if current && l.timed {
		ln.BootedBy = min(ln.BootedBy, l.latest()-report.UptimeS)
	}
	timer, retry := l.runTimer(ln, d), false
	changed, dataChanged := len(l.outcome.Changed), len(l.outcome.DataChanged)
	for _, receipt := range report.Receipts {
		if current && timer.wantsRetry(receipt) && !l.halted() && !l.LacksKey(ln.satellite) {
			retry = true
		} else if current || started(receipt) {
			l.receive(ln, receipt, d.Pass, timer.judge(receipt), l.dataIn(ln, receipt, current))
		}
	}
	l.awaitData(report, restarted, slices.Concat(l.outcome.Changed[changed:], l.outcome.DataChanged[dataChanged:]))
	if current {
		if l.timed && (ln.ReportedBy == 0 || report.WatchS > ln.ReportedWatchS) {
			ln.ReportedWatchS, ln.ReportedBy, ln.ReportedClockErrorS = report.WatchS, l.latest(), l.clockErrorS
		}
		if report.WatchS >= ln.ReportedWatchS {
			l.noteBlackoutsAboard(ln, report.Blackouts)
			l.noteSafeMode(ln, d)
		}
		l.noteLead(ln, report)
		if !retry {
			ln.ReceiptsThrough = max(ln.ReceiptsThrough, report.ReceiptsThrough)
		}
		ln.CertificatesHeld, ln.Wire = slices.Clone(report.CertificatesHeld), report.Wire
		l.noteAboard(ln, report.DeedsHeld)
		l.saveLane(ln)
		l.touch(ln)
	}
	return Result{Reply: !current || !report.Heard || report.WantsTime || retry || l.askedTestimonies(report) != nil, Aside: !current || retry}
}

// restart voids what a satellite confirmed under its last boot.
func (l *Ledger) restart(ln *lane, boot uint64) {
	ln.FormerBoot, ln.Boot = ln.Boot, boot
	ln.BootedBy, ln.ReceiptsThrough = l.latest(), 0
	ln.ReportedWatchS, ln.ReportedBy, ln.ReportedClockErrorS = 0, 0, 0
	ln.Gap, ln.LeadS = 0, 0
	if ln.SafeModeTo != 0 {
		ln.SafeModeUnsureTo = maxTime
	}
	if l.Era() > 0 {
		ln.EarlyTo = max(ln.EarlyTo, ln.lastSetBack())
	}
	ln.Generation++
	l.copier.changes() // replicas that a recovery has fenced must send this boot nothing
	l.forgetAboard(ln)
	onBoard := func(b booking) bool { return b.state == msg.State_ON_BOARD }
	for _, serial := range ln.serials(escrow.Run{End: ln.sealedTo}, math.MaxInt, onBoard) {
		l.move(l.order(serial), msg.State_SEALED, &Event{Kind: Event_RESTARTED})
	}
}

// latest is the latest that the true time can be, given how far the replicas' clocks disagree.
// Boots are dated by it, since dating one too early could run an order twice.
func (l *Ledger) latest() int64 { return l.Now() + l.clockErrorS }

// earlierBootsTo returns the latest window start that an earlier boot of the satellite can have
// run, whatever its clock showed. Every such boot had ended by BootedBy, and its clock was
// never more than the leeway ahead of this ledger's, unless that has had a gap or a wider leeway.
func (l *Ledger) earlierBootsTo(ln *lane) int64 {
	if ln.BootedBy == 0 {
		return 0
	}
	return max(ln.BootedBy+l.earlyByS(ln), ln.GapTo)
}

// datedBootTooLate reports whether the lane's boot doubts an order only on a word of ours that a quicker report has since bettered.
func (l *Ledger) datedBootTooLate(ln *lane, r *msg.Receipt) bool {
	bootsTo := l.earlierBootsTo(ln)
	return r.Reason == msg.Reason_NO_RECORD && r.OnOwnersWord && !l.halted() && bootsTo != 0 && r.Start > bootsTo
}

// soundClockBootsTo is what earlierBootsTo would be by the last report, if the ledger had lost no time and the satellite did not drift.
func (l *Ledger) soundClockBootsTo(ln *lane) int64 {
	return max(ln.ReportedBy-ln.ReportedClockErrorS-ln.ReportedWatchS+l.earlyByS(ln), ln.GapTo)
}

// started reports whether a receipt says that its order began to run. That stays true whatever any
// other boot says or does.
func started(r *msg.Receipt) bool {
	return r.State == msg.State_EXECUTED || r.State == msg.State_EXPIRED && r.Reason == msg.Reason_CUT_SHORT
}

// receive gives a receipt to the orders with its serial.
func (l *Ledger) receive(ln *lane, receipt *msg.Receipt, pass *Pass, run timing, data *msg.Data) {
	orders := l.withSerial(receipt.Order)
	if len(orders) == 0 && receipt.Order > l.totals.SweptThrough {
		l.haltForUnsent(ln, receipt)
	}
	var meant []*Order
	for _, o := range orders {
		if int(o.Satellite) != ln.satellite || o.State < msg.State_SEALED && !l.halted() || o.Start == 0 || o.Start != receipt.Start || o.aheadS() != receipt.AheadS {
			l.receiveAnothers(ln, o, receipt, pass)
		} else if o.Mandate == receipt.Mandate {
			meant = append(meant, o)
		}
	}
	for _, o := range meant {
		if len(meant) > 1 && started(receipt) { // two branches made the very same command
			l.believe(ln, o, o.ending(msg.Reason_NO_RECORD), pass, timing{}, nil)
		} else {
			l.believe(ln, o, receipt, pass, run, data)
		}
	}
}

// believe moves a sealed order to the state that its satellite reports.
func (l *Ledger) believe(ln *lane, o *Order, receipt *msg.Receipt, pass *Pass, run timing, data *msg.Data) {
	advances := o.sealed() && o.State != receipt.State || !o.State.Ended() && receipt.State.Ended() // a halted ledger may have lost the sealing
	// If the ledger has ended an order without sealing it, that was sealed in entries which are lost.
	unsent := o.State.Ended() && !slices.ContainsFunc(o.History, func(e *Event) bool { return e.State == msg.State_SEALED })
	if unsent {
		l.haltForUnsent(ln, receipt)
	}
	// An old disk may know of an order's start and not of its end, so even cut_short can be corrected.
	corrects := started(receipt) && (o.Reason.MayHaveRun() && receipt.Reason != o.Reason || unsent && msg.Ran(o.State, o.Reason.Doubt()) == "no") ||
		o.GivenUp && receipt.State.Ended()
	newData := o.learnOfData(data)
	if l.unloadedSince(ln, receipt) || l.lacksWithdrawal(o, receipt) || !advances && !corrects {
		if newData && o.State.Ended() {
			l.saveData(o)
		}
		return
	}
	switch receipt.State {
	case msg.State_ON_BOARD:
	case msg.State_EXECUTED, msg.State_CANCELLED:
		o.Reason, o.Started = run.reason, run.started
	case msg.State_EXPIRED:
		if l.halted() && !receipt.Reason.MayHaveRun() {
			return // it can't know which boots were sent the order, and its new life will ask again
		}
		if o.Reason = receipt.Reason; l.datedBootTooLate(ln, receipt) {
			o.Reason = msg.Reason_MISSED
		}
		// A receipt that was written two or more boots ago comes from an old disk, and a boot
		// in between may have run the order. A cancellation needs no such care, because every
		// later boot was sent it too.
		if !started(receipt) && (receipt.EndedBy != nil && (*receipt.EndedBy != ln.FormerBoot || l.life.inherited(o)) || l.cannotDateBoots(o)) {
			o.Reason = msg.Reason_NO_RECORD
		}
	default:
		return
	}
	o.OffNadirDeg, o.PositionKm = receipt.OffNadirDeg, receipt.PositionKm[:min(len(receipt.PositionKm), 3)]
	state := receipt.State
	if state.Ended() && !started(receipt) && ln.untraceable(o.Start, o.SetBackTo != 0) {
		state, o.Reason = msg.State_EXPIRED, msg.Reason_NO_RECORD
	}
	// A held order can run while its nation is down. Its turn has then come and gone.
	if mayHaveRun := started(receipt) || o.Reason.MayHaveRun(); mayHaveRun && o.LaneNumber == 0 && !l.stranded(o) {
		l.number(o)
	}
	if unsent && o.DisplacedTo == 0 && ln.clashes(o) {
		o.DisplacedTo = o.Serial
	}
	l.endEnquiry(o)
	o.Cancelling, o.GivenUp = o.Cancelling && !receipt.State.Ended(), false
	l.move(o, o.settleSpoiled(state), &Event{Pass: pass})
}

// lacksWithdrawal reports whether an order was withdrawn in entries that are lost, and the copy may yet say why.
func (l *Ledger) lacksWithdrawal(o *Order, receipt *msg.Receipt) bool {
	known := o.Cancelling || o.Spoiled != msg.Reason_NO_REASON || o.GivenUp || o.SetBackTo != 0 || l.life.inherited(o)
	return receipt.State == msg.State_CANCELLED && !known && (!l.halted() || l.AwaitsCopy())
}

// receiveAnothers takes a receipt for a command that had o's serial, but was not o. That
// happens when the ledger is an old copy, and has given the serials that it lost to new orders.
func (l *Ledger) receiveAnothers(ln *lane, o *Order, receipt *msg.Receipt, pass *Pass) {
	l.haltForUnsent(ln, receipt)
	// The satellite will never answer for o, so nobody can say more of it than this.
	switch {
	case int(o.Satellite) != ln.satellite || o.Mandate != receipt.Mandate || !o.sealed() && !l.enquiring(o):
	case l.life.fences(o):
		l.believe(ln, o, o.ending(msg.Reason_SUPERSEDED), pass, timing{}, nil)
	case o.Window().End <= l.Now():
		l.believe(ln, o, o.ending(msg.Reason_NO_RECORD), pass, timing{}, nil)
	}
}

// ending stands in for a receipt that an order's satellite can't give.
func (o *Order) ending(why msg.Reason) *msg.Receipt {
	return &msg.Receipt{Order: o.Serial, Mandate: o.Mandate, Start: o.Start, AheadS: o.aheadS(), State: msg.State_EXPIRED, Reason: why}
}

func (l *Ledger) haltForUnsent(ln *lane, receipt *msg.Receipt) {
	if mandate, live := l.mandates.Current(l.self, ln.satellite); live && receipt.Mandate == mandate {
		l.halt(fmt.Sprintf("satellite %d has had order %d, which this ledger never sent it: it is an old copy, or its key is stolen",
			ln.satellite, receipt.Order))
	}
}
