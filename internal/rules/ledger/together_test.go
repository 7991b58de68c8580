package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/access"
	"accord.example/boreal/internal/world/msg"
)

func together(requests ...*ledger.Request) *ledger.Command {
	ledger.Bind(requests)
	batch := new(ledger.Together)
	for _, r := range requests {
		batch.Orders = append(batch.Orders, &ledger.Admit{Request: r})
	}
	return &ledger.Command{By: "desk", Does: &ledger.Command_Together{Together: batch}}
}

// Held orders lie between the batch's, and are acknowledged as it is granted.
func TestAKeeperHasAllOfABatchOrNone(t *testing.T) {
	w := newRoomyWorld(t)
	var requests []*ledger.Request
	for i := range int64(ledger.MaxTogether) {
		held := smallOrder(fmt.Sprint("held-", i), w.start+2*hourS+i*1200)
		held.Acknowledge = ledger.Request_IN_TURN
		w.ordering(held)
		requests = append(requests, smallOrder(fmt.Sprint(i), held.NotBefore+600))
	}
	elsewhere := w.copyOf(0)
	elsewhere.pieces = nil
	w.must(w.do(0, together(requests...)).Err)
	var counts []int
	for _, piece := range elsewhere.catchUp(0, w.nations[0].store).pieces {
		orders := slices.DeleteFunc(piece.GetRecover().GetRecords().Orders, func(o *ledger.Order) bool { return o.Request.Batch == 0 })
		if len(orders) > 0 {
			counts = append(counts, len(orders))
		}
	}
	if !slices.Equal(counts, []int{ledger.MaxTogether}) {
		t.Errorf("the pieces have %v of its orders", counts)
	}
	w.compareTwins()
}

func TestABatchIsAnsweredAfterALossOnlyOnceTheCopyIsRead(t *testing.T) {
	w := acquainted(t)
	batch := together(smallOrder("a", w.start+9*hourS), smallOrder("b", w.start+10*hourS))
	granted := w.do(0, batch).Orders
	backup := w.nations[0].store.Clone()
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: "b"}}).Err)
	elsewhere := w.copyOf(0)

	if w.restoreMarked(0, backup); !errors.Is(w.do(0, batch).Err, ledger.ErrHalted) {
		t.Error("an old backup has answered for an order that was cancelled since")
	}
	w.readBack(0, elsewhere)
	w.newLife(0)
	if again := w.do(0, batch).Orders; len(again) != 2 || again[0].Start != granted[0].Start || again[1].State != msg.State_CANCELLED {
		t.Errorf("the new life answers %v", again)
	}
	w.compareTwins()
}

func TestABatchDoesNotCloseTheLaneOnAnOrderThatIsBorrowing(t *testing.T) {
	w := newWorld(t)
	borrowing := w.inHour(2, w.charter.Share(0, 0).EnergyJ+1)
	borrowing.Id = "borrowing"
	w.do(0, admitting(borrowing, false))
	batch := together(smallOrder("a", w.start+9*hourS))
	if got := w.do(0, batch); got.Waits == 0 || w.nations[0].LaneEnd(0) != 0 {
		t.Fatalf("the batch got %+v", got)
	}
	w.do(0, deciding(&ledger.Decide{Turn: 1}))
	w.do(0, deciding(&ledger.Decide{Turn: w.nations[0].Waitlist().LastTurn()}))
	if got := w.do(0, batch).Orders; len(got) != 1 || got[0].Start == 0 {
		t.Errorf("in the end it got %v", got)
	}
	w.compareTwins()
}

func TestABatchsOrderSaysWhoseSilenceCostItASteeperWindow(t *testing.T) {
	w := newWorld(t)
	r := smallOrder("steep", 0)
	r.Target, r.Image = new(msg.Point), &ledger.Image{BestAngle: true}
	batch, seen := together(smallOrder("plain", 0), r), []*ledger.Sighting{{Start: w.start + 5*hourS, End: w.start + 6*hourS}}
	batch.GetTogether().Orders[1].Sightings = seen
	w.must(w.do(0, batch).Err)
	w.do(0, deciding(&ledger.Decide{Turn: w.nations[0].Waitlist().LastTurn(), Sightings: seen, PassedOver: &ledger.Missing{Partners: []int32{2}}}))
	if steep := w.orderNamed("steep"); !slices.Equal(steep.GetPassedOver().GetPartners(), []int32{2}) || w.orderNamed("plain").PassedOver != nil {
		t.Errorf("got %v", steep)
	}
	w.compareTwins()
}

// The two orders fall into different entries, and the stations had only the first when the nation lost its disks.
func TestAReplacementThatTheCopyHasHalfOfIsGrantedAgain(t *testing.T) {
	w := acquainted(t)
	w.ordering(smallOrder("old", w.start+9*hourS))
	replacement := smallOrder("new", w.start+10*hourS)
	replacement.Replaces = []string{"old"}
	w.ordering(replacement)
	elsewhere := w.copyOf(0)
	last := elsewhere.pieces[len(elsewhere.pieces)-1].GetRecover().GetRecords()
	last.Orders = last.Orders[:1]

	w.restore(0, store.NewMemory())
	w.readBack(0, elsewhere)
	w.newLife(0)
	w.passes(0)
	if old := w.orderNamed("old"); old.ReplacedBy != "new" || w.orderNamed("new") != nil {
		t.Fatalf("the copy has brought %v", old)
	}
	if got := w.ordering(replacement); got.Start == 0 {
		t.Errorf("its retry got %v", got)
	}
	other := smallOrder("other", w.start+11*hourS)
	if other.Replaces = replacement.Replaces; w.ordering(other).Reason != msg.Reason_NOT_REPLACEABLE {
		t.Error("the order was replaced twice")
	}
	w.compareTwins()
}

func TestATokenStillCancelsOnlyItsOwnAfterARecovery(t *testing.T) {
	w := acquainted(t)
	add := func(onlyOwn bool) error {
		token := &access.Token{Name: "desk", Role: access.Token_TASK, Hash: access.BootstrapToken("a secret").Hash, CancelsOnlyOwn: onlyOwn, RoutineOnly: true}
		return w.do(0, &ledger.Command{Does: &ledger.Command_AddToken{AddToken: token}}).Err
	}
	if w.must(errors.Join(add(true), add(true))); !errors.Is(add(false), ledger.ErrConflict) {
		t.Error("a token with more rights passed for a retry")
	}
	backup := w.nations[0].store.Clone()
	w.ordering(smallOrder("own", w.start+9*hourS))
	w.do(0, admitting(smallOrder("another's", w.start+10*hourS), false))
	elsewhere := w.copyOf(0)

	w.restore(0, backup) // old disks, since a restore from a backup revokes every token
	w.readBack(0, elsewhere)
	w.newLife(0)
	if !access.Find(w.nations[0].store, "desk").RoutineOnly {
		t.Error("it has gained the right to send urgent orders")
	}
	for id, want := range map[string]error{"own": nil, "another's": ledger.ErrAnotherDesks} {
		if err := w.do(0, &ledger.Command{By: "desk", Does: &ledger.Command_Cancel{Cancel: id}}).Err; !errors.Is(err, want) {
			t.Errorf("cancelling %s: %v", id, err)
		}
	}
}
