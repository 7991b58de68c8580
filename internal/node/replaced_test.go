package node

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/rostertest"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/rules/keeperset"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func moveTo(replica int, address string) *msg.RosterChange {
	return &msg.RosterChange{Does: &msg.RosterChange_Replica{Replica: &msg.Listing{Number: int32(replica), Address: address}}}
}

func TestANationsOnlyReplicaAnswersNothingOnceItIsReplaced(t *testing.T) {
	const elsewhere = "127.0.0.1:9"
	for name, change := range map[string]func(n *rostertest.Nation, address string){
		"by a key":      func(n *rostertest.Nation, _ string) { n.Make(n.NewReplicaKey(0)) },
		"by an address": func(n *rostertest.Nation, _ string) { n.Make(moveTo(0, elsewhere)) },
		"for a while":   func(n *rostertest.Nation, back string) { n.Make(moveTo(0, elsewhere)); n.Make(moveTo(0, back)) },
	} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, 2, 1, func(a *virtualAccord) {
				old, signers := a.nodes[0][0], rostertest.New(a, a.charter, a.keys, 0)
				change(signers, a.charter.Nations[0].Replicas[0].Address)
				a.must(old.endpoint.Learn(signers.Set.All()...))
				from := a.charter.Start.Unix()
				order, err := old.Submit(a.Context(), &ledger.Request{Id: "late", NotBefore: from, NotAfter: from + 86400, DurationS: 1}, "")
				if !errors.Is(err, ErrUnavailable) {
					a.Errorf("it answered %v, %v", order, err)
				}
				if err := old.Barrier(a.Context()); !errors.Is(err, ErrUnavailable) {
					a.Errorf("a read got %v", err)
				}
				if time.Sleep(5 * time.Second); a.nodes[1][0].endpoint.Rosters().Digest() != signers.Set.Digest() {
					a.Error("it has not passed the roster on")
				}
			})
		})
	}
}

func TestAReplicaThatIsMovedGivesWayToItsNewProcessThoughItStillRuns(t *testing.T) {
	inVirtualTime(t, 2, 3, func(a *virtualAccord) {
		old := a.nodes[0][a.nodes[0][0].Status().Leader]
		a.must(old.ChangeRoster(a.Context(), moveTo(old.config.Replica, a.hosts[old].Address()), ""))
		config := old.config
		config.Charter, config.Dir = a.charter.Edition(), a.TempDir()
		config.Charter.Rosters = msg.Encode(&msg.Rosters{Chains: old.Rosters().All()})
		fresh := a.run(a.hosts[old], config)
		time.Sleep(10 * time.Second)
		if s := fresh.Status(); !s.Ready {
			a.Errorf("the new process waits: %s", s.Waiting)
		}
		if err := old.replica.Barrier(a.Context()); !errors.Is(err, replica.ErrNoLeader) {
			a.Errorf("the old process is still of the group: %v", err)
		}
	})
}

// The replica has a change that was signed in an old file, and its partner has the true one.
func TestNothingIsSignedOntoARosterThatRivalsAConfirmedOne(t *testing.T) {
	inVirtualTime(t, 2, 1, func(a *virtualAccord) {
		confirmed, rival := rostertest.New(a, a.charter, a.keys, 0), rostertest.New(a, a.charter, a.keys, 0)
		own, partner := a.nodes[0][0], a.nodes[1][0]
		keeper := rosterKeeper{node: own}
		a.must(keeper.changeKeepers(a.Context(), &keeperset.Change{Does: &keeperset.Change_ChooseCentre{ChooseCentre: true}}))
		a.must(keeper.changeKeepers(a.Context(), &keeperset.Change{Does: &keeperset.Change_Free{Free: own.Keepers().Set.Alone.Version}}))
		a.must(partner.endpoint.Learn(confirmed.Make(rostertest.Removal(0))))
		a.must(own.endpoint.Learn(rival.Make(rival.NewStation("Vardo"))))
		grant := rival.NewCharterKey(2)
		start := a.stop(0, 0)
		own.config.MandateKeys = a.TempDir()
		a.must(charter.SaveKey(filepath.Join(own.config.MandateKeys, "mandate-2.key"), rival.Key))
		own = start()
		time.Sleep(10 * time.Second)
		a.Log(own.ChangeRoster(a.Context(), grant, "")) // to refuse would be right too
		if time.Sleep(10 * time.Second); !partner.endpoint.Charter().Stations[0].OutOfService {
			a.Error("the removed station is back")
		}
		if !slices.ContainsFunc(own.RosterHeard(a.Context()), func(h Heard) bool {
			return slices.Equal(h.Rival, []string{"station " + a.charter.Stations[0].Name + " is removed"})
		}) {
			a.Error("the administrator is not told what the roster lacks")
		}
		a.must(own.ChangeRoster(a.Context(), rostertest.Removal(own.ownStations()[1]), "")) // Vardo never ran, and so can't take over the copy
		a.must(own.ChangeRoster(a.Context(), rostertest.Removal(0), ""))
		a.must(own.ChangeRoster(a.Context(), grant, ""))
		if time.Sleep(10 * time.Second); partner.endpoint.Rosters().Digest() != own.Rosters().Digest() {
			a.Error("the change has been made again, and yet the new key has not ended the fork")
		}
	})
}
