package ledger_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/access"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

func (w *world) takePieces(n int, k *kept) {
	for _, piece := range k.pieces {
		w.must(w.do(n, piece).Err)
	}
}

func (w *world) expectEndings(n int, endings map[*ledger.Order]string) {
	for o, want := range endings {
		if got := w.findOrder(n, o.Request.Id); got.GetState().Word()+" "+got.GetReason().Word() != want || got.Serial != o.Serial || got.Start != o.Start {
			w.t.Fatalf("%s should be %s, and is %v", o.Request.Id, want, got)
		}
	}
	w.compareTwins()
}

func TestOrdersThatAreReadOnlyInTheNewLifeEndTruly(t *testing.T) {
	for name, reported := range map[string]bool{"before the satellite reports the life": false, "after it has": true} {
		t.Run(name, func(t *testing.T) {
			w, ran := newWorld(t), map[uint64]int{}
			w.onEntry = func(e onboard.Entry) {
				if e.Event == onboard.Executed {
					ran[e.Command.Order]++
				}
			}
			share, backup := w.charter.Share(0, 0).EnergyJ, w.nations[0].store.Clone()
			early, unreported, aboard := w.order(0, w.inHour(1, 1)), w.order(0, w.inHour(2, 1)), w.order(0, w.inHour(4, 1))
			far, waiting := w.order(0, w.inHour(9, share)), w.inHour(9, share)
			waiting.Queue = true
			queued, elsewhere := w.order(0, waiting), w.copyOf(0)
			w.pass(0)
			w.wait(w.start + 2*hourS - 1)
			w.passes(0)
			elsewhere.catchUp(0, w.nations[0].store)
			w.wait(w.start + 3*hourS)

			w.restoreMarked(0, backup)
			if w.newLife(0); !reported {
				w.takePieces(0, elsewhere)
			}
			w.passes(0)
			again := w.inHour(9, share)
			again.Id = "again"
			next := w.submit(0, again)
			w.takePieces(0, elsewhere)
			w.passes(0)
			w.takePieces(0, elsewhere)
			w.wait(w.start + 8*hourS)
			w.pass(0)
			w.wait(w.start + 10*hourS)
			w.pass(0)
			w.expectEndings(0, map[*ledger.Order]string{
				early: "executed ", unreported: "executed ", aboard: "expired superseded", far: "expired superseded", queued: "expired no_record", next: "executed ",
			})
			if next.Start != far.Start || len(ran) != 3 || ran[early.Serial]+ran[unreported.Serial]+ran[next.Serial] != 3 {
				t.Errorf("these ran: %v; the seconds of %v went to %v", ran, far, next)
			}
		})
	}
}

func TestANewLifeDoubtsItsFormerLifesRefusalsAndNotItsOwn(t *testing.T) {
	w := newWorld(t)
	former := w.order(0, w.inHour(5, 1))
	if doubtful := w.nations[0].DoubtfulSerials(); doubtful >= former.Serial {
		t.Errorf("a first life doubts serials up to %d", doubtful)
	}
	w.restoreMarked(0, w.nations[0].store)
	w.newLife(0)
	if own, doubtful := w.order(0, w.inHour(5, 1)), w.nations[0].DoubtfulSerials(); doubtful < former.Serial || doubtful >= own.Serial {
		t.Errorf("it doubts serials up to %d, and its own first is %d", doubtful, own.Serial)
	}
}

func TestANewLifeDoesNotTryItsFormerLifesRefusalAgain(t *testing.T) {
	w := newWorld(t)
	w.spreadNews()
	try := func(attempt uint32) *ledger.Order {
		return w.submit(0, &ledger.Request{Id: "a", Attempt: attempt, NotAfter: w.start + 29*60, DurationS: 1})
	}
	w.silence(0, 0)
	first := try(0)
	w.comeBack(0, w.nations[0].store)
	if second := try(1); !first.Retryable() || second.Serial != first.Serial {
		t.Errorf("the attempts got %v, and %v", first, second)
	}
}

func TestAnArchiveSaysWhenItsCopyIsStillToBeRead(t *testing.T) {
	w := newWorld(t)
	sound := w.archive(0).AwaitsCopy()
	w.restoreMarked(0, w.nations[0].store)
	restored := w.archive(0).AwaitsCopy()
	if w.askForLife(0, lifeNumber); sound || !restored || w.archive(0).AwaitsCopy() {
		t.Errorf("it awaits the copy when sound: %v; restored: %v; having read it: %v", sound, restored, w.archive(0).AwaitsCopy())
	}
}

// Only the thief of an old key could write these.
func TestANewLifeTakesNoOrderOfItsOwnFromTheCopyNorAMalformedOne(t *testing.T) {
	w := newWorld(t)
	w.restoreMarked(0, w.nations[0].store)
	w.newLife(0)
	w.passes(0)
	own := w.order(0, w.inHour(5, 1))
	ended, astray := proto.CloneOf(own), proto.CloneOf(own)
	ended.State, astray.Serial, astray.Request.Id, astray.Satellite = msg.State_CANCELLED, 7, "astray", 1<<20
	piece := &ledger.Records{Orders: []*ledger.Order{ended, astray, {Serial: 8}}, Revoked: []*access.Token{{Revoked: true}}}
	w.must(w.do(0, recovery(&ledger.Recover{Step: &ledger.Recover_Records{Records: piece}})).Err)
	if got := w.orders(0); len(got) != 1 || got[0].State != own.State {
		t.Errorf("it has %v", got)
	}
}

// The ledger refused one order before it knew that it was old, and another, which was sent again, in its new life.
func TestAGrantInTheCopyTakesItsSerialAndItsIDBackFromRefusals(t *testing.T) {
	w := newWorld(t)
	first, second := w.order(0, w.inHour(5, 1)), w.order(0, w.inHour(6, 1))
	elsewhere, greedy := w.copyOf(0), w.inHour(5, 2*w.charter.Share(0, 0).EnergyJ)
	w.restore(0, store.NewMemory())
	w.tick(0)
	greedy.Id = "greedy"
	reused := w.submit(0, greedy)
	w.restoreMarked(0, w.nations[0].store)
	w.newLife(0)
	if resent := w.submit(0, second.Request); reused.Serial != first.Serial || reused.State != msg.State_REFUSED || resent.State != msg.State_REFUSED {
		t.Fatalf("the two are %v, and %v", reused, resent)
	}
	w.takePieces(0, elsewhere)
	w.passes(0)
	w.expectEndings(0, map[*ledger.Order]string{first: "expired superseded", second: "expired superseded"})
	if got := w.orders(0); len(got) != 2 {
		t.Errorf("it lists %v", got)
	}
}

// The first order had reached only stations that the old disks didn't hear as they started.
func TestAGrantInTheCopyOutlivesAnotherUnderItsSerial(t *testing.T) {
	w := newWorld(t)
	old := w.nations[0].store.Clone()
	first, again := w.order(0, w.inHour(5, 1)), w.inHour(5, 1)
	elsewhere := w.copyOf(0)
	w.restore(0, old)
	w.tick(0)
	again.Id = "again"
	second := w.submit(0, again)
	w.readBack(0, elsewhere)
	w.newLife(0)
	w.passes(0)
	w.expectEndings(0, map[*ledger.Order]string{first: "expired superseded", second: "expired superseded"})
}

func TestANewLifeListsADeedThatItLost(t *testing.T) {
	w := newWorld(t)
	backup := w.nations[0].store.Clone()
	lost := w.collude(0, msg.Encode(&msg.Deed{Id: &msg.DeedID{Mandate: 1, Number: 1}, Receiver: 1, Hour: w.start/hourS + 2, EnergyJ: 1000}))
	w.handDeeds(1, lost)
	w.restoreMarked(0, backup)
	w.newLife(0)
	unseen := func() int { return len(w.archive(0).Unseen(1, escrow.Slot{}, 2)) }
	if unseen() != 1 {
		t.Error("it would not ask the receiver for the deed")
	}
	for range 2 {
		if w.handDeeds(0, lost); w.timesListed(1, lost) != w.timesListed(0, lost) {
			t.Error("only its receiver lists the deed")
		}
	}
	if unseen() != 0 {
		t.Error("it would go on asking")
	}
	w.compareTwins()
}

func TestAnIDThatWasUsedAgainAfterItsRetentionShowsItsLaterOrderInANewLife(t *testing.T) {
	w := newWorld(t)
	w.choosePolicy(&ledger.Policy{RetentionS: 24 * hourS})
	first, second := w.order(0, w.inHour(1, 1)), w.order(0, w.inHour(2, 1))
	w.pass(0)
	w.wait(w.start + 3*hourS)
	w.passes(0)
	w.expectEndings(0, map[*ledger.Order]string{first: "executed ", second: "executed "})
	elsewhere, backup := w.copyOf(0), w.nations[0].store.Clone()
	for w.archive(0).Find(second.Request.Id) != nil {
		w.wait(w.now + 6*hourS)
	}
	hour, share := (w.now-w.start)/hourS+9, w.charter.Share(0, 0).EnergyJ
	grant, wait := w.inHour(hour, share), w.inHour(hour, share)
	grant.Id, wait.Id, wait.Queue = first.Request.Id, second.Request.Id, true
	granted, queued := w.submit(0, grant), w.submit(0, wait)
	if elsewhere.catchUp(0, w.nations[0].store); granted.Start == 0 || queued.State != msg.State_QUEUED {
		t.Fatalf("the two are %v, and %v", granted, queued)
	}
	for _, disk := range []*store.Memory{store.NewMemory(), store.NewMemory(), backup} {
		slices.Reverse(elsewhere.pieces)
		w.restore(0, disk)
		w.readBack(0, elsewhere)
		for _, want := range []*ledger.Order{granted, queued} {
			if got := w.archive(0).Find(want.Request.Id); got.Serial != want.Serial {
				t.Errorf("the id of order %d shows order %d, which is %v", want.Serial, got.Serial, got.State)
			}
		}
	}
}

// A station with a new disk is sent only the new life's log of changes.
func TestANewLifeCopiesTheSealedOrdersThatItHasRead(t *testing.T) {
	for _, late := range []bool{false, true} {
		w := newWorld(t)
		old := w.nations[0].store.Clone()
		id := w.order(0, &ledger.Request{DurationS: 5, NotBefore: w.start + 6*hourS, NotAfter: w.start + 7*hourS}).Request.Id
		w.wait(w.start + 5*hourS)
		if w.pass(0); w.findOrder(0, id).State != msg.State_ON_BOARD {
			t.Fatalf("the order is %v", w.findOrder(0, id))
		}
		former := w.copyOf(0)
		if w.restoreMarked(0, old); !late {
			w.takePieces(0, former)
		}
		w.newLife(0)
		copied := w.confirm(new(kept))
		if late {
			w.takePieces(0, former)
		}
		w.confirm(w.confirm(copied))
		w.restoreMarked(0, old)
		if w.takePieces(0, copied); w.archive(0).Find(id) == nil {
			t.Errorf("read late: %v; the new life's copy lacks the order", late)
		}
	}
}
