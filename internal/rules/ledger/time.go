package ledger

// Package missiontime has the rules by which the ledger's time moves. This file applies them to the Totals, where that time is
// stored, and corrects the orders, timetables and votes when an administrator sets it back.
//
// A satellite whose clock was ahead too may have run a sealed order early, on the ledger's word. No later boot is
// given such an order; see untraceable.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"accord.example/boreal/internal/rules/campaign"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/rules/ledger/missiontime"
	"accord.example/boreal/internal/world/msg"
)

// ErrCannotSetTime means that the time can't be set as an administrator asks.
var ErrCannotSetTime = errors.New("the time was not set")

// Now is the mission time of the newest batch.
func (l *Ledger) Now() int64 { return l.totals.Now }

// Era counts how often an administrator has set the time.
func (l *Ledger) Era() uint64 { return l.totals.Era }

// Settled is the time by which records are forgotten: Now, less the leaps that may yet be undone.
func (l *Ledger) Settled() int64 { return l.totals.clock().Settled() }

// clock returns a copy of the ledger's time. setClock stores a changed one.
func (t *Totals) clock() missiontime.Clock {
	return missiontime.Clock{
		Now: t.Now, Era: t.Era, LostEras: t.LostEras, LeaptS: t.LeaptS, LeaptAt: t.LeaptAt,
		CountedFrom: t.CountedFrom, Gap: t.Gap, AloneSinceGap: t.AloneSinceGap,
	}
}

func (t *Totals) setClock(c missiontime.Clock) {
	t.Now, t.Era, t.LostEras, t.LeaptS, t.LeaptAt = c.Now, c.Era, c.LostEras, c.LeaptS, c.LeaptAt
	t.CountedFrom, t.Gap, t.AloneSinceGap = c.CountedFrom, c.Gap, c.AloneSinceGap
}

// advance moves the ledger's time forward, if the reading is later.
func (l *Ledger) advance(r missiontime.Reading) {
	clock, was := l.totals.clock(), l.hour()
	gap := clock.Count(r, l.charter.Start.Unix(), l.totals.Orders > 0)
	if l.totals.setClock(clock); gap {
		l.noteGap()
	}
	l.totals.Now = max(l.totals.Now, r.Now)
	if l.hour() > was {
		l.turnHour(was)
	}
}

func (l *Ledger) setTime(s *SetTime, by string) error {
	was := l.Now()
	switch err := checkName("reason", s.Why); {
	case err != nil:
		return err
	case s.Era != l.Era():
		return nil // a repeat, or another administrator has done it
	case s.To/escrow.HourS <= l.totals.KeptFromHour:
		return fmt.Errorf("%w: the ledger has forgotten its deeds and orders up to %s", ErrCannotSetTime, stamp(l.totals.KeptFromHour*escrow.HourS))
	}
	l.noteSetting()
	clock := l.totals.clock()
	back := clock.Set(s.To)
	if l.totals.setClock(clock); back {
		l.setBack(s.To, by)
	}
	l.advance(missiontime.Reading{Now: s.To, CountedFrom: s.To})
	l.touchAll()
	l.timed, l.outcome.Now = false, l.Now() // the rest of the batch was dated in the old era
	l.note(by, "time", "set from %s to %s: %s", stamp(was), stamp(s.To), s.Why)
	return nil
}

// noteSetting remembers how things stood before a setting of the time, which may never be confirmed.
func (l *Ledger) noteSetting() {
	before := cmp.Or(l.beforeUnkeptSetting(), &BeforeSetting{Era: l.Era()})
	end, _ := ChangeLog(l.self).End(l.store)
	for i := range l.lanes {
		before.BootsTo = max(before.BootsTo, l.latest()+l.earlyByS(&l.lanes[i]), l.lanes[i].GapTo)
	}
	before.Position, l.totals.BeforeSetting = end+1, before
	l.copier.changes()
}

// beforeUnkeptSetting is nil if most stations are known to have every setting of the time.
func (l *Ledger) beforeUnkeptSetting() *BeforeSetting {
	if before := l.totals.BeforeSetting; before.GetPosition() > max(l.copier.progress.Position, l.copier.progress.Furthest) {
		return before
	}
	return nil
}

// withholdEra keeps an era that was never confirmed out of a halted ledger's segment, since the newer disks would halt at it.
// The satellite then still takes the old era's commands, so it must not be told less about its earlier boots than that era would have said.
// It can set its clock back all the same: that goes by the owners' ceilings, which have no era.
func (l *Ledger) withholdEra(s *msg.Segment) {
	if before := l.beforeUnkeptSetting(); before != nil {
		s.Era, s.SoundClockBootsTo = before.Era, 0
		s.EarlierBootsTo = max(cmp.Or(s.EarlierBootsTo, s.Written+msg.LeastLeewayS), before.BootsTo)
	}
}

// setBack corrects the store for an earlier time, and then loads the ledger from it, as a start does.
func (l *Ledger) setBack(to int64, by string) {
	t := l.totals
	t.SweepAfter = 0
	l.life.setBack(l.store, to)
	l.shelveTimetables()
	flight.ForgetFrom(l.store, uint64(l.hour()+2*ScheduleHours+1))
	l.store.DeleteRange(key(replaceablePrefix, uint64(l.hour()+2*ScheduleHours+1)), key(replaceablePrefix+1))
	// A lost ledger may have been set back sooner, and planned on from before the leap. But the wait for the founding is a leap too.
	t.ScheduledTo = l.firstUnscheduled(l.lastScheduled(max(l.Settled()/escrow.HourS, l.firstScheduled())))
	if !l.replans() {
		t.ScheduledTo = l.firstUnscheduled(l.lastScheduled(l.hour()))
	}
	l.store.DeleteRange(key(enquiryPrefix), key(enquiryPrefix+1))
	l.restoreSpent()
	l.markOrders()

	l.campaigns.SetBack(l.store, to)
	l.copyCampaigns(l.campaigns.ToCopy()...)

	l.saveUsage()
	l.store.Set(totalsKey, msg.Encode(t))
	fresh, err := Load(l.rosters.Founding(), l.self, l.store)
	if err != nil {
		damaged(err)
	}
	fresh.store, fresh.outcome, fresh.claims = l.store, l.outcome, l.claims
	fresh.copier = l.copier
	*l = *fresh
	l.lapseVotes() // those that are now dated ahead, so that they can be cast again
	l.acquitAgain()
	l.republishTimetables()
	for i := range l.lanes {
		ln := &l.lanes[i]
		// Its boot may have been dated by the wrong time, and will soon be dated again.
		if l.earlierBootsTo(ln) > ln.EarlyTo {
			ln.EarlyTo = max(ln.EarlyTo, min(l.earlierBootsTo(ln), ln.lastSetBack()))
		}
		ln.GapTo = 0 // EarlyTo now covers those orders, and no new ones
		l.saveLane(ln)
	}
	l.clearTheWay(by)
}

// clearTheWay cancels the orders that were acknowledged at a time which is now in the future, and would close their
// lanes until then, and those that such a time put beyond the horizon. A halt puts that off until a new life.
func (l *Ledger) clearTheWay(by string) {
	for _, o := range slices.Collect(records[Order](scan(l.store, livePrefix))) {
		if o.State == msg.State_QUEUED || o.State.Ended() {
			continue
		}
		granted := o.History[slices.IndexFunc(o.History, func(e *Event) bool { return e.State != msg.State_QUEUED })]
		acknowledgedLater := slices.ContainsFunc(o.History, func(e *Event) bool {
			return e.At > l.Now() && (e.State == msg.State_ACCEPTED || e.Kind == Event_ACKNOWLEDGED)
		})
		switch {
		case granted.At <= l.Now() || !acknowledgedLater && o.Start <= l.horizon():
		case o.Request.Scene != nil: // so that its scene is ordered again
			l.cancel(o.Request.Id, campaign.Sender)
		default:
			l.cancel(o.Request.Id, by)
		}
	}
}

// restoreSpent makes the orders that ran count against their hours again, if those are not over
// after all.
func (l *Ledger) restoreSpent() {
	var spent []*Order
	for _, o := range l.archive().Search(Search{
		States: []msg.State{msg.State_EXECUTED, msg.State_EXPIRED}, During: &escrow.Run{Start: l.hour() * escrow.HourS, End: maxTime},
	}) {
		if o != nil && l.live(o) {
			spent = append(spent, o)
		}
	}
	for _, o := range spent {
		l.store.Set(key(livePrefix, o.Serial), msg.Encode(o))
	}
}

// markOrders records the new time on each live order that a satellite may have been sent.
func (l *Ledger) markOrders() {
	for _, o := range slices.Collect(records[Order](scan(l.store, livePrefix))) {
		if o.State < msg.State_SEALED {
			continue
		}
		o.SetBackTo = l.Now()
		if o.State.Ended() {
			l.store.Set(key(endedPrefix, o.Serial), msg.Encode(o))
		}
		if l.live(o) {
			l.store.Set(key(livePrefix, o.Serial), msg.Encode(o))
		} else {
			l.store.Delete(key(livePrefix, o.Serial))
			l.claim(o, o.State)
		}
	}
}

// stranded reports whether setting the time back left an order's window beyond the horizon. Once
// such an order has ended it keeps no place in its lane, even if it ran.
func (l *Ledger) stranded(o *Order) bool { return o.stranded(l.charter.HorizonS) }

func (o *Order) stranded(horizonS int64) bool {
	return o.SetBackTo != 0 && o.Start > o.SetBackTo+horizonS
}

// untraceable reports whether an earlier boot may have run an order early, by a time that has since
// been set back. The lane's boot is told to cancel it, and unless it ran there, it ends as no_record.
func (ln *lane) untraceable(start int64, setBack bool) bool { return setBack && start <= ln.EarlyTo }

// lastSetBack returns the start of the last order that was sealed when the time was set back, or 0.
// A boot that was running then may have reached any of those. How far the time was set back doesn't
// bound that, because the boot's clock ran on through any outage in which the ledger's stood still.
func (ln *lane) lastSetBack() int64 {
	for b := range ln.before(ln.sealedTo) {
		if b.setBack {
			return b.Start
		}
	}
	return 0
}
