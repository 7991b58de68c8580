package onboard

import (
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/release"
)

// maxReportReceipts keeps a report to a few hundred kilobytes.
const maxReportReceipts = 16384

// An owner is what the satellite knows of one nation.
type owner struct {
	lanes        map[uint32]*lane // by mandate
	highest      highestOrder
	blackouts    blackouts
	generation   uint64
	knowsRulings bool // its last segment was under its live mandate, and came after the last ruling on it
	stands       bool // no certificate that a lost disk held can have ended its mandate, or a later one
	// putOff says that commands came while the time might go back, and may have had no answer.
	putOff bool
	// hailedSinceHeard says that a contact has begun or ended since the owner was heard.
	hailedSinceHeard bool
	// testimonies has an entry for each witness that the owner awaits, which is nil until that has testified.
	testimonies map[int]*msg.RelayedTestimony
	// wholeFromS is the uptime since which no report has left out a receipt that was not saved yet.
	wholeFromS int64
	reportedS  int64 // the uptime of the last report to it
	// What the owner may believe of the satellite; see msg.Segment.
	blackoutsSeen uint64
	safeModeSeen  bool

	// Unconfirmed receipts, oldest first; the first has number confirmed+1. An
	// order has at most three here: that it is on board, how it ended, and where its data went.
	receipts  []*msg.Receipt
	confirmed uint64
}

// highestOrder is the highest serial that an owner has sent. It goes into every report, so that
// a ledger that was restored from an old copy finds out.
type highestOrder struct {
	Nation  int
	Mandate uint32
	Serial  uint64
}

func (o *owner) lane(mandate uint32) *lane {
	if o.lanes == nil {
		o.lanes = map[uint32]*lane{}
	}
	if o.lanes[mandate] == nil {
		o.lanes[mandate] = &lane{orders: map[uint64]*order{}}
	}
	return o.lanes[mandate]
}

// A run is when an order started, in the terms that its owner needs to date that by its own time.
type run struct {
	ClockS, UptimeS int64
	EarliestS       int64 // as in msg.Run
}

// measure dates a start. It takes the oscillator to be true since the owner was last heard, or every run
// after a long silence would be in doubt.
func (c *Computer) measure(o *order) *run {
	l := c.timeLane(o)
	return &run{c.watch.clockS, c.watch.uptimeS, c.floor(l) + (c.watch.uptimeS-l.heardS)/driftDivisor - o.Start}
}

// redateRuns moves the unreported runs forward with the clock, which may have stood still before them.
// Otherwise a later boot, which has only the clock to go by, would report them on time.
func (c *Computer) redateRuns(forwardS int64) {
	for _, o := range c.timeline.Values() {
		if o.Run != nil && !o.Confirmed {
			o.Run.ClockS += forwardS
			c.saveJSON(o.key(), o)
		}
	}
}

func (c *Computer) dated(o *order) *msg.Run {
	dated := &msg.Run{WatchS: o.Run.UptimeS, EarliestS: o.Run.EarliestS, LastedS: o.DurationS}
	if o.Boot != c.boot {
		dated.WatchS = o.Run.ClockS - c.watch.bootS
	}
	return dated
}

func (c *Computer) issueReceipt(o *order) {
	o.Confirmed = false
	receipt := &msg.Receipt{Order: o.Serial, Mandate: o.Mandate, State: o.State, Reason: o.Reason, At: o.At, Start: o.Start, AheadS: o.AheadS}
	receipt.OnOwnersWord, receipt.PositionKm = o.onOwnersWord, o.PositionKm
	receipt.Data = o.Data.reported()
	if o.State == msg.State_ON_BOARD {
		receipt.AdoptedBy = o.AdoptedBy
	}
	if o.Reason == msg.Reason_CUT_SHORT {
		receipt.State = msg.State_EXPIRED
	} else if o.Run != nil {
		receipt.Run = c.dated(o)
	}
	if o.Boot != c.boot {
		receipt.EndedBy = new(o.Boot)
	}
	owner := &c.owners[o.Nation]
	owner.receipts = append(owner.receipts, receipt)
}

// confirm drops the receipts that their owner has saved.
func (c *Computer) confirm(owner *owner, mandate uint32, through uint64) {
	if through <= owner.confirmed || through-owner.confirmed > uint64(len(owner.receipts)) {
		return // old news, or receipts that were never issued
	}
	dropped := 0
	for _, receipt := range owner.receipts[:through-owner.confirmed] {
		if receipt.Mandate > mandate {
			break
		}
		dropped++
		if o := owner.lane(receipt.Mandate).orders[receipt.Order]; o != nil && o.isToldBy(receipt) {
			if o.Confirmed = true; o.State.Ended() {
				c.saveJSON(o.key(), o)
			}
		}
	}
	owner.receipts = slices.Delete(owner.receipts, 0, dropped)
	owner.confirmed += uint64(dropped)
}

// isToldBy reports whether a receipt is an order's latest.
func (o *order) isToldBy(r *msg.Receipt) bool {
	return o.State.Ended() == r.State.Ended() && (o.Data == nil || o.Data.Fate == r.Data.GetFate())
}

// misinformed reports whether an owner may be granting or refusing orders on old news of the satellite.
func (c *Computer) misinformed(nation int) bool {
	owner := &c.owners[nation]
	return owner.safeModeSeen != owner.keptInSafeMode() || owner.blackoutsSeen != pilot.Edition(c.reportedBlackouts())
}

func (c *Computer) report(nation int) { c.reportFirst(nation, maxReportReceipts) }

// reportFirst writes a report with at most so many receipts.
func (c *Computer) reportFirst(nation, most int) {
	owner := &c.owners[nation]
	receipts := owner.receipts[:min(len(owner.receipts), most)]
	if most < min(len(owner.receipts), maxReportReceipts) {
		owner.wholeFromS = c.watch.uptimeS + 1
	}
	wantsCommands := c.wantsCommands(nation)
	owner.putOff = owner.putOff && !wantsCommands
	lead := c.lead(nation)
	mandate, _ := c.mandates.Current(nation, c.config.Satellite)
	report := &msg.Report{
		Satellite: int32(c.config.Satellite), Nation: int32(nation),
		Boot: c.boot, Generation: owner.generation, Heard: c.heard(nation) && !wantsCommands,
		UptimeS: atLeast(c.watch.uptimeS), WatchS: c.watch.uptimeS, WantsTime: c.wantsTime(nation), Gap: lead.gap, LeadS: lead.seconds,
		Receipts: receipts, ReceiptsThrough: owner.confirmed + uint64(len(receipts)), AnsweredWatchS: owner.lane(mandate).answeredWholeS,
		HighestOrder: owner.highest.Serial, HighestOrderMandate: owner.highest.Mandate,
		DeedsHeld: c.book.DeedsHeld(c.config.Satellite, c.now/escrow.HourS), Blackouts: c.reportedBlackouts(), SafeMode: owner.keptInSafeMode(),
		TestifyFor: c.testifyFor(nation), Testimonies: c.relayed(nation), Wire: release.Wire,
	}
	owner.safeModeSeen, owner.reportedS = owner.safeModeSeen || report.SafeMode, c.watch.uptimeS
	if era := owner.lane(mandate).era; era > 0 {
		report.Era, report.EraMandate = era, mandate
	}
	for _, ruling := range c.mandates.Rulings(c.config.Satellite) {
		report.CertificatesHeld = append(report.CertificatesHeld, ruling.ID[:])
		if int(ruling.Motion.Nation) == nation && !owner.knowsRulings {
			report.Certificates = append(report.Certificates, ruling.Certificate)
		}
	}
	c.out.Reports = append(c.out.Reports, Report{nation, c.accord.Sign(c.config.Key, report)})
}
