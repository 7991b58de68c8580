package compat

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"accord.example/boreal/internal/compat/fixture"
	charter44 "accord.example/boreal/internal/compat/v44/charter"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/skipindex"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Such a charter names neither witnesses nor a way to deal small shares, however small its shares are.
func TestACharterOfLedger44KeepsItsFingerprintAndItsDeal(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, nations := range []int{1, 2, 3, 7, 8, 20, 32} {
		size := charter.Size{Nations: nations, Stations: nations, Satellites: 12, Physical: nations%2 == 0, SmallShares: charter.Spread}
		for nation := range nations {
			size.Shares = append(size.Shares, 1+random.Int64N(int64(1+nation%3*150)))
		}
		c, _, err := charter.Reference(size)
		must(t, err)
		c.SmallShares = ""
		text, err := c.Marshal()
		must(t, err)
		fields, err := json.Marshal(c)
		must(t, err)
		old := new(charter44.Charter)
		must(t, json.Unmarshal(fields, old))
		oldText, err := old.Marshal()
		must(t, err)
		if !bytes.Equal(text, oldText) || c.Fingerprint() != old.Fingerprint() || c.Quorum() != old.Quorum() {
			t.Fatalf("%d nations: the text, the fingerprint or the quorum has changed", nations)
		}
		for nation := range nations {
			for satellite := range c.Satellites {
				from := c.Start.Unix() + random.Int64N(1e7)
				got := fmt.Sprint(slices.Collect(c.Dealt(satellite, nation, from, from+9000)), c.DealtBudget(satellite, nation, from/3600), c.Part(nation, 1e6), c.Witnesses(nation))
				want := fmt.Sprint(slices.Collect(old.Dealt(satellite, nation, from, from+9000)), old.Share(satellite, nation), old.Part(nation, 1e6), old.Witnesses(nation))
				if got != want {
					t.Fatalf("nation %d of %d is dealt %s of satellite %d, and was dealt %s", nation, nations, got, satellite, want)
				}
			}
		}
	}
}

// Ledger 45 rewrites no order, so the zero of each new field must be right for every earlier record.
func TestTheOrdersOfEarlierLedgersCanBePassedReplacedAndWatched(t *testing.T) {
	for version := firstVersion; version <= 44; version++ {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			t.Parallel()
			r := upgraded(t, fixture.Fixture{Ledger: version})
			archive := ledger.Archive{Reader: r.store}
			if r.ledger.Policy().GetInTurn() || r.ledger.Campaigns().Active() != nil {
				t.Fatalf("it has the policy %v, and the campaigns %v", r.ledger.Policy(), r.ledger.Campaigns().Active())
			}
			var last *ledger.Order
			for o := range archive.Orders(ledger.Listing{}) {
				if o.LaneNumber != 0 && !o.State.Ended() && o.Start > last.GetStart() {
					last = o
				}
			}
			submit := func(request *ledger.Request) *ledger.Order {
				command := &ledger.Command{By: "desk", Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request}}}
				result := r.ledger.Apply(r.store, &ledger.Batch{Now: r.ledger.Now(), Era: r.ledger.Era(), Commands: []*ledger.Command{command}}).Results[0]
				must(t, result.Err)
				return result.Order
			}
			watched := archive.EndOfNews()
			if again := submit(last.Request); again.Serial != last.Serial {
				t.Errorf("a retry of %v got %v", last, again)
			}
			urgent := submit(&ledger.Request{Id: "urgent", Satellite: last.Satellite, DurationS: 1, Urgent: true})
			passed := archive.Find(last.Request.Id)
			if urgent.WentAheadOf == 0 || passed.Start != last.Start || passed.LaneNumber <= urgent.LaneNumber || passed.Passed.GetFirstLaneNumber() != last.LaneNumber {
				t.Errorf("the urgent order is %v, and the lane's last %v", urgent, passed)
			}
			submit(&ledger.Request{Id: "replacement", Satellite: last.Satellite, DurationS: 1, Replaces: []string{last.Request.Id}})
			if replaced := archive.Find(last.Request.Id); replaced.ReplacedBy != "replacement" {
				t.Errorf("the replaced order is %v", replaced)
			}
			if news, _, err := archive.NewsAfter(watched, false, 10_000); err != nil || len(news) != 2 {
				t.Errorf("a watch from the upgrade on has %d batches (%v)", len(news), err)
			}
		})
	}
}

func TestTheOrdersOfEarlierLedgersAreFoundBeforeAndAfterTheyAreIndexed(t *testing.T) {
	for version := firstVersion; version <= 44; version++ {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			t.Parallel()
			r := upgraded(t, fixture.Fixture{Ledger: version})
			archive := ledger.Archive{Reader: r.store}
			search := func(s ledger.Search) (found []uint64, read int) {
				s.HorizonS = r.ledger.Charter().HorizonS
				for serial, o := range archive.Search(s) {
					if read++; o != nil {
						found = append(found, serial)
					}
				}
				return found, read
			}
			for ticks := 0; ; ticks++ {
				for satellite := range 3 {
					for _, states := range [][]msg.State{nil, {msg.State_EXECUTED}, {msg.State_REFUSED, msg.State_HELD}} {
						s := ledger.Search{Satellite: &satellite, States: states, Backward: ticks%2 == 0}
						want, _ := search(s)
						s.Index = new(skipindex.Filter)
						if got, _ := search(s); !slices.Equal(got, want) {
							t.Fatalf("after %d ticks, %+v found %v, not %v", ticks, s, got, want)
						}
					}
				}
				_, read := search(ledger.Search{Index: &skipindex.Filter{Label: "none"}})
				if ticks == 0 && read == 0 || ticks > 100 {
					t.Fatalf("after %d ticks, a label that no order has takes %d reads", ticks, read)
				} else if read == 0 {
					return
				}
				tick := &ledger.Command{Does: &ledger.Command_Tick{Tick: new(ledger.Tick)}}
				r.ledger.Apply(r.store, &ledger.Batch{Now: r.ledger.Now(), Era: r.ledger.Era(), Commands: []*ledger.Command{tick}})
			}
		})
	}
}

// upgraded opens the state of a fixture's first nation, and checks that no order changes in the upgrade.
func upgraded(t *testing.T, f fixture.Fixture) *replica {
	dir, s := t.TempDir(), store.NewMemory()
	must(t, f.Unpack(dir))
	c, err := charter.Load(filepath.Join(dir, fixture.AccordDir, "charter.yaml"))
	must(t, err)
	for k, value := range open(t, filepath.Join(dir, fixture.AccordDir, "data", "nation-0-replica-1", "raft", "state-*"), disk.Adder).Scan([]byte{1}, nil) {
		s.Set(slices.Clone(k), slices.Clone(value))
	}
	orders := func() (all [][]byte) {
		for o := range (ledger.Archive{Reader: s}).Orders(ledger.Listing{}) {
			all = append(all, msg.Encode(o))
		}
		return all
	}
	before, r := orders(), load(t, c, 0, s)
	for range 2 { // a Drain, and an Upgrade
		if !r.Stage().Open() {
			_, err := r.apply(msg.Encode(NextStep(r.Stage())))
			must(t, err)
		}
	}
	if before == nil || !slices.EqualFunc(before, orders(), bytes.Equal) {
		t.Fatalf("the upgrade has changed some of %d orders", len(before))
	}
	return r
}
