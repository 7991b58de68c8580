package node

import (
	"errors"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
)

func TestAnOrderThatCannotWaitIsTurnedAwayWithNoCommit(t *testing.T) {
	inVirtualTime(t, 2, 1, func(a *virtualAccord) {
		n, from := a.nodes[0][0], a.charter.Start.Add(5*time.Hour).Unix()
		partners := func(id string) *ledger.Request { // seconds that only a loan can bring
			for block := range a.charter.Dealt(0, 1, from, from+3600) {
				from = block.End
				return &ledger.Request{Id: id, DurationS: 1, NotBefore: block.End - 1, NotAfter: block.End, Acknowledge: ledger.Request_IN_TURN}
			}
			panic("the partner has no seconds")
		}
		saved := partners("saved")
		if o, err := n.Submit(a.Context(), saved, ""); err != nil || !o.Borrowed {
			a.Fatalf("with no backlog a loan gives %v, %v", o, err)
		}
		var decided []func(bool)
		for range 100 {
			decided = append(decided, n.backlog.Add(""))
		}
		time.Sleep(10 * time.Second)

		began, single := time.Now(), partners("single")
		commits := n.replica.Status().Commit
		_, err := n.Submit(a.Context(), single, "")
		if !errors.Is(err, ledger.ErrTooManyWaiting) || n.replica.Status().Commit != commits || time.Since(began) > 0 {
			a.Errorf("an order that needs a loan gets %v, after %d commits and %v", err, n.replica.Status().Commit-commits, time.Since(began))
		}
		n.machine.view(func(disk store.Reader) {
			if o := (ledger.Archive{Reader: disk}).Find(single.Id); o != nil {
				a.Errorf("it was saved as %v", o)
			}
		})
		if o, err := n.Submit(a.Context(), saved, ""); err != nil || !o.Borrowed {
			a.Errorf("a repeat of a granted order gets %v, %v", o, err)
		}
		if o, err := n.Submit(a.Context(), &ledger.Request{Id: "own", Satellite: 1, DurationS: 1, NotBefore: from + 24*3600}, ""); o.GetStart() == 0 {
			a.Errorf("an order on the nation's own quota gets %v, %v", o, err)
		}
		for _, end := range decided {
			end(true)
		}
		if o, err := n.Submit(a.Context(), single, ""); o.GetStart() == 0 {
			a.Errorf("once the backlog has gone, the order gets %v, %v", o, err)
		}
	})
}

func TestAFollowerThatLagsTurnsAwayNoRepeatOfASavedOrder(t *testing.T) {
	inVirtualTime(t, 2, 3, func(a *virtualAccord) {
		lead := a.nodes[0][0].replica.Status().Leader
		leader, follower := a.nodes[0][lead], a.nodes[0][(lead+1)%3]
		for range 100 {
			follower.backlog.Add("")
		}
		time.Sleep(10 * time.Second)
		from := a.charter.Start.Add(5 * time.Hour).Unix()
		block := slices.Collect(a.charter.Dealt(0, 1, from, from+3600))[0]
		request := &ledger.Request{Id: "saved", DurationS: 1, NotBefore: block.End - 1, NotAfter: block.End}

		address := a.charter.Nations[0].Replicas[(lead+1)%3].Address
		a.hosts[leader].far.Store(address, 140*time.Millisecond)
		if o, err := leader.Submit(a.Context(), request, ""); err != nil || !o.Borrowed {
			a.Fatalf("the leader gives %v, %v", o, err)
		}
		a.hosts[leader].far.Delete(address)
		if o, err := follower.Submit(a.Context(), request, ""); err != nil || !o.Borrowed {
			a.Errorf("the repeat gets %v, %v", o, err)
		}
	})
}
