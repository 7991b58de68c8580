package ledger

// A halted ledger goes on only as a new life, which assumes that it has lost entries and that another ledger may still run.
// It draws a number, and the partners grant the nation a mandate with a fresh key and that number. That ruling wakes this
// ledger, halts any other that hears of it, and fences the former lives' commands on board. What the lost entries can have done
// is then ruled out piece by piece:
//
//   - They may have sealed any open order. So each waits for its satellite's word.
//   - They may have granted any quota. So a satellite's hours are used only well after it has reported the ruling.
//   - They may have given any quota away. So an hour is used only once the witnesses have cleared it (testimony.go).
//   - They may have countersigned any partner's deed. So the nation is no witness for the hours that they could reach.
//   - They may have saved an order under any id or serial. So no id is denied, and serials start afresh.
//   - They may have decided any order that waits. So none is decided, unless its desk sends it again.
//
// Once it is voted, the life first seals a majority of the nation's stations, so that an old site can confirm no more, and
// reads them to the end. So it begins with all that was ever confirmed.
//
// spec/life.pml and spec/quorum.pml are the models.

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"math"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/witness"
	"accord.example/boreal/internal/world/msg"
)

const (
	serialsPerMandate = 1_000_000_000
	// unfenced stands for a satellite's first safe hour until it has heard of the life.
	unfenced = maxTime / escrow.HourS
)

// ErrNotHalted means that the nation needs no new life.
var ErrNotHalted = errors.New("this nation has neither halted nor been revoked on every satellite")

func loadLife(r store.Reader) *LifeState {
	value, _ := r.Get(key(lifePrefix))
	return decode(value, new(LifeState))
}

func (life *LifeState) save(s store.Store) { s.Set(key(lifePrefix), msg.Encode(life)) }

// setBack follows a setting back of the time, which would otherwise keep the life waiting for the wrong dates.
func (life *LifeState) setBack(s store.Store, to int64) {
	life.Began = min(life.Began, to)
	for satellite, hour := range life.FencedFromHour {
		if hour != unfenced {
			life.FencedFromHour[satellite] = min(hour, firstFencedHour(to))
		}
	}
	life.save(s)
}

// firstFencedHour is the first that no order can reach which had started by some time. One may last an hour.
func firstFencedHour(by int64) int64 { return by/escrow.HourS + 2 }

// Life says which life the ledger is. The caller must neither change nor keep it.
func (l *Ledger) Life() *LifeState { return l.life }

// AwaitsCopy reports whether the ledger has halted, and has yet to read the keepers within reach, and a quorum of its stations.
// Until then it may lack a cancellation or a revocation that was confirmed. An administrator may accept that.
func (l *Ledger) AwaitsCopy() bool {
	return l.halted() && (!l.life.CopyRead || l.life.LacksQuorum && (l.life.Asked == 0 || l.life.Sealed != l.life.Asked))
}

// AwaitsCopy is the ledger's, as of this archive.
func (a Archive) AwaitsCopy() bool {
	value, _ := a.Reader.Get(totalsKey)
	return (&Ledger{totals: decode(value, new(Totals)), life: loadLife(a.Reader)}).AwaitsCopy()
}

// Unfenced counts the satellites that have not yet reported this life.
func (life *LifeState) Unfenced() (satellites int) {
	for _, hour := range life.FencedFromHour {
		if hour == unfenced {
			satellites++
		}
	}
	return satellites
}

// shares reports whether a former life's order may run in some hour of a satellite.
func (life *LifeState) shares(satellite int, hour int64) bool {
	return satellite < len(life.FencedFromHour) && hour < life.FencedFromHour[satellite]
}

// fences reports whether a satellite had heard of this life before a former life's order could start there.
func (life *LifeState) fences(o *Order) bool {
	return life.inherited(o) && !life.shares(int(o.Satellite), (o.Window().End-1)/escrow.HourS)
}

// unaware reports whether a satellite has yet to report this life.
func (life *LifeState) unaware(satellite int) bool { return life.shares(satellite, unfenced-1) }

// inherited reports whether a former life granted an order.
func (life *LifeState) inherited(o *Order) bool { return o.Mandate < life.Mandate }

// cannotDateBoots reports whether the ledger can't tell which earlier boots may have reached a former life's order.
// That takes a time which most nations have borne out, since sentTo makes no allowance for such orders.
func (l *Ledger) cannotDateBoots(o *Order) bool {
	return l.life.inherited(o) && l.totals.AloneSinceGap
}

// WitnessFromHour is the first hour for which no former life can have countersigned a deed.
func (life *LifeState) WitnessFromHour(horizonS int64) int64 {
	if life.Mandate == 0 {
		return 0
	}
	return (life.Began+horizonS)/escrow.HourS + witness.SlackHours + 1
}

// MayLackOrders reports whether the ledger may have lost an order that it would still be keeping.
func (l *Ledger) MayLackOrders() bool {
	return l.life.Mandate != 0 && l.Settled() < l.life.Began+l.charter.HorizonS+l.totals.Policy.RetentionS
}

// DoubtfulSerials is the highest serial of a retryable refusal whose next attempt may have been granted in entries that are lost.
func (l *Ledger) DoubtfulSerials() uint64 {
	if l.halted() {
		return math.MaxUint64
	}
	return l.life.formerSerials()
}

// WantsCopyAt reports whether a keeper may hold records that the ledger lacks. An old site can send more until the
// keeper has a piece of the new life's, and a keeper can be away when that begins.
func (l *Ledger) WantsCopyAt(keeper int32) bool {
	return l.halted() || l.MayLackOrders() && !slices.Contains(l.life.Drained, keeper)
}

// formerSerials is the highest serial that a former life can have used.
func (life *LifeState) formerSerials() uint64 {
	return uint64(max(life.Mandate, 1)-1) * serialsPerMandate
}

// endIfFenced ends an open order of a former life that is read only now, if its satellite had heard of this life
// before the order could start. This life may have granted those seconds again.
func (l *Ledger) endIfFenced(o *Order) {
	if o.Start != 0 && (!o.State.Ended() || o.GivenUp) && l.life.fences(o) {
		o.endUnsaved(msg.Reason_SUPERSEDED, l.Now())
	}
}

// inherit leaves a former life's open order to its satellite's word.
func (l *Ledger) inherit(o *Order) {
	switch o.State {
	case msg.State_QUEUED:
		l.giveUp(o) // it may have been granted, on any satellite
	case msg.State_HELD, msg.State_ACCEPTED, msg.State_ON_BOARD:
		l.move(o, msg.State_SEALED, &Event{Kind: Event_INHERITED})
	}
}

func (l *Ledger) recover(r *Recover, by string) error {
	_, drained := r.GetStep().(*Recover_Drained)
	readsOn := l.life.Mandate != 0 && (drained || r.GetRecords() != nil)
	switch {
	case r.GetSite() != 0:
		return beginSite(l, r.GetSite())
	case !l.halted() && !readsOn && !(r.GetAsk() != 0 && l.revokedEverywhere()):
		return ErrNotHalted
	case !l.timed:
		return errUntimed
	}
	if !l.halted() && !readsOn {
		// After a theft only a new life makes the old key's heads harmless, since it assumes whatever they could prove.
		l.halt("it was revoked, and has asked for a new life")
	}
	setLastSettingsAside(l)
	switch step := r.GetStep().(type) {
	case *Recover_Records:
		l.takeRecords(step.Records)
	case *Recover_ReadFrom:
		l.life.LacksQuorum = r.LacksQuorum && (l.life.LacksQuorum || !l.life.CopyRead) // an earlier leader may have read one
		l.life.CopyRead, l.life.ReadFrom = true, step.ReadFrom
	case *Recover_Drained:
		if !slices.Contains(l.life.Drained, step.Drained) {
			l.life.Drained = append(l.life.Drained, step.Drained)
		}
	case *Recover_Ask:
		if l.life.Asked == 0 {
			l.life.Asked = step.Ask
			l.note(by, "life", "asked for the new life %016x", step.Ask)
		}
		if r.AcceptLoss && l.life.Sealed != l.life.Asked {
			l.life.Sealed, l.life.ReadWhole = l.life.Asked, false
			l.note(by, "life", "let the new life %016x begin without a majority of the stations", l.life.Asked)
		}
	case *Recover_Sealed:
		if step.Sealed == l.life.Asked {
			l.life.Sealed, l.life.ReadWhole, l.life.KeptOwn = step.Sealed, r.Whole, r.KeptOwn
		}
	}
	l.life.save(l.store)
	return nil
}

func (l *Ledger) revokedEverywhere() bool {
	for satellite := range l.lanes {
		if _, live := l.mandates.Current(l.self, satellite); live {
			return false
		}
	}
	return true
}

// checkLifeMotion refuses a new life under an old key, which could not disown the former life's logs.
func (l *Ledger) checkLifeMotion(motion *msg.Motion) error {
	used := func(r *escrow.Ruling) bool {
		return bytes.Equal(r.Motion.Key, motion.Key) && r.ID != escrow.MotionID(motion)
	}
	if motion.Life != 0 && (bytes.Equal(motion.Key, l.charter.Nations[motion.Nation].Key) || slices.ContainsFunc(l.mandates.Concerning(int(motion.Nation)), used)) {
		return invalid("key", "a new life needs a key that the nation has never had")
	}
	return nil
}

// votesForOwnLife reports whether a vote is for the life that this ledger asked for. Among two nations, that needs its vote.
func (l *Ledger) votesForOwnLife(signed *msg.Signed) bool {
	vote, err := l.mandates.OpenVote(signed)
	return err == nil && int(vote.Motion.Nation) == l.self && vote.Motion.Life != 0 && vote.Motion.Life == l.life.Asked
}

// OfFormerLife reports whether a head of a nation's log lacks every key that the nation has had since its latest life began.
func (l *Ledger) OfFormerLife(nation int, signed *msg.Signed) bool {
	life, head := l.newestLifeOf(nation), new(msg.Head)
	if life == nil || msg.Decode(signed.GetBody(), head) != nil {
		return false
	}
	return !slices.ContainsFunc(l.mandates.Concerning(nation), func(r *escrow.Ruling) bool {
		return r.Motion.Mandate >= life.Motion.Mandate && msg.Endorsed(head.Endorsements, []ed25519.PublicKey{r.Motion.Key})
	})
}

func (l *Ledger) newestLife() *escrow.Ruling { return l.newestLifeOf(l.self) }

// newestLifeOf returns the ruling that began a nation's latest life, or nil.
func (l *Ledger) newestLifeOf(nation int) (newest *escrow.Ruling) {
	for _, r := range l.mandates.Concerning(nation) {
		if r.Motion.Life != 0 && (newest == nil || r.Motion.Mandate > newest.Motion.Mandate) {
			newest = r
		}
	}
	return newest
}

// yieldToLife follows a ruling. A ledger that a later life has replaced is as silent as a restored one.
func (l *Ledger) yieldToLife(ruling *escrow.Ruling) {
	if m := ruling.Motion; ruling == l.newestLife() && m.Mandate > l.life.Mandate && m.Life != l.life.Asked {
		l.halt("the partners have voted the nation a new life, and this ledger is not that one")
		l.totals.Restored = true
		if slices.ContainsFunc(l.mandates.Concerning(l.self), func(r *escrow.Ruling) bool { return r.Motion.Life == l.life.Asked }) {
			l.life.Asked = 0 // its own was overtaken
			l.life.save(l.store)
		}
	}
}

// VotedLife returns the mandate of the life that this ledger has been voted and has yet to begin, or 0.
func (l *Ledger) VotedLife() uint32 {
	if l.life.Asked == 0 {
		return 0
	}
	if ruling := l.newestLife(); ruling != nil && ruling.Motion.Life == l.life.Asked {
		return ruling.Motion.Mandate
	}
	return 0
}

// SealingLife returns the mandate that the keepers must be sealed with, or 0. If that life has yet to begin, it also returns its number.
func (l *Ledger) SealingLife() (mandate uint32, asked uint64) {
	if l.halted() {
		return l.VotedLife(), l.life.Asked
	}
	return l.life.Mandate, 0
}

// tendLife begins the life that the partners have voted, and notes the satellites that have heard of it.
func (l *Ledger) tendLife() {
	life := l.life
	if life.Asked == 0 && life.Unfenced() == 0 || !l.timed {
		return
	}
	ruling := l.newestLife()
	if mandate := l.VotedLife(); mandate != 0 && life.CopyRead && life.Sealed == life.Asked {
		l.beginLife(mandate)
	}
	if l.halted() {
		return
	}
	before := life.Unfenced()
	for satellite, hour := range life.FencedFromHour {
		if hour == unfenced && (hasRuling(l.lanes[satellite].CertificatesHeld, ruling.ID[:]) || l.charter.Satellites[satellite].Gone(l.Settled())) {
			life.FencedFromHour[satellite] = firstFencedHour(l.latest())
			l.stir(satellite)
		}
	}
	if life.Unfenced() < before {
		life.save(l.store)
	}
}

func (l *Ledger) beginLife(mandate uint32) {
	life, t := l.life, l.totals
	l.settleUnproven()
	l.settleUnconfirmed()
	if !life.ReadWhole {
		life.LossBefore = mandate
	}
	l.copier.keepers.BeginLife(l.store, mandate, life.ReadWhole)
	*life = LifeState{Displaced: life.Displaced, Ended: life.Ended, Writes: life.Writes, LossBefore: life.LossBefore, Spared: life.Spared}
	life.Campaigns = new(Recopy) // a backup may have brought some that the keepers lack
	life.Mandate, life.Began, life.FencedFromHour = mandate, l.latest(), slices.Repeat([]int64{unfenced}, len(l.lanes))
	life.save(l.store)
	l.releaseAll()
	for _, serial := range l.queue.Keys() {
		l.inherit(l.order(serial))
	}
	t.Halted, t.Restored, t.SaysClosed, t.BeforeSetting = "", false, true, nil
	t.Orders = max(t.Orders, life.formerSerials())
	for i := range l.lanes {
		ln := &l.lanes[i]
		l.suspectFormerLife(ln)
		unsent := func(b booking) bool { return b.unsealed() || b.state == msg.State_ON_BOARD }
		for _, serial := range ln.serials(escrow.Run{End: maxTime}, math.MaxInt, unsent) {
			l.inherit(l.order(serial))
		}
		l.review(ln)
	}
	l.campaigns.BeginLife(l.store, mandate, l.Now())
	l.clearTheWay("")
	l.testifyAgain()
	t.BootstrapLife = min(t.BootstrapLife, mandate)
	l.recopySettings() // a backup may have brought what the keepers lack
	l.planRecopyOfOpen()
	l.copier.changes() // so that a keeper's head shows a disk from before the life to be old
	l.note("", "life", "a new life began, under mandate %d", mandate)
}

// suspectFormerLife leaves a lane's hours unused until the witnesses have cleared them.
func (l *Ledger) suspectFormerLife(ln *lane) {
	ln.ReinstatedAs, ln.SuspectToHour = max(ln.ReinstatedAs, l.life.Mandate), maxTime/escrow.HourS
	l.saveLane(ln)
}
