package onboard

import (
	"errors"

	"github.com/tidwall/btree"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/imaging"
	"accord.example/boreal/internal/world/msg"
)

// maxOrders bounds the commands and outcomes kept for one mandate of one owner.
// Beyond it, new commands go unanswered. An honest owner never meets it: makeRoom
// leaves only orders that are open in its ledger, and those that ran in the last
// keepWhenFullS, at most one a second.
const maxOrders = msg.MaxLaneOrders + 10_000

// An order is a command that waits on board, or its outcome. Once it has started or ended,
// the exported fields are saved.
type order struct {
	Nation     int
	Mandate    uint32
	Serial     uint64
	LaneNumber uint64
	Start      int64
	AheadS     int64
	DurationS  int64
	Budget     charter.Budget
	AdoptedBy  uint32 `json:",omitempty"` // the later mandate whose segment brought it, if any

	State     msg.State // EXECUTED from its start on, with the reason CUT_SHORT unless it has run to its end
	Reason    msg.Reason
	At        int64        // when it took this state
	Boot      uint64       // in which it did
	Confirmed bool         // its owner has saved the receipt for this state
	Stranded  bool         `json:",omitempty"` // it ran by a time that its owner took back, and has no place in its lane
	Run       *run         `json:",omitempty"` // from its start on
	Data      *whereabouts `json:",omitempty"` // likewise, if it uses storage
	// PositionKm is where the satellite truly was, if it looked at a target.
	PositionKm []float32 `json:",omitempty"`

	epochs []*msg.Stretch
	credit charter.Budget // that it was granted on
	target *imaging.Aim

	formerLane   *lane // the one that it went by before a new key sent it again
	onOwnersWord bool  // as in its receipt
}

// A lane is what is known of one mandate of one owner.
type lane struct {
	orders   map[uint64]*order        // by serial
	numbered btree.Map[int64, *order] // waiting and executed, with a lane number, by start
	recorded int                      // how many of orders have data on the recorder

	heard          bool   // a segment has named this boot
	era            uint64 // of the owner's time
	earlierBootsTo int64  // no earlier boot can have run a command that starts after this
	forgottenTo    int64  // the latest start whose outcome was dropped
	ranTo          int64  // the latest start that ran; none before it may, even if time goes back
	strandedSerial uint64 // the highest that is stranded; none before it may run either
	strandedEra    uint64 // the latest era for which this boot has looked for those
	// A segment that confirms fewer receipts than this may hold a command whose
	// tombstone is gone.
	clearedThrough uint64
	lines          allowance // for the new commands in this mandate's segments

	openVotes []*msg.OpenVote // in the last segment that named this boot
	resumed   bool            // its owner stands, and has been heard under this mandate

	vouch    vouch
	gap      uint64 // the last in the owner's time
	sinceGap vouch  // by the segments that were written after it
	leewayS  int64
	ceiling  ceiling
	// lowCeiling says that it is only when a segment was written, and so too low by however long that took to come.
	lowCeiling bool
	// ifFrozen is the time by the clock as it was last set forward, until the owner has answered a later report. See time.go.
	ifFrozen   ceiling
	soundClock soundClock
	dispute    dispute
	heardS     int64 // the uptime at which its last segment came
	answeredS  int64 // the uptime of the newest report that a segment has answered
	answeredBy int64 // when the owner had that report
	// answeredWholeS is answeredS for reports that had every receipt. The owner takes that answer as a retry of them all.
	answeredWholeS int64
}

// counted is how many orders count towards maxOrders. The recorder has a bound of its own, and must not crowd out commands.
func (l *lane) counted() int { return len(l.orders) - l.recorded }

// An account is one nation's part of one hour.
type account struct {
	nation int
	hour   int64
}

type usage struct {
	claimed charter.Budget // by waiting and executed commands
	spent   charter.Budget // by executed commands
}

func (c *Computer) used(nation int, hour int64) usage {
	if u := c.usage[account{nation, hour}]; u != nil {
		return *u
	}
	return usage{}
}

func (o *order) hour() int64 { return o.Start / escrow.HourS }

func (c *Computer) laneOf(o *order) *lane { return c.owners[o.Nation].lane(o.Mandate) }

// horizon is the latest start of a command that gets an answer, unless it is a cancellation. A later
// one may only mean that this clock is behind, so it is neither loaded nor refused, and its owner
// sends it again.
func (c *Computer) horizon() int64 { return c.now + c.config.Charter.HorizonS + escrow.HourS }

// takeCommands loads, refuses or cancels each of a segment's commands. If incomplete is set,
// some of the segment's deeds could not be applied yet.
func (c *Computer) takeCommands(s *msg.Segment, targets map[uint64]*imaging.Aim, incomplete bool) {
	owner := &c.owners[s.Nation]
	if owner.lane(s.Mandate).counted()+len(s.Commands) > maxOrders {
		c.makeRoom(owner, owner.lane(s.Mandate), len(s.Commands))
	}
	former := c.unloadOldKey(s)
	// Checking a command takes as long as its window is. An honest owner's windows don't overlap,
	// so those that are still to come can't add up to more than this.
	leftS := c.horizon() - c.now + escrow.HourS
	// Cancellations go first, since they make room for the rest.
	for _, cancel := range [...]bool{true, false} {
		for _, command := range s.Commands {
			if command.Cancel != cancel {
				continue
			}
			c.meanwhile()
			lane := owner.lane(command.Mandate)
			if known := lane.orders[command.Order]; known != nil {
				c.takeRepeat(known, command)
			} else if lane.counted() < maxOrders && s.ReceiptsThrough >= lane.clearedThrough && (cancel || command.Start <= c.horizon()) {
				if !cancel && command.Start > c.now && command.DurationS <= c.config.Charter.HorizonS {
					if leftS -= max(command.DurationS, 0); leftS < 0 {
						return
					}
				}
				c.takeNew(s, command, targets[command.Order], former[command.Start], incomplete)
			}
		}
	}
}

// takeRepeat handles a command whose serial is already on board. It may cancel the order or
// bring its lane number.
func (c *Computer) takeRepeat(o *order, command *msg.Command) {
	waiting := o.State == msg.State_ON_BOARD
	switch {
	case command.Start != o.Start || command.AheadS != o.AheadS:
		// Another order has taken its serial, as the receipt will show the owner.
	case waiting && command.Cancel:
		c.release(o)
		c.end(o, Cancelled, msg.State_CANCELLED, msg.Reason_NO_REASON)
		return
	case waiting && o.LaneNumber == 0 && command.LaneNumber != 0:
		if o.LaneNumber = command.LaneNumber; !c.inLaneOrder(o) {
			c.expire(o, msg.Reason_OUT_OF_ORDER)
			return
		}
		c.laneOf(o).numbered.Set(o.Start, o)
	}
	if o.Confirmed { // or else its receipt is still in the queue
		c.issueReceipt(o)
	}
}

// takeNew loads or refuses a command that is not on board. Where it can't tell yet, it gives no
// answer, and the owner sends the command again.
func (c *Computer) takeNew(s *msg.Segment, command *msg.Command, target *imaging.Aim, former *lane, incomplete bool) {
	o := &order{
		Nation: int(s.Nation), Mandate: command.Mandate, Serial: command.Order, LaneNumber: command.LaneNumber,
		Start: command.Start, AheadS: command.AheadS, DurationS: command.DurationS,
		Budget: charter.Budget{EnergyJ: command.EnergyJ, StorageMB: command.StorageMb},
		epochs: command.Epochs, credit: charter.Budget{EnergyJ: command.CreditJ, StorageMB: command.CreditMb}, target: target,
		AdoptedBy: c.adopter(s, command), formerLane: former,
	}
	var reason msg.Reason
	switch {
	case !c.wellFormed(o):
		reason, o.epochs = msg.Reason_MALFORMED, nil
	case c.mayHaveRun(o, c.owners[s.Nation].lane(s.Mandate)):
		if o.Start > c.watch.clockS {
			return // the owner's next segment, or other owners', may know better
		}
		reason, o.onOwnersWord = msg.Reason_NO_RECORD, !c.mayHaveRun(o, new(lane))
	case command.Cancel:
		if o.epochs = nil; c.mayLog(s, o) {
			c.keep(o)
			c.end(o, Cancelled, msg.State_CANCELLED, msg.Reason_NO_REASON)
		}
		return
	case c.now < o.Start && o.Start <= s.Written:
		return // its owner thinks it past, and has sent it without its deeds and target
	case c.watch.clockS < o.Start && o.Start <= c.now && c.mayGoBack():
		return // other owners may yet bear out the clock
	default:
		reason = c.checkArrival(o)
	}
	if incomplete && (reason == msg.Reason_NOT_HOLDER || reason == msg.Reason_OVER_BUDGET) {
		return // not yet, which is not no
	}
	if reason != msg.Reason_NO_REASON {
		o.epochs = o.epochs[:min(len(o.epochs), epochsPerLine)] // they may be anything at all
	}
	if !c.mayLog(s, o) {
		return
	}
	c.keep(o)
	if reason != msg.Reason_NO_REASON {
		c.end(o, Refused, msg.State_EXPIRED, reason)
		return
	}
	for i, stretch := range o.epochs { // without any padding that the owner gave them
		o.epochs[i] = &msg.Stretch{LengthS: stretch.LengthS, Epoch: stretch.Epoch}
	}
	o.State, o.At, o.Boot = msg.State_ON_BOARD, c.now, c.boot
	c.claim(o)
	c.waiting.Set(o.Start, o)
	c.logOrder(Loaded, o)
	c.issueReceipt(o)
}

func (c *Computer) wellFormed(o *order) bool {
	return o.Start > c.model().SlewS && o.DurationS > 0 && o.DurationS <= c.config.Charter.HorizonS &&
		escrow.Covers(o.Budget, charter.Budget{}) && int64(len(o.epochs)) <= c.model().SlewS+o.DurationS
}

// mayHaveRun reports whether this command could have run, with its outcome since lost or
// forgotten. The owner says how far earlier boots can have reached, because any boot's clock
// may have been wrong. This boot's own start counts too, in case the owner's clock is the wrong
// one.
func (c *Computer) mayHaveRun(o *order, sender *lane) bool {
	return o.Start <= c.laneOf(o).forgottenTo || o.Start <= max(c.bootedAt, sender.earlierBootsTo)
}

func (c *Computer) checkArrival(o *order) msg.Reason {
	if l := c.laneOf(o); c.live(o.Nation, o.authority()) && (o.Start <= max(c.now, l.ranTo, c.currentLane(o.Nation).ranTo) || o.Serial < l.strandedSerial) {
		return msg.Reason_MISSED
	}
	if reason := c.checkAuthority(o); reason != msg.Reason_NO_REASON {
		return reason
	}
	switch {
	case c.overlaps(o, 0):
		return msg.Reason_OVERLAP
	case !c.inLaneOrder(o):
		return msg.Reason_OUT_OF_ORDER
	case !c.backed(o) || !c.affords(o, c.used(o.Nation, o.hour()).claimed):
		return msg.Reason_OVER_BUDGET
	}
	return c.checkInstrument(o)
}

// checkAuthority checks the command's mandate, and the holder and epoch of each of its seconds, with its slew's.
func (c *Computer) checkAuthority(o *order) msg.Reason {
	if !c.live(o.Nation, o.authority()) && !c.adopted(o.Nation, o.authority()) {
		return c.mandates.WhyEnded(o.Nation, c.config.Satellite, o.authority())
	}
	switch err := c.book.Check(c.config.Satellite, o.Nation, o.Start-c.model().SlewS, c.model().SlewS+o.DurationS, o.epochs); {
	case err == nil:
		return msg.Reason_NO_REASON
	case errors.Is(err, escrow.ErrStaleEpoch):
		return msg.Reason_STALE_EPOCH
	case errors.Is(err, escrow.ErrNotHolder):
		return msg.Reason_NOT_HOLDER
	}
	return msg.Reason_MALFORMED
}

// affords reports whether what the owner has kept covers o on top of what is used.
func (c *Computer) affords(o *order, used charter.Budget) bool {
	kept := c.book.Kept(escrow.Slot{Satellite: c.config.Satellite, Hour: o.hour()}, o.Nation, c.given[giver{o.Nation, o.authority(), o.hour()}])
	return escrow.Covers(escrow.Excess(kept, used), o.Budget)
}

// backed reports whether the credit that o was granted on is good. If it isn't, o must not take the quota
// of orders that were granted before it, which may come up later.
func (c *Computer) backed(o *order) bool {
	needed := o.credit
	if o.Budget.EnergyJ == 0 {
		needed.EnergyJ = 0
	}
	if o.Budget.StorageMB == 0 {
		needed.StorageMB = 0
	}
	if needed == (charter.Budget{}) {
		return true
	}
	slot := escrow.Slot{Satellite: c.config.Satellite, Hour: o.hour()}
	return escrow.Covers(c.book.Credit(slot, o.Nation, c.given[giver{o.Nation, o.authority(), o.hour()}]), needed)
}

// overlaps reports whether an order would leave less than a gap to one of its neighbours.
func (c *Computer) overlaps(o *order, gapS int64) bool {
	before, after := neighbours(&c.timeline, o.Start)
	return before != nil && before.Start+before.DurationS+gapS > o.Start || after != nil && after.Start < o.Start+o.DurationS+gapS
}

// inLaneOrder reports whether windows would still rise with lane numbers. A
// held order has no number yet.
func (c *Computer) inLaneOrder(o *order) bool {
	before, after := neighbours(&c.laneOf(o).numbered, o.Start)
	return o.LaneNumber == 0 ||
		(before == nil || before.LaneNumber < o.LaneNumber) && (after == nil || o.LaneNumber < after.LaneNumber)
}

// neighbours returns the last order that starts before start, and the first that doesn't.
func neighbours(orders *btree.Map[int64, *order], start int64) (before, after *order) {
	orders.Descend(start-1, func(_ int64, o *order) bool { before = o; return false })
	orders.Ascend(start, func(_ int64, o *order) bool { after = o; return false })
	return before, after
}

// keep remembers a new order by its serial, and saves the highest serial that its owner has
// used.
func (c *Computer) keep(o *order) {
	c.laneOf(o).orders[o.Serial] = o
	highest := &c.owners[o.Nation].highest
	if c.live(o.Nation, o.Mandate) && (o.Mandate > highest.Mandate || o.Serial > highest.Serial) {
		*highest = highestOrder{Nation: o.Nation, Mandate: o.Mandate, Serial: o.Serial}
		c.saveJSON(highest.key(), highest)
	}
}

// claim sets aside an order's window and amounts.
func (c *Computer) claim(o *order) {
	c.timeline.Set(o.Start, o)
	if o.LaneNumber != 0 && !o.Stranded {
		c.laneOf(o).numbered.Set(o.Start, o)
	}
	key := account{o.Nation, o.hour()}
	if c.usage[key] == nil {
		c.usage[key] = new(usage)
	}
	c.usage[key].claimed = escrow.Plus(c.usage[key].claimed, o.Budget)
}

// release undoes the claim of a waiting order.
func (c *Computer) release(o *order) {
	c.waiting.Delete(o.Start)
	c.timeline.Delete(o.Start)
	c.laneOf(o).numbered.Delete(o.Start)
	u := c.usage[account{o.Nation, o.hour()}]
	u.claimed = escrow.Minus(u.claimed, o.Budget)
}

func (c *Computer) expire(o *order, reason msg.Reason) {
	c.release(o)
	c.end(o, Expired, msg.State_EXPIRED, reason)
}

// end gives an order its one outcome.
func (c *Computer) end(o *order, event Event, state msg.State, reason msg.Reason) {
	o.State, o.Reason, o.At, o.Boot = state, reason, c.now, c.boot
	c.logOrder(event, o)
	o.epochs, o.target = nil, nil
	c.issueReceipt(o)
	c.saveJSON(o.key(), o)
}

func (c *Computer) logOrder(event Event, o *order) {
	logged := &LoggedCommand{
		Order: o.Serial, LaneNumber: o.LaneNumber, Start: o.Start, DurationS: o.DurationS,
		EnergyJ: o.Budget.EnergyJ, StorageMB: o.Budget.StorageMB, AdoptedBy: o.AdoptedBy,
	}
	start := o.Start - c.model().SlewS
	for _, stretch := range o.epochs {
		logged.Epochs = append(logged.Epochs, LoggedSeconds{Start: start, LengthS: stretch.LengthS, Epoch: stretch.Epoch})
		start += stretch.LengthS
	}
	if event == Executed && o.target != nil {
		logged.Target = &[2]float64{o.target.LonDeg, o.target.LatDeg}
	}
	c.log(Entry{Event: event, Nation: o.Nation, Mandate: o.Mandate, Command: logged, Reason: o.Reason.Word()})
}
