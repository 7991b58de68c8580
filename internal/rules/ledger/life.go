package ledger

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A ledger that is restored from a backup, or made from nothing, lacks its lost tail: an unknown number of later
// grants and deeds. So it is made together with a new charter key. It is dormant until an amendment has granted the
// nation a new life under that very key, and the nations have voted it the mandate. Every other ledger of the nation
// that hears of that amendment becomes dormant for good, so two can never be awake at once.
//
// escrow/life.go says what the new life may use, and former.go how the backup's orders end.

const supersededReason = "its partners have granted it a new life on other disks, so this ledger is over: shut these replicas down"

// Restore makes a store that has a backup, or nothing, await a new life under a key. Its tokens are
// void, since any may have been revoked in the lost tail.
func Restore(s store.Store, key ed25519.PublicKey) {
	s.DeleteRange([]byte{tokenPrefix}, []byte{tokenPrefix + 1})
	s.Set(restoredKey, key)
}

func (l *Ledger) loadRestored(r store.Reader) {
	if key, ok := r.Get(restoredKey); ok {
		if l.totals.Awaits == nil { // not if it was restored before: a dormant ledger's time runs on, though its orders don't
			l.totals.BackupAt = l.Now()
		}
		l.restored, l.totals.Awaits, l.totals.OverruledUntil = true, key, 0
		l.totals.Halted = "its ledger was restored, and waits for its partners to grant it a new life"
	}
}

// Dormant reports whether the ledger awaits a new life, or has been superseded by one. It is then
// Halted too, and must leave the stations to the ledger that is alive.
func (l *Ledger) Dormant() bool { return l.totals.Awaits != nil || l.superseded() }

func (l *Ledger) superseded() bool {
	return l.totals.Awaits == nil && l.totals.Life < l.charter.Nations[l.self].Life
}

// abstains reports whether the ledger stays out of a decision that needs so many nations. A ledger that awaits a new
// life has forgotten its ballots and its deeds, so it takes part only if every nation must.
func (l *Ledger) abstains(needed int) bool {
	return l.superseded() || l.Dormant() && needed < len(l.amended.Nations)
}

// abstainsFrom is abstains for a motion. A dormant ledger votes only for the motion that wakes it. In any other, its
// incomplete inventory would count towards voiding honest deeds. Besides, it publishes nothing until it wakes.
func (l *Ledger) abstainsFrom(motion *msg.Motion) bool {
	return l.abstains(l.amended.Majority()) || l.Dormant() && (int(motion.Nation) != l.self || !l.awaitsPresentLife())
}

// awaitsPresentLife reports whether the last ruling for a new life was for this ledger, which has yet to begin it.
func (l *Ledger) awaitsPresentLife() bool {
	n := &l.charter.Nations[l.self]
	return l.totals.Awaits != nil && n.KeyOf(n.Life).Equal(ed25519.PublicKey(l.totals.Awaits))
}

// checkLife wakes the ledger or supersedes it, if the rulings now say so.
func (l *Ledger) checkLife() {
	switch {
	case l.superseded() && l.totals.Halted != supersededReason:
		l.supersede()
	case l.awaitsPresentLife() && l.mandates.LifeGrant(l.self) != nil:
		l.beginLife()
	}
}

// beginLife wakes the ledger. It raises every counter that others have seen above any value that the lost tail can
// have used.
func (l *Ledger) beginLife() {
	t, n := l.totals, &l.charter.Nations[l.self]
	t.Life, t.Awaits, t.Halted, t.LifeBegan = n.Life, nil, "", l.Now()
	first := n.FirstNumber()
	t.SkippedSerials += first - t.Orders
	t.Orders, t.LastDeed[l.self], t.NoticeChanges = first, first, first
	t.Batches, t.ChangesSweptThrough, l.outcome.Version = first, first-1, first
	l.store.DeleteRange(key(changesPrefix), key(changesPrefix+1))
	for i := range l.lanes { // a report that came before the ruling was dated by an earlier life's grant
		l.lanes[i].MandateHeld, l.lanes[i].FencedAt = 0, 0
		l.saveLane(&l.lanes[i])
	}
	l.touchAll()
	l.outcome.Published = true
	l.note("", "life", "began a new life. %s", l.Life().Unknown())
}

// supersede halts the ledger for good, and ends the orders that are sure not to run. Any other sealed order may yet
// run, and is written off when it is overdue.
func (l *Ledger) supersede() {
	l.totals.Halted, l.totals.OverruledUntil = supersededReason, 0
	for _, queued := range l.queue.Values() {
		l.expire(l.order(queued.Serial), msg.Reason_REVOKED)
	}
	for i := range l.lanes {
		ln := &l.lanes[i]
		for _, b := range slices.Backward(slices.Collect(ln.from(0))) {
			if b.unsealed() {
				l.expire(l.order(b.serial), msg.Reason_REVOKED)
			} else if b.Start > l.latest()+msg.MinLeewayS+l.totals.LeewayS && b.mandate < ln.MandateHeld && !b.state.Ended() {
				l.takeState(ln, l.order(b.serial), &msg.Receipt{State: msg.State_EXPIRED, Reason: msg.Reason_REVOKED}, nil)
			}
		}
	}
	l.touchAll()
	l.note("", "life", "%s", supersededReason)
}

// Frozen reports whether the nation may use only what its present life was given of a slot, and give none of it away.
// A slot thaws when the votes show that the former life gave none of it away, and its satellite has fenced that life
// early enough.
func (l *Ledger) Frozen(slot escrow.Slot) bool {
	if l.charter.Satellites[slot.Satellite].Electorate >= l.charter.Nations[l.self].LifeElectorate {
		return false
	}
	ln := &l.lanes[slot.Satellite]
	return !l.fences(ln.MandateHeld) || slot.Hour < ln.FencedAt/escrow.HourS+escrow.FenceHours || l.mandates.Frozen(l.self, slot)
}

// fences reports whether a satellite that knows of one of the nation's mandates runs nothing of a former life.
func (l *Ledger) fences(mandate uint32) bool {
	grant := l.mandates.LifeGrant(l.self)
	return grant != nil && mandate >= grant.Motion.Mandate
}

// noteMandate records the newest mandate that a satellite says it knows. Any boot's report will do, since a later
// boot runs nothing until it has learnt the same again.
func (l *Ledger) noteMandate(ln *lane, mandate uint32) {
	if !l.timed || mandate <= ln.MandateHeld && ln.FencedAt <= l.latest() {
		return
	}
	if !l.fences(ln.MandateHeld) || ln.FencedAt > l.latest() { // the time may have been set back
		ln.FencedAt = l.latest()
	}
	ln.MandateHeld = max(ln.MandateHeld, mandate)
	for hour := range ln.uses {
		ln.forgetFree(hour)
	}
	l.saveLane(ln)
	l.markFreed(ln.satellite)
}

// A Life is the state of a nation's recovery from a lost ledger.
type Life struct {
	Awaits     ed25519.PublicKey // while it waits for its partners' vote
	Superseded bool              // another ledger has taken this one's place
	BackupAt   int64             // 0 if it was made from nothing
	Began      int64
	// Its first mandate, and the serial from which orders are its own.
	Mandate     uint32
	FirstSerial uint64
	// FrozenUntil is the end of the last hour for which the former life may have given quota.
	FrozenUntil int64
	Unfenced    int // satellites that have yet to report the new mandate
	OpenOrders  int // of the backup
}

// Life returns nil for the ledger of a nation that has never lost one.
func (l *Ledger) Life() *Life {
	if l.totals.Life == 0 && !l.Dormant() {
		return nil
	}
	life := &Life{Awaits: l.totals.Awaits, Superseded: l.superseded(), BackupAt: l.totals.BackupAt}
	for i := range l.lanes {
		life.OpenOrders += l.lanes[i].former.Len()
	}
	if grant := l.mandates.LifeGrant(l.self); grant != nil && !l.Dormant() {
		life.Began, life.FrozenUntil = l.totals.LifeBegan, (grant.LastHour+1)*escrow.HourS
		life.Mandate, life.FirstSerial = grant.Motion.Mandate, uint64(l.totals.Life)*charter.NumbersPerKey+1
		for i := range l.lanes {
			if !l.charter.Satellites[i].Retired && l.lanes[i].MandateHeld < grant.Motion.Mandate {
				life.Unfenced++
			}
		}
	}
	return life
}

// Unknown tells an operator what was lost for good.
func (life *Life) Unknown() string {
	if life.Superseded {
		return "A sealed order whose satellite had not reported the new life may have run. It ends as no_record."
	}
	since := "This ledger was made from nothing. It has no order, campaign, token or policy from before."
	if life.BackupAt != 0 {
		since = fmt.Sprintf("This ledger lacks all that happened after %s: orders, cancellations, policy and the audit trail. Its campaigns are cancelled and its tokens void.", formatTime(life.BackupAt))
	}
	return since + " A lost order may have run, or may run until its satellite hears of the new life. Its id is not known here, so to send it again may do the work twice."
}

// takeUpRestore is the first thing that a restored ledger does, before its time moves on.
func (l *Ledger) takeUpRestore() {
	l.restored = false
	l.store.Delete(restoredKey)
	l.setOrdersAside()
	for _, c := range l.campaigns.Values() { // the lost tail may have ordered any of their scenes
		l.cancelCampaign(l.archive().campaign(c.Serial).Request.Id, "")
	}
	for k, deedKey := range scan(l.store, unsignedPrefix) { // if one was signed after all, it may come as another's ground
		l.store.Delete(deedKey)
		l.store.Delete(k)
	}
	l.reloadCharter()
}
