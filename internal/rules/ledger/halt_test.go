package ledger_test

import (
	"crypto/sha256"
	"errors"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/access"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// restoreMarked does what "boreal restore" does.
func (w *world) restoreMarked(n int, backup *store.Memory) {
	marked := backup.Clone()
	w.must(ledger.MarkRestored(marked))
	w.restore(n, marked)
}

// showHead has a partner show a nation its own signature on the end of its log.
func (w *world) showHead(n, from int) {
	w.do(n, &ledger.Command{Does: &ledger.Command_OwnHead{OwnHead: authority(n).Head(w.nations[from].store)}})
}

// An order is held or queued in a backup. It then goes on board, and the nation goes back to the backup.
func TestAHaltedNationEndsNoOrderThatMayRun(t *testing.T) {
	for _, back := range []string{"restored", "rolled back"} {
		for _, was := range []string{"held", "queued"} {
			for _, then := range []string{"waits", "cancels", "is revoked"} {
				t.Run(back+", "+was+", "+then, func(t *testing.T) {
					w, ran := newWorld(t), false
					w.onEntry = func(e onboard.Entry) { ran = ran || e.Event == onboard.Executed && e.Command.Order == 1 }
					hour := w.start/hourS + 8
					request := &ledger.Request{NotBefore: hour * hourS, NotAfter: (hour + 1) * hourS, DurationS: 5, Queue: true}
					if was == "queued" {
						request.EnergyJ = w.charter.Share(0, 0).EnergyJ + 1
					}
					if o := w.order(0, request); o.State.Word() != was {
						t.Fatalf("the order is %s", o.State.Word())
					}
					backup := w.nations[0].store.Clone()
					w.must(w.give(1, &ledger.Give{Id: "gift", Hour: hour, EnergyJ: 1}).Err)
					w.must(w.hear(0, 1, false))
					w.wait(w.start + 7*hourS)
					w.pass(0)
					w.must(w.hear(1, 0, false))

					if back == "restored" {
						w.restoreMarked(0, backup)
					} else {
						w.restore(0, backup)
						w.showHead(0, 1)
					}
					switch then {
					case "cancels":
						if err := w.do(0, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: request.Id}}).Err; !errors.Is(err, ledger.ErrHalted) {
							t.Errorf("the cancellation got %v", err)
						}
					case "is revoked": // which the satellite doesn't hear in time
						w.carry(w.motion(msg.Motion_REVOKE, 0))
					}
					w.wait(hour*hourS - 1)
					if o := w.orders(0)[0]; o.LaneNumber != 0 {
						t.Errorf("it was acknowledged during the halt: %v", o)
					}
					w.wait((hour + 2) * hourS)
					if o := w.orders(0)[0]; !ran || o.State.Ended() {
						t.Errorf("ran: %v, and it is reported %s %s", ran, o.State.Word(), o.Reason.Word())
					}
					w.downlink(0, w.uplink(0, w.sign(1, w.nations[1].Draft(0, w.contact()))))
					if o := w.orders(0)[0]; was == "held" && o.State != msg.State_EXECUTED {
						t.Errorf("its receipt has come, and it is %s %s", o.State.Word(), o.Reason.Word())
					}
					if was == "queued" {
						w.wait((hour + 2 + 7*24) * hourS)
						if o := w.orders(0)[0]; o.State != msg.State_EXPIRED || o.Reason != msg.Reason_NO_RECORD {
							t.Errorf("a week later it is %s %s", o.State.Word(), o.Reason.Word())
						}
					}
					w.compareTwins()
				})
			}
		}
	}
}

// The order is held in the backup, and runs. No report comes for over a week.
func TestAHaltedNationGivesUpAHeldOrderAfterAWeekAndALateReceiptCorrectsThat(t *testing.T) {
	w := newWorld(t)
	end := w.order(0, w.inHour(8, 1)).Window().End
	backup := w.nations[0].store.Clone()
	w.wait(w.start + 7*hourS)
	w.pass(0)
	w.restoreMarked(0, backup)
	if w.wait(end + 7*dayS); w.orders(0)[0].State != msg.State_HELD {
		t.Errorf("within a week it is %v", w.orders(0)[0])
	}
	if w.wait(w.now + 1); w.orders(0)[0].Reason != msg.Reason_NO_RECORD {
		t.Errorf("after a week it is %v", w.orders(0)[0])
	}
	w.downlink(0, w.uplink(0, w.sign(1, w.nations[1].Draft(0, w.contact()))))
	if o := w.orders(0)[0]; o.State != msg.State_EXECUTED {
		t.Errorf("its receipt has come, and it is %v", o)
	}
	w.compareTwins()
}

// One boot refuses an order, and a station keeps that report back. The next boot runs the order.
func TestARestoredNationDoesNotBelieveARefusalThatALaterBootMayHaveUndone(t *testing.T) {
	w := newWorld(t)
	o := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 5})
	w.pass(0)
	w.restoreMarked(0, w.nations[0].store)
	w.downlink(0, &msg.Report{Receipts: []*msg.Receipt{{
		Order: o.Serial, Mandate: o.Mandate, Start: o.Start, AheadS: o.Start - w.start, State: msg.State_EXPIRED, Reason: msg.Reason_BATTERY_LOW,
	}}})
	if o := w.orders(0)[0]; o.State.Ended() {
		t.Errorf("it is %s %s", o.State.Word(), o.Reason.Word())
	}
}

// A partner takes the ruling up, and the satellite's report reaches the nation before its life has begun.
func TestAnOrderThatIsSupersededDuringAHaltEndsSoInTheNewLife(t *testing.T) {
	w := newWorld(t)
	o := w.order(0, w.inHour(2, 1))
	w.wait(w.start + hourS)
	if w.passes(0); w.orders(0)[0].State != msg.State_ON_BOARD {
		t.Fatalf("it is %v", w.orders(0)[0])
	}
	w.restoreMarked(0, w.nations[0].store)
	motion := w.askForLife(0, lifeNumber)
	w.voteFor(1, motion)
	w.voteFor(2, motion)
	w.must(w.hear(1, 2, false))
	w.pass(1)
	w.downlink(0, w.uplink(0, w.sign(1, w.nations[1].Draft(0, w.contact()))))
	w.tick(0)
	w.passes(0)
	w.wait(w.start + 5*hourS)
	if o = w.findOrder(0, o.Request.Id); o.Reason != msg.Reason_SUPERSEDED || o.LaneNumber != 0 {
		t.Errorf("it is %v", o)
	}
	w.compareTwins()
}

func TestARestoredLedgerDoesNothingUntilItsNewLife(t *testing.T) {
	w := newWorld(t)
	hash := sha256.Sum256([]byte("secret"))
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_AddToken{AddToken: &access.Token{Name: "old", Hash: hash[:]}}}).Err)
	w.order(0, &ledger.Request{NotBefore: w.start + 8*hourS, DurationS: 5})
	w.must(errors.Join(w.hear(1, 0, false), w.hear(2, 0, false)))
	w.restoreMarked(0, w.nations[0].store)
	// Every partner is heard, and none knows better. The lost entries may hold grants that none of them ever saw.
	for partner := 1; partner < nations; partner++ {
		w.must(w.hear(0, partner, false))
		w.showHead(0, partner)
	}
	w.wait(w.start + 7*hourS)

	l := w.nations[0]
	submit := &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: &ledger.Request{Id: "new", DurationS: 5}}}}
	gift := &ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Receiver: 1, Hour: w.now / hourS, EnergyJ: 1}}}
	cancel := &ledger.Command{Does: &ledger.Command_Cancel{Cancel: "an order that it may have lost"}}
	for _, result := range w.apply(0, submit, gift, cancel) {
		if !errors.Is(result.Err, ledger.ErrHalted) {
			t.Errorf("a command got %+v", result)
		}
	}
	if open, answer := l.Open(0), l.Answer(&msg.Report{Boot: 7}, w.contact()); len(open) > 0 || answer.Segment != nil {
		t.Errorf("it would book %v, and answer %v", open, answer.Segment)
	}

	w.newLife(0)
	w.passes(0)
	w.must(w.do(0, submit).Err)
	w.pass(0)
	w.wait(w.start + 10*hourS)
	w.pass(0)
	if orders := w.orders(0); orders[0].Reason != msg.Reason_SUPERSEDED || orders[1].State != msg.State_EXECUTED {
		t.Errorf("in the new life, %v", orders)
	}
	if !l.Access().Tokens()[hash].Revoked {
		t.Error("a token of the backup is live")
	}
	w.compareTwins()
}

func TestABackupFromDuringAThiefsHaltGetsANewLife(t *testing.T) {
	w := newWorld(t)
	w.must(w.hear(1, 0, false))
	w.must(w.hearThief(1, new(msg.Notice)))
	if w.showHead(0, 1); w.nations[0].Halted() == "" {
		t.Fatal("the thief halted nothing")
	}
	w.restoreMarked(0, w.nations[0].store)
	w.restoreMarked(0, w.nations[0].store)
	w.showHead(0, 1)
	forged := authority(0).Head(w.nations[1].store)
	w.newLife(0)
	if w.do(0, &ledger.Command{Does: &ledger.Command_OwnHead{OwnHead: forged}}); w.nations[0].Halted() != "" {
		t.Error("the thief has halted it again")
	}
	w.compareTwins()
}

// The order is held in the backup, and runs. The restored nation gives it up before any receipt comes.
func TestAReceiptEndsAnOrderThatTheBackupNeverSealed(t *testing.T) {
	w := newWorld(t)
	w.order(0, &ledger.Request{NotBefore: w.start + 8*hourS, DurationS: 5})
	backup := w.nations[0].store.Clone()
	w.wait(w.start + 7*hourS)
	w.pass(0)
	w.restoreMarked(0, backup)
	w.wait(w.start + 10*hourS)
	w.newLife(0)
	w.pass(0)
	if o := w.orders(0)[0]; o.State != msg.State_EXECUTED || w.nations[0].Halted() != "" {
		t.Errorf("the order is %s, and the halt %q", o.State.Word(), w.nations[0].Halted())
	}
}

func TestANewLifeAppliesTheRulingsThatCameDuringTheHalt(t *testing.T) {
	w := newWorld(t)
	w.order(0, &ledger.Request{NotBefore: w.start + 8*hourS, DurationS: 5})
	w.restoreMarked(0, w.nations[0].store)
	w.carry(w.motion(msg.Motion_REVOKE, 0))
	w.newLife(0)
	w.passes(0)
	if o := w.orders(0)[0]; o.Reason != msg.Reason_REVOKED {
		t.Errorf("it is %s %s", o.State.Word(), o.Reason.Word())
	}
}

// Nation 1 has been shown a loss, and comes back as a new life. With nation 2 silent, as in an Accord of two, there is no majority without it.
func TestASatelliteLeavesSafeModeThoughItNeedsARestoredNation(t *testing.T) {
	w := newWorld(t)
	backup := w.nations[1].store.Clone()
	w.must(w.give(1, &ledger.Give{Id: "lost", Hour: w.now / hourS, EnergyJ: 1}).Err)
	w.must(w.hear(0, 1, false))
	w.restoreMarked(1, backup)
	w.showHead(1, 0)
	w.newLife(1)
	w.expectSafeModeToEndWithoutNation2()
}

func (w *world) expectSafeModeToEndWithoutNation2() {
	w.reboot(w.disk)
	logged := w.logged(0)
	w.passes(0)
	for _, report := range w.record(w.satellite.Hail(w.moment(w.now))) {
		if body := new(msg.Report); report.Nation == 1 {
			w.must(body.UnmarshalVT(report.Signed.Body))
			w.downlink(1, body)
			if answer := w.nations[1].Answer(body, w.contact()); answer.Segment != nil {
				w.uplink(1, w.sign(1, answer))
			}
		}
	}
	if logged[onboard.OwnerResumed] == 0 {
		w.t.Fatalf("the satellite is still in safe mode")
	}
}

// A station keeps the booking with the highest version. An idle ledger publishes nothing, so nothing shows that it was lost.
func TestVersionsDoNotGoBackWithTheDisks(t *testing.T) {
	for _, back := range []string{"restored", "rolled back"} {
		w := newWorld(t)
		backup := w.nations[0].store.Clone()
		for range 2 { // to the same backup
			for range 100 {
				w.tick(0)
			}
			lost := w.nations[0].Revision()
			if w.now += 60; back == "restored" {
				w.restoreMarked(0, backup)
			} else {
				w.restore(0, backup)
			}
			w.tick(0)
			if got := w.nations[0].Revision(); got <= lost {
				t.Errorf("%s, it would book at version %d, and stations have an empty segment at %d", back, got, lost)
			}
		}
		w.compareTwins()
	}
}

// Each timetable follows from those before it, however long ago the backup was made.
func TestARestoredLedgerKeepsTheTimetablesThatItMustPlanOnFrom(t *testing.T) {
	w := newWorld(t)
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{RetentionS: dayS}}}).Err)
	next := w.nations[0].ScheduledTo()
	w.restoreMarked(0, w.nations[0].store)
	for range 10 * 24 {
		w.now += hourS
		w.do(0, &ledger.Command{Does: &ledger.Command_Tick{Tick: new(ledger.Tick)}})
	}
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: next}}}).Err)
	for _, hour := range []int64{next - 1, next} {
		if w.archive(0).Timetable(0, hour) == nil {
			t.Errorf("it lacks the timetable of %d hours after the backup's last", hour-next+1)
		}
	}
}

// If the newer disks were put back, they would have no record of the vote.
func TestAHaltedNationCastsNoVote(t *testing.T) {
	w := newWorld(t)
	w.restoreMarked(0, w.nations[0].store)
	ballot, err := w.nations[0].Governance().Ballot(w.motion(msg.Motion_REVOKE, 2))
	w.must(err)
	if err := w.vote(0, ballot); !errors.Is(err, ledger.ErrHalted) || len(w.nations[0].OpenVotes()) > 0 {
		t.Errorf("the vote got %v, and the ledger has %d", err, len(w.nations[0].OpenVotes()))
	}
	w.newLife(0)
	w.must(w.vote(0, ballot))
}

// Partners have granted on the contacts that the lost ledger published.
func TestANewLifeDoesNotCutTheReplanningShort(t *testing.T) {
	w := newWorld(t)
	next := w.nations[0].ScheduledTo()
	w.restoreMarked(0, w.nations[0].store)
	w.now += 5 * dayS
	w.carry(w.askForLife(0, lifeNumber))
	if w.do(0, &ledger.Command{Does: &ledger.Command_Tick{Tick: new(ledger.Tick)}}); w.nations[0].Halted() != "" {
		t.Fatal("it has no new life")
	}
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: next}}}).Err)
	if got := w.nations[0].NextToSchedule(); got != next+1 || w.archive(0).Timetable(0, next) == nil {
		t.Errorf("it skips %d hours, or keeps no plan for them", got-next-1)
	}
}
