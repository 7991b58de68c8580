package onboard

import (
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// maxReportReceipts keeps a report to a few hundred kilobytes.
const maxReportReceipts = 16384

// An owner is what the satellite knows of one nation.
type owner struct {
	lanes        map[uint32]*lane // by mandate
	highest      highestOrder
	generation   uint64
	noticeID     []byte // of the flight notice that its last segment named
	knowsRulings bool   // its last segment was under its live mandate, and came after the last ruling on it
	// lacksVotes has the rulings that the owner's last segment brought with fewer votes than are on board. Reports
	// carry those to it. Otherwise it would never see its own version reported as held, and would send that for ever.
	lacksVotes []*escrow.Ruling

	// Unconfirmed receipts, oldest first; the first has number confirmed+1. An
	// order has at most three here: that it is on board, how it ended, and what became of its data.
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

func (c *Computer) issueReceipt(o *order) {
	o.Confirmed = false
	receipt := &msg.Receipt{Order: o.Serial, Mandate: o.Mandate, State: o.State, Reason: o.Reason, At: o.At, Start: o.Start, AheadS: o.AheadS, Data: o.Data}
	receipt.OffNadirDeg = o.OffNadirDeg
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
		if o := owner.lane(receipt.Mandate).orders[receipt.Order]; o.State == receipt.State && o.Data == receipt.Data {
			if o.Confirmed = true; o.State.Ended() && !o.onRecorder() { // one still on the recorder is saved again when it leaves
				c.saveJSON(o.key(), o)
			}
		}
	}
	owner.receipts = slices.Delete(owner.receipts, 0, dropped)
	owner.confirmed += uint64(dropped)
}

func (c *Computer) report(nation int) {
	owner := &c.owners[nation]
	receipts := owner.receipts[:min(len(owner.receipts), maxReportReceipts)]
	report := &msg.Report{
		Satellite: int32(c.config.Satellite), Nation: int32(nation),
		Boot: c.boot, Generation: owner.generation, Heard: c.heard(nation),
		UptimeS: atLeast(c.stopwatch.uptimeS), WantsTime: c.wantsTime(nation),
		Receipts: receipts, ReceiptsThrough: owner.confirmed + uint64(len(receipts)),
		HighestOrder: owner.highest.Serial, HighestOrderMandate: owner.highest.Mandate,
		DeedsHeld: c.book.DeedsHeld(c.config.Satellite, c.now/escrow.HourS), BranchesLacking: c.branchesLacking(),
		Edition: uint32(c.config.Charter.Edition()),
	}
	if mandate, _ := c.mandates.Current(nation, c.config.Satellite); mandate != escrow.FirstMandate {
		report.Mandate = mandate
	}
	if c.boot != Launch && len(receipts) == len(owner.receipts) {
		report.OldestData = c.oldestData(nation)
	}
	if report.NoticeId = c.notice.ID(); c.lacksNotice(nation) {
		report.Notice = c.notice.Signed
	}
	for _, ruling := range c.mandates.Rulings(c.config.Satellite) {
		report.CertificatesHeld = append(report.CertificatesHeld, ruling.ID[:])
		backsNotice := report.Notice != nil && ruling.Appoints(c.config.Satellite, c.notice.Appointment)
		if int(ruling.Motion.Nation) == nation && !owner.knowsRulings || backsNotice || slices.Contains(owner.lacksVotes, ruling) {
			report.Certificates = append(report.Certificates, ruling.Certificate)
		}
	}
	c.out.Reports = append(c.out.Reports, Report{nation, c.accord.Sign(c.config.Key, report)})
}
