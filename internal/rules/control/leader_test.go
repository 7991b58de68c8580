package control

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A term is the first nation's leader, on a mission clock 60 times as fast as the wall clock.
// Station 0 is its own, and station 1 a partner's. Commits take no time.
type term struct {
	*Leader
	t       *testing.T
	charter *charter.Charter
	keys    *charter.Keyring
	saved   *store.Memory
	ledger  *ledger.Ledger

	now             time.Duration
	silent, stalled bool // station 0; the leader
	untimed         bool // the next batch has no time
	sent            []StationMessage
}

func newTerm(t *testing.T) *term { return newTermWith(t, 2) }

func newTermWith(t *testing.T, satellites int) *term {
	c, keys, err := charter.Reference(charter.Size{Nations: 2, Stations: 2, Satellites: satellites, Shares: []int64{1, 9}})
	if err != nil {
		t.Fatal(err)
	}
	tm := &term{t: t, charter: c, keys: keys, saved: store.NewMemory()}
	if tm.ledger, err = ledger.Load(c, 0, tm.saved); err != nil {
		t.Fatal(err)
	}
	tm.Leader = NewLeader(LeaderConfig{
		Charter: c, ScheduleHours: 12, RefreshBytesPerSecond: 1,
		Look:   func(read func(*ledger.Ledger)) { read(tm.ledger) },
		Mirror: func(func(*mirror.Mirror)) {},
		Browse: func(read func(ledger.Archive)) { read(ledger.Archive{Reader: tm.saved}) },
		Key: func(public ed25519.PublicKey) (ed25519.PrivateKey, error) {
			if !public.Equal(keys.Nations[0].Public()) {
				return nil, errors.New("no such key")
			}
			return keys.Nations[0], nil
		},
		Speed:   func() float64 { return 60 },
		Stalled: func() bool { return tm.stalled },
	})
	tm.Attached(0)
	tm.Attached(1)
	return tm
}

func (tm *term) commit(command *ledger.Command) ledger.Result {
	batch := &ledger.Batch{Commands: []*ledger.Command{command}}
	if !tm.untimed {
		batch.Now = tm.charter.Start.Unix() + int64(60*tm.now/time.Second)
	}
	tm.untimed = false
	return tm.ledger.Apply(tm.saved, batch).Results[0]
}

// do steps a chore until it waits, and returns that step.
func (tm *term) do(chore Chore) ChoreStep {
	for last := (ledger.Result{}); ; {
		step := chore.Step(tm.now, last)
		tm.sent, last = append(tm.sent, step.Send...), ledger.Result{}
		if step.Propose != nil {
			last = tm.commit(step.Propose)
		} else if step.Done || step.Rest > 0 || step.Until != nil {
			return step
		}
	}
}

// pass lets some time go by, in which every chore has a turn at each tick.
func (tm *term) pass(wait time.Duration) {
	for end := tm.now + wait; tm.now < end; tm.now += tickEvery {
		if tm.Heard(tm.now, 1); !tm.silent {
			tm.Heard(tm.now, 0)
		}
		for _, chore := range tm.Chores() {
			if err := tm.do(chore).Err; err != nil {
				tm.t.Fatal(err)
			}
		}
	}
}

// nextContact is the first that satellite 0 has with a cutoff at least ten minutes away.
func (tm *term) nextContact() ledger.Contact {
	contacts := tm.ledger.Contacts(0)
	return contacts[slices.IndexFunc(contacts, func(c ledger.Contact) bool { return c.Start > tm.ledger.Now()+tm.charter.CutoffS+600 })]
}

func (tm *term) passUntil(mission int64) {
	for tm.ledger.Now() < mission {
		tm.pass(tickEvery)
	}
}

// booked returns how many commands each segment had that was sent for a contact of satellite 0.
func (tm *term) booked(c ledger.Contact) (commands []int) {
	for _, p := range tm.sent {
		if b := p.Booking; b != nil && b.Satellite == 0 && b.ContactStart == c.Start && p.Station == c.Station {
			segment, err := msg.DecodeSegment(b.Segment)
			if err != nil {
				tm.t.Fatal(err)
			}
			commands = append(commands, len(segment.Commands))
		}
	}
	return commands
}

func (tm *term) grant(id string, notBefore int64) {
	request := &ledger.Request{Id: id, DurationS: 1, NotBefore: notBefore, Acknowledge: ledger.Request_NOW}
	if r := tm.commit(&ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request}}}); r.Err != nil || r.Order.Start == 0 {
		tm.t.Fatalf("order %s got %+v", id, r)
	}
}

func TestAGrantReachesItsStationByTheCutoff(t *testing.T) {
	tm := newTerm(t)
	tm.pass(time.Second)
	c := tm.nextContact()
	cutoff := c.Start - tm.charter.CutoffS
	tm.passUntil(cutoff - 300)
	tm.sent = nil
	tm.Attached(c.Station)
	tm.pass(tickEvery)
	tm.grant("a", c.End)
	if tm.passUntil(cutoff - 150); !slices.Equal(tm.booked(c), []int{0}) {
		t.Errorf("with its cutoff far and its refresh not due, the contact was sent segments of %v commands", tm.booked(c))
	}
	if tm.passUntil(cutoff - 60); !slices.Equal(tm.booked(c), []int{0, 1}) {
		t.Errorf("a notice before its cutoff, the contact had been sent segments of %v commands", tm.booked(c))
	}
	tm.passUntil(c.Start)
	tm.Attached(c.Station)
	if tm.pass(tickEvery); !slices.Equal(tm.booked(c), []int{0, 1, 1}) {
		t.Errorf("after a new stream during the contact, it had been sent segments of %v commands", tm.booked(c))
	}
	tm.passUntil(c.End + 2*escrow.HourS + 60)
	if _, counts := tm.Sealed(&ledger.Sealing{Station: int32(c.Station), Start: c.Start}); counts {
		t.Error("two hours after the contact, its booking is still kept")
	}
}

func TestAChangedSegmentIsSentAgainLongBeforeItsCutoff(t *testing.T) {
	tm := newTerm(t)
	tm.config.RefreshBytesPerSecond = 10_000
	tm.pass(time.Second)
	c := tm.ledger.OpenContacts(0)[1]
	tm.grant("a", c.End)
	if tm.pass(2 * tickEvery); !slices.Equal(tm.booked(c), []int{0, 1}) {
		t.Errorf("the contact was sent segments of %v commands", tm.booked(c))
	}
}

// The later station may be cut off before its refresh is due, and the orders would then have no way up.
func TestOrdersThatAContactLeavesBehindGoToTheNextAtItsCutoff(t *testing.T) {
	tm := newTerm(t)
	tm.pass(time.Second)
	first := tm.nextContact()
	tm.passUntil(first.Start - tm.charter.CutoffS - 300)
	next := tm.ledger.OpenContacts(0)[1]
	tm.Attached(next.Station)
	tm.pass(tickEvery)
	for i := range 100 {
		tm.grant(strconv.Itoa(i), first.End)
	}
	tm.charter.UplinkBitS, tm.sent = 150, nil
	if tm.passUntil(first.Start - tm.charter.CutoffS - 30); len(tm.booked(first)) == 0 || len(tm.booked(next)) > 0 {
		t.Fatalf("before the cutoff, the contacts were sent %v and %v commands", tm.booked(first), tm.booked(next))
	}
	if tm.passUntil(first.Start); len(tm.booked(next)) != 1 {
		t.Fatalf("after the cutoff, the next contact was sent segments of %v commands", tm.booked(next))
	}
	tm.grant("later", first.End)
	if tm.passUntil(first.End); len(tm.booked(next)) != 1 {
		t.Errorf("the refreshes are no longer paced: segments of %v commands were sent", tm.booked(next))
	}
}

func TestASegmentThatIsCutShortComesWithALargerOne(t *testing.T) {
	tm := newTerm(t)
	tm.pass(time.Second)
	for i := range 100 {
		tm.grant(strconv.Itoa(i), 0)
	}
	tm.charter.UplinkBitS, tm.sent = 150, nil
	tm.Attached(0)
	tm.pass(tickEvery)
	if !slices.ContainsFunc(tm.sent, func(p StationMessage) bool {
		return p.Booking != nil && p.Booking.CutShort && p.Booking.Larger.WireBytes() > p.Booking.Segment.WireBytes()
	}) {
		t.Error("no larger segment was booked")
	}
}

func TestATickNamesOnlyTheLaterKeysThatTheLeaderHas(t *testing.T) {
	for owner, want := range []int{1, 0} {
		tm := newTerm(t)
		tm.pass(tickEvery)
		motion := &msg.Motion{Kind: msg.Motion_GRANT, Mandate: escrow.FirstMandate + 1, Key: tm.charter.Nations[owner].Key}
		certificate := new(msg.Certificate)
		for voter, key := range tm.keys.Nations {
			certificate.Votes = append(certificate.Votes, tm.accord.Sign(key, &msg.Vote{Voter: int32(voter), Motion: motion}))
		}
		if err := tm.commit(&ledger.Command{Does: &ledger.Command_Certificate{Certificate: certificate}}).Err; err != nil {
			t.Fatal(err)
		}
		if keys := tm.nextTick().Keys; len(keys) != want {
			t.Errorf("given nation %d's key, the tick names %x", owner, keys)
		}
	}
}

func (tm *term) nextTick() *ledger.Tick {
	return tm.Chores()[0].Step(tm.now, ledger.Result{}).Propose.GetTick()
}

func TestANewLeaderGivesUpNoStationThatItHasYetToCall(t *testing.T) {
	tm := newTerm(t)
	tm.silent = true
	if tm.pass(2 * unreachableAfter); !tm.ledger.Reachable(0) {
		t.Error("it gave the station up at once")
	}
	if tm.pass(2 * tickEvery); tm.ledger.Reachable(0) {
		t.Error("it never gave the station up")
	}
}

func TestTimetablesArePublishedAheadAndToldToOwnStations(t *testing.T) {
	tm := newTerm(t)
	first := tm.charter.Start.Unix() / escrow.HourS
	told := func() (hours []int64) {
		for _, p := range tm.sent {
			if p.Timetable != nil {
				hours = append(hours, p.Timetable.Hour-first+100*int64(p.Station))
			}
		}
		tm.sent = nil
		return hours
	}
	if tm.pass(tickEvery); tm.ledger.ScheduledTo() != first+urgentHours+1 {
		t.Errorf("it scheduled %d hours at once", tm.ledger.ScheduledTo()-first)
	}
	if tm.pass(61 * time.Second); tm.ledger.ScheduledTo() != first+14 {
		t.Errorf("after an hour it has scheduled %d hours", tm.ledger.ScheduledTo()-first)
	}
	want := []int64{0, 1, 2, 3, 4, 5, 6, 7}
	if got := told(); !slices.Equal(got, want) {
		t.Errorf("it told stations of the hours %v", got)
	}
	tm.Attached(0)
	tm.pass(time.Second)
	if got := told(); !slices.Equal(got, want) {
		t.Errorf("on a new stream it told stations of the hours %v", got)
	}
}

func TestADeedIsPublishedOnceItsDebitIsCommitted(t *testing.T) {
	tm := newTerm(t)
	tm.pass(time.Second)
	var wakes func(*ledger.Ledger) bool
	for _, chore := range tm.Chores() {
		if until := tm.do(chore).Until; until != nil {
			wakes = until
		}
	}
	log := chain.Log{Kind: msg.Log_CLAIMS}
	before, _ := log.End(tm.saved)
	gift := &ledger.Give{Id: "a", Receiver: 1, Hour: tm.ledger.Now()/escrow.HourS + 1, Seconds: 10}
	if r := tm.commit(&ledger.Command{Does: &ledger.Command_Give{Give: gift}}); r.Err != nil || wakes == nil || !wakes(tm.ledger) {
		t.Fatalf("the gift woke no chore: %v", r.Err)
	}
	tm.pass(tickEvery)
	if after, _ := log.End(tm.saved); after != before+1 || wakes(tm.ledger) {
		t.Errorf("the log gained %d entries, and %d deeds are unsigned", after-before, len(tm.ledger.Unsigned()))
	}
}

func TestASilentStationIsGivenUpUnlessTheLeaderStalled(t *testing.T) {
	for stalled, lasts := range map[bool]time.Duration{false: unreachableAfter, true: unreachableAfter + 3*time.Second} {
		tm := newTerm(t)
		tm.pass(3 * time.Second)
		tm.silent, tm.stalled = true, stalled
		if tm.pass(lasts - 2*tickEvery); !tm.ledger.Reachable(0) {
			t.Errorf("stalled %v: it was given up before %v", stalled, lasts)
		}
		if tm.pass(2 * tickEvery); tm.ledger.Reachable(0) || !tm.ledger.Reachable(1) {
			t.Errorf("stalled %v: it was not the one given up after %v", stalled, lasts)
		}
	}
}

func TestATickWakesTheSegmentSenderAndIsRepeatedWhileWorkIsLeft(t *testing.T) {
	tm := newTerm(t)
	for more, rest := range map[bool]time.Duration{true: 0, false: tickEvery - time.Millisecond} {
		ticker := tm.Chores()[0]
		ticker.Step(0, ledger.Result{})
		step := ticker.Step(time.Millisecond, ledger.Result{More: more})
		if _, ok := step.Wake.(*segmentSender); !ok || step.Rest != rest {
			t.Errorf("with more work %v, the next step is %+v", more, step)
		}
	}
}

func TestOnlyASensiblePlanForABookedContactIsKept(t *testing.T) {
	const start = 1_800_000_000
	for name, c := range map[string]struct {
		plan *ledger.Sealing
		kept int
	}{
		"an honest one":     {&ledger.Sealing{Start: start, Nations: []int32{0, 1}}, 1},
		"one that omits us": {&ledger.Sealing{Start: start, Nations: []int32{1}}, 1},
		"another time":      {&ledger.Sealing{Start: 1 << 60, Nations: []int32{0}}, 0},
		"another satellite": {&ledger.Sealing{Satellite: 9999, Start: start}, 0},
		"no such nation":    {&ledger.Sealing{Start: start, Nations: []int32{2}}, 0},
		"a negative nation": {&ledger.Sealing{Start: start, Nations: []int32{-1}}, 0},
		"too many nations":  {&ledger.Sealing{Start: start, Nations: []int32{0, 0, 0}}, 0},
	} {
		tm := newTerm(t)
		tm.streams.book(0, bookingKey{0, start}, booked{})
		tm.Sealed(c.plan)
		if kept := len(tm.nextTick().Sealings); kept != c.kept {
			t.Errorf("%s: %d sealings would go to the ledger, want %d", name, kept, c.kept)
		}
	}
}
