package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/node/offsite"
	"accord.example/boreal/internal/platform/bubble"
	"accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/access"
	"accord.example/boreal/internal/rules/ledger/witness"
	"accord.example/boreal/internal/wire"
)

func TestEveryReplicaAnswersAtOnceWithAnyOneStationOfThreeDown(t *testing.T) {
	withFreezableNation(t, func(f *freezable) {
		for down := range f.stopStation {
			start := f.stopStation[down]()
			for i, n := range f.nodes {
				began := time.Now()
				if _, err := f.order(n, fmt.Sprint(down, "-", i)); err != nil || time.Since(began) > 25*time.Millisecond {
					f.Errorf("with station %d down, replica %d took %v (%v)", down, i, time.Since(began), err)
				}
			}
			if time.Sleep(10 * time.Second); !f.nodes[0].Status().Ready {
				f.Error("it is not ready:", f.nodes[0].Status().Waiting)
			}
			start()
			time.Sleep(2 * time.Second)
		}
	})
}

// watchOrder begins a watch with the order that has an id.
func watchOrder(ctx context.Context, n *Node, id string) (o *ledger.Order, changes <-chan ledger.News, err error) {
	changes, err = n.Watch(ctx, false, func(saved ledger.Archive) error { o = saved.Find(id); return nil })
	return o, changes, err
}

func TestWithoutMostStationsNoBatchIsAnswered(t *testing.T) {
	for name, submit := range map[string]func(context.Context, *Node, []*ledger.Request) ([]*ledger.Order, error){
		"in parts": func(ctx context.Context, n *Node, requests []*ledger.Request) ([]*ledger.Order, error) {
			orders, errs := n.SubmitAll(ctx, requests, "")
			return orders, errs[0]
		},
		"all or nothing": func(ctx context.Context, n *Node, requests []*ledger.Request) ([]*ledger.Order, error) {
			return n.SubmitTogether(ctx, requests, "")
		},
	} {
		t.Run(name, func(t *testing.T) {
			withFreezableNation(t, func(f *freezable) {
				batch := func() []*ledger.Request { return []*ledger.Request{{Id: "a", DurationS: 1}, {Id: "b", DurationS: 1}} }
				_, start := f.stopStation[0](), f.stopStation[2]()
				orders, err := submit(f.Context(), f.nodes[0], batch())
				if lack, ok := errors.AsType[*QuorumError](err); !ok || lack.TurnedAway || cmp.Or(orders...) != nil {
					f.Errorf("it answered %v (%v)", orders, err)
				}
				start()
				time.Sleep(2 * time.Second)
				if orders, err := submit(f.Context(), f.nodes[0], batch()); err != nil || orders[0].Serial != 1 || orders[1].Serial != 2 {
					f.Errorf("the retry got %v (%v)", orders, err)
				}
			})
		})
	}
}

func TestWithoutMostStationsNoOrderIsAnsweredOrWatchedAndItsRetrySettlesIt(t *testing.T) {
	for asked := range 3 {
		t.Run(fmt.Sprint(asked), func(t *testing.T) {
			withFreezableNation(t, func(f *freezable) {
				n := f.nodes[asked]
				_, changes, err := watchOrder(f.Context(), n, "")
				if err != nil {
					f.Fatal(err)
				}
				_, start := f.stopStation[0](), f.stopStation[2]()
				o, err := f.order(n, "unknown")
				if lack, ok := errors.AsType[*QuorumError](err); !ok || lack.TurnedAway || o != nil || !errors.Is(err, ErrUnavailable) {
					f.Errorf("replica %d answered %v (%v)", asked, o, err)
				}
				if changed, open := <-changes; open {
					f.Error("a watch showed", changed)
				}
				time.Sleep(time.Second)
				if o, _, err := watchOrder(f.Context(), n, "unknown"); err == nil {
					f.Error("a new watch began with", o)
				}
				_, errs := n.SubmitAll(f.Context(), []*ledger.Request{{Id: "turned-away", DurationS: 5}}, "")
				if lack, ok := errors.AsType[*QuorumError](errs[0]); !ok || !lack.TurnedAway || !slices.Equal(lack.Missing, []int32{0, 2}) || n.Status().Ready {
					f.Errorf("the next order got %v, and the replica's status is %+v", errs[0], n.Status())
				}
				start()
				time.Sleep(time.Second)
				if o, err := f.order(n, "unknown"); o.GetSerial() != 1 {
					f.Errorf("the retry got %v (%v)", o, err)
				}
				if o, _, err := watchOrder(f.Context(), n, "turned-away"); o != nil || err != nil {
					f.Errorf("the order that was turned away is %v (%v)", o, err)
				}
			})
		})
	}
}

func TestARequestWhoseOwnTimeRanOutDoesNotBlameTheStations(t *testing.T) {
	withFreezableNation(t, func(f *freezable) {
		n := f.nodes[f.nodes[0].replica.Status().Leader]
		ctx, cancel := context.WithTimeout(f.Context(), time.Second)
		defer cancel()
		time.Sleep(time.Second) // as behind a slow commit
		err := n.Confirm(ctx, func() error {
			_, err := n.Do(f.Context(), &ledger.Command{Does: &ledger.Command_AddToken{AddToken: access.BootstrapToken("secret")}})
			return err
		})
		if _, blamed := errors.AsType[*QuorumError](err); blamed || !errors.Is(err, ErrUnavailable) {
			f.Errorf("with every station up, it got: %v", err)
		}
	})
}

func TestAReplicaWithAnotherHistoryIsNotToldThatItIsSafe(t *testing.T) {
	withFreezableNation(t, func(f *freezable) {
		leader := f.nodes[0].replica.Status().Leader
		conn, err := f.nodes[(leader+1)%3].dialSibling(leader)
		if err != nil {
			f.Fatal(err)
		}
		defer conn.Close()
		if _, err := wire.NewSiblingClient(conn).Safe(f.Context(), &wire.SafeRequest{Position: 1, Hash: make([]byte, 32)}); err == nil {
			f.Error("the leader went by the position alone")
		}
	})
}

// loseStation has a replica lose all that goes to and from its nation's only station.
func (a *virtualAccord) loseStation(n *Node) (undo func()) {
	a.hosts[n].lost.Store(a.charter.Stations[n.Nation()].Address)
	return func() { a.hosts[n].lost.Store("") }
}

func (a *virtualAccord) farOrder(n *Node) (*ledger.Order, error) {
	return n.Submit(a.Context(), &ledger.Request{Id: "far", DurationS: 1, NotBefore: a.charter.Start.Add(30 * time.Hour).Unix()}, "")
}

func TestALeaderThatAloneHasLostItsStationSendsTheCopyThroughASibling(t *testing.T) {
	inVirtualTime(t, 1, 3, func(a *virtualAccord) {
		leader := a.nodes[0][a.nodes[0][0].replica.Status().Leader]
		a.loseStation(leader)
		if _, err := a.farOrder(leader); err != nil {
			a.Error(err)
		}
	})
}

func TestNoPartnerHearsOfAGrantThatItsOwnersStationLacks(t *testing.T) {
	inVirtualTime(t, 2, 1, func(a *virtualAccord) {
		owner, partner := a.nodes[0][0], a.nodes[1][0]
		a.loseStation(owner)
		o, err := a.farOrder(owner)
		if heard := partner.feed.Partner(0).Claims.Position; err == nil || owner.feed.OwnClaims() == 0 || heard != 0 {
			a.Errorf("the desk got %v (%v), and the partner has %d of %d claims", o, err, heard, owner.feed.OwnClaims())
		}
	})
}

func TestNoBookingLeavesBeforeItIsSafeOrOnceItsLedgerHasHalted(t *testing.T) {
	for _, halts := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			var gate offsite.Gate
			ln, safe, ended := newLine(new(stations), 0), make(chan []*wire.ToStation, 1), make(chan error)
			ctx, stop := context.WithCancel(t.Context())
			hold, end := gate.Hold(), offsite.Mark{Position: 1}
			go func() { ended <- ln.release(ctx, hold, new(mailbox[*wire.ToStation]), safe) }()
			gate.Note(end, false, false)
			ln.stream, ln.unsent[bookingKey{}] = 1, new(wire.Booking)
			ln.replies <- new(wire.Reply)
			ln.awake.Ring()
			if time.Sleep(time.Minute); len(safe) > 0 {
				t.Fatal("it left at once")
			}
			gate.Note(end, halts, false)
			hold.Raise(end.Position)
			time.Sleep(time.Second)
			stop()
			if err := <-ended; halts && (err == nil || len(safe) > 0) || !halts && (len(safe) == 0 || len(<-safe) != 2) {
				t.Errorf("if the ledger halts (%v), the line ends with %v, or sends the wrong messages", halts, err)
			}
		})
	}
}

func TestNoDeedCountsWhileTheStationOfItsGiverOrItsWitnessLacksIt(t *testing.T) {
	for cutOff := range 2 {
		t.Run(fmt.Sprint(cutOff), func(t *testing.T) {
			inVirtualTime(t, 2, 1, func(a *virtualAccord) {
				heal := a.loseStation(a.nodes[cutOff][0])
				give := &ledger.Give{Receiver: 1, Hour: a.charter.Start.Unix()/escrow.HourS + 10, EnergyJ: 1000}
				given, err := a.nodes[0][0].Do(a.Context(), &ledger.Command{Does: &ledger.Command_Give{Give: give}})
				a.must(err)
				counts := func() (counts bool) {
					a.nodes[1][0].look(func(l *ledger.Ledger) { counts = l.HasDeed(given.Deed.Slot(), given.Deed.ID) })
					return counts
				}
				if time.Sleep(10 * time.Second); counts() {
					a.Errorf("it counts, though nation %d has lost its station", cutOff)
				}
				heal()
				if time.Sleep(10 * time.Second); !counts() {
					a.Errorf("it doesn't count, though nation %d has its station back", cutOff)
				}
			})
		})
	}
}

// If the giver's disks went back, a witness would hold a place for a deed that the giver has forgotten.
func TestNoPleaLeavesBeforeItsDebitIsSafe(t *testing.T) {
	inVirtualTime(t, 2, 1, func(a *virtualAccord) {
		giver, signer := a.nodes[0][0], a.nodes[1][0]
		heal := a.loseStation(giver)
		given, err := giver.Do(a.Context(), &ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{
			Receiver: 1, Hour: a.charter.Start.Unix()/escrow.HourS + 10, EnergyJ: 1000,
		}}})
		a.must(err)
		d := given.Deed
		rival := &witness.Witness{Mandate: d.ID.Mandate, Key: a.charter.Nations[0].Key, Deeds: []*witness.Pleaded{{
			Satellite: int32(d.Satellite), Hour: d.Hour, Mandate: d.ID.Mandate, After: d.After.Number, Number: d.ID.Number, Receiver: 1,
		}}}
		recorded := func() bool { // if the witness has no record, it would take another deed in that place
			free := false
			signer.look(func(l *ledger.Ledger) { _, free = l.Witnessed(disk.Reader(signer.machine.db), rival) })
			return !free
		}
		if time.Sleep(10 * time.Second); recorded() {
			a.Error("the witness has recorded a deed that the giver's station lacks")
		}
		heal()
		if time.Sleep(10 * time.Second); !recorded() {
			a.Error("the witness has no record, though the giver has its station back")
		}
	})
}

func TestPartnersTakeANationWithoutItsStationsForDown(t *testing.T) {
	inVirtualTime(t, 2, 1, func(a *virtualAccord) {
		heal := a.loseStation(a.nodes[1][0])
		for _, want := range []health.State{health.Down, health.Up} {
			if time.Sleep(10 * time.Second); a.nodes[0][0].Partners()[1].State != want {
				a.Errorf("it is %v, not %v", a.nodes[0][0].Partners()[1].State, want)
			}
			heal()
		}
	})
}

func TestSlowStationsLengthenAGrantsNotice(t *testing.T) {
	withFreezableNation(t, func(f *freezable) {
		f.stopStation[0]()
		time.AfterFunc(time.Second, f.stopStation[1]())
		if _, err := f.order(f.nodes[0], "slow"); err != nil || f.nodes[0].ration.delay(time.Now()) < time.Second {
			f.Errorf("after a wait of a second the notice is longer by %v (%v)", f.nodes[0].ration.delay(time.Now()), err)
		}
	})
}

func TestANationWhoseStartHasReadNoQuorumAbstains(t *testing.T) {
	inVirtualTime(t, 2, 1, func(a *virtualAccord) {
		a.loseStation(a.nodes[1][0])
		n := a.stop(1, 0)()
		if <-n.copy.Checked(); n.CheckQuorum() != nil || !n.abstains() {
			a.Errorf("before any station counts as missing (%v), it abstains: %v", n.CheckQuorum(), n.abstains())
		}
	})
}
