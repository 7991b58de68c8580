package control

import (
	"errors"
	"slices"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/sovereign"
	"accord.example/boreal/internal/rules/ledger/witness"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/world/msg"
)

// answerWithin, and two of the borrower's round trips, is the longest that an ask is held for witnesses. That is
// less than the borrower waits. The answer then says that the deeds are late, and they follow in the nation's log.
const answerWithin = 700 * time.Millisecond

// A lender answers partners' asks. Any replica does, since a borrower may not reach the leader.
type lender struct {
	calls []*call
	// overdue is the newest deed that an answer could not wait for. While it is pending, its slot lends no more, or
	// a borrower that asks again would be lent the same again.
	overdue uint64
}

// A call is an ask that has yet to be answered.
type call struct {
	Asked
	deadline time.Duration
	wants    []served // nil until it is served
	proposal ID       // of its gifts, while that is under way
	proposed bool
	lastDeed uint64 // that the answer waits for
}

// served is what became of a want.
type served struct {
	*msg.Want
	slot      escrow.Slot
	lendable  bool
	command   int // its place in the proposal, or -1
	spent     bool
	floorRoom []int64
	err       error
}

// errLate stands for a want that can't be judged yet.
var errLate = errors.New("an earlier loan has yet to be countersigned, or a commit has failed")

func (ld *lender) note(s *step, event Event) {
	switch e := event.(type) {
	case Asked:
		ld.calls = append(ld.calls, &call{Asked: e, deadline: s.now + answerWithin + 2*s.Partners[e.Borrower].RoundTrip})
	case HungUp: // an ask that has been served stays, so that witnesses still deliver its deeds
		ld.calls = slices.DeleteFunc(ld.calls, func(c *call) bool { return c.Call == e.Call && c.wants == nil })
	case Committed:
		ld.committed(s, e.ID, e.Results)
	case Failed:
		ld.committed(s, e.ID, nil)
	}
}

func (ld *lender) committed(s *step, id ID, results []ledger.Result) {
	for _, c := range ld.calls {
		if c.proposal != id {
			continue
		}
		for i := range c.wants {
			want := &c.wants[i]
			if _, lendable := s.rules.Lendable(c.Borrower, want.Want); results == nil || lendable && !want.lendable { // it may have been judged on an old view
				want.err = errLate
			} else if want.command >= 0 {
				want.err, want.floorRoom = results[want.command].Err, results[want.command].FloorRoom
			}
		}
		c.awaitDeeds(s)
	}
}

// awaitDeeds has the answer wait for the nation's deeds in its slots, to whomever. If an earlier
// one has taken what the borrower wants, the borrower must learn whom to ask now.
func (c *call) awaitDeeds(s *step) {
	c.proposal = 0
	for _, want := range c.wants {
		if want.lendable {
			c.lastDeed = max(c.lastDeed, s.rules.LastGiven(want.slot))
		}
	}
}

// tick debits all that has been asked for in one commit, and answers. An ask that is not early, as the last release's, waits until its deeds are published.
// It debits only while a quorum of witnesses is Up, since a deed that they never sign is lost to everyone.
func (ld *lender) tick(s *step, b *broker) {
	if len(ld.calls) == 0 {
		return
	}
	var gifts []*ledger.Give
	var waiting []*call
	witnesses := s.Witnesses()
	ld.calls = slices.DeleteFunc(ld.calls, func(c *call) bool {
		if c.wants == nil && witnesses == health.Up {
			before := len(gifts)
			if gifts = ld.serve(s, b, c, gifts); len(gifts) > before {
				waiting = append(waiting, c)
				return false
			}
			c.awaitDeeds(s)
		}
		pending, early := c.wants == nil || s.pending(c.lastDeed), c.wants != nil && c.Ask.GetEarly()
		// A call from a partner that counts as Down shows that a cut is ending, so witnesses may be back in a moment.
		hopeless := witnesses == health.Down && (s.Partners[c.Borrower].State != health.Down || s.due(c.deadline))
		switch {
		case c.proposal != 0 || pending && !early && !hopeless && !s.due(c.deadline):
			return false
		case pending && hopeless:
			s.do(Answer{Call: c.Call, Answer: &msg.Answer{Unwitnessed: true}})
		case c.wants == nil:
			s.do(Answer{Call: c.Call, Answer: &msg.Answer{Spare: slices.Repeat([]*msg.Spare{{Later: true}}, min(len(c.Ask.GetWants()), lending.MaxWants))}})
		default:
			if s.do(c.answer(s, b)); pending && !early {
				ld.overdue = max(ld.overdue, c.lastDeed)
			}
		}
		return true
	})
	if len(gifts) > 0 {
		id := s.propose(giving(gifts...)...)
		for _, c := range waiting {
			c.proposal, c.proposed = id, true
		}
	}
}

// pending reports whether one of the nation's deeds has yet to be published.
func (s *step) pending(number uint64) bool {
	return slices.ContainsFunc(s.Ledger.Pending(), func(d *escrow.Deed) bool { return d.ID.Number == number })
}

// serve adds to gifts what the nation will give for an ask.
func (ld *lender) serve(s *step, b *broker, c *call, gifts []*ledger.Give) []*ledger.Give {
	wants, overdue := c.Ask.GetWants(), map[escrow.Slot]bool{}
	for _, d := range s.Ledger.Pending() {
		overdue[d.Slot()] = overdue[d.Slot()] || d.ID.Number <= ld.overdue && d.Receiver == c.Borrower
	}
	c.wants = make([]served, min(len(wants), lending.MaxWants))
	for i := range c.wants {
		want := &c.wants[i]
		want.Want, want.command = wants[i], -1
		switch want.slot, want.lendable = s.rules.Lendable(c.Borrower, want.Want); {
		case !want.lendable:
		case s.Ledger.Halted() != "": // its next heartbeat says so
			want.err = errLate
		case s.Ledger.Stalled(want.slot), s.Ledger.AwaitsClearing(want.slot):
			want.err = ledger.ErrStalled
		case overdue[want.slot]:
			want.err = errLate
		default:
			var gift *ledger.Give
			if gift, want.spent = s.rules.Lend(c.Borrower, want.Want, b.reserved(s.Ledger, want.slot, c.Borrower, want.Ahead)); gift != nil {
				want.command, gifts = len(gifts), append(gifts, gift)
			}
		}
	}
	return gifts
}

// awaited reports whether a deed is for an early ask that is still open, and an order waits for it.
func (ld *lender) awaited(d ledger.Unsigned) bool {
	return slices.ContainsFunc(ld.calls, func(c *call) bool {
		return c.Borrower == d.Receiver && c.Ask.GetEarly() &&
			slices.ContainsFunc(c.wants, func(want served) bool { return want.slot == d.Slot && !want.GetAhead() })
	})
}

// answer reads only committed state, so no deed leaves before its debit is safe.
func (c *call) answer(s *step, b *broker) Answer {
	reply, bytes, promisedBytes := Answer{Call: c.Call, Answer: new(msg.Answer), OnlyRead: !c.proposed}, 0, 0
	answer, promisedTo := reply.Answer, map[escrow.Slot]uint64{}
	for _, want := range c.wants {
		spare := want.spare(s, b, c.Borrower)
		if _, sent := promisedTo[want.slot]; want.lendable && !sent {
			promisedTo[want.slot] = 0
			for _, deed := range s.Ledger.DeedsFor(c.Borrower, want.slot.Satellite, &msg.DeedsHeld{Hour: want.Hour, Newest: want.Held}) {
				if bytes += deed.WireBytes(); len(answer.Deeds) < ledger.MaxFetchedDeeds && bytes <= ledger.MaxFetchedBytes {
					answer.Deeds = append(answer.Deeds, deed)
				}
			}
			for _, d := range s.Ledger.UnsignedIn(want.slot, spare.LastDeed) {
				if promisedBytes += len(d.Body); c.Ask.GetEarly() && len(reply.Promised) < ledger.MaxFetchedDeeds && promisedBytes <= witness.MaxPleaBytes {
					reply.Promised, promisedTo[want.slot] = append(reply.Promised, d), d.Number
				}
			}
		}
		// A deed that is still pending may never come. Unless it is promised, only another ask would tell the borrower why.
		spare.Later = spare.Later || spare.LastDeed > promisedTo[want.slot] && s.pending(spare.LastDeed)
		answer.Spare = append(answer.Spare, spare)
	}
	return reply
}

func (want served) spare(s *step, b *broker, borrower int) (spare *msg.Spare) {
	if want.lendable && s.Ledger.Stalled(want.slot) { // maybe since it was served. A quote would then deny what a pending deed may yet bring
		want.err = ledger.ErrStalled
	}
	if want.lendable && want.GetSurvey() && want.err == nil && s.rules.Timely(want.slot) {
		want.err = s.Ledger.Survey(borrower, want.slot)
	}
	headroom, atFloor := errors.AsType[*sovereign.Headroom](want.err)
	switch {
	case !s.rules.Timely(want.slot), !want.lendable && want.err != nil:
		return &msg.Spare{Later: true}
	case !want.lendable && !s.rules.MayDeal(s.Ledger.Nation(), borrower, want.slot.Satellite):
		return &msg.Spare{Later: true} // the borrower takes both mandates for live, so one of the two has yet to hear of a ruling
	case !want.lendable:
		return &msg.Spare{Spent: true, Refused: true}
	case (want.err == nil || errors.Is(want.err, ledger.ErrNotFree)) && s.Ledger.Uncleared(want.slot.Satellite, want.slot.Hour) && !s.Ledger.AwaitsClearing(want.slot):
		spare = s.rules.NothingSpare(want.slot)
		spare.Spent, spare.Refused = true, true
	case want.err == nil || atFloor || errors.Is(want.err, ledger.ErrNotFree):
		if !atFloor && want.command >= 0 { // or the borrower would ask next for what the floor keeps
			headroom, _ = errors.AsType[*sovereign.Headroom](s.Ledger.Survey(borrower, want.slot))
		}
		spare = s.rules.Spare(want.slot, b.reserved(s.Ledger, want.slot, borrower, false), headroom)
		if spare.Spent = want.spent || atFloor; !atFloor {
			spare.FloorRoom = want.floorRoom
		}
	default:
		spare = s.rules.NothingSpare(want.slot)
		spare.Later = errors.Is(want.err, errLate) || errors.Is(want.err, ledger.ErrNotReady) || errors.Is(want.err, ledger.ErrHalted)
		spare.Unwitnessed = errors.Is(want.err, ledger.ErrStalled) || errors.Is(want.err, ledger.ErrNoKey)
		spare.Spent, spare.Refused = !spare.Later, !spare.Later && !spare.Unwitnessed
	}
	// While a new key is being looked for, pending deeds only seem to be lost.
	spare.Later = spare.Later || s.Ledger.SeeksKey(want.slot.Satellite)
	return spare
}
