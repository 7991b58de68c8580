package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/rules/keeperset"
	"accord.example/boreal/internal/rules/ledger"
)

// A disaster is a nation of one replica and three keepers, beside a partner.
type disaster struct {
	*virtualAccord
	keepers []int32
	mu      sync.Mutex
	granted map[string]int64 // the starts of the orders that were confirmed
	sent    atomic.Int64
}

func inDisaster(t *testing.T, test func(*disaster)) {
	inVirtualTimeWith(t, 2, 1, 6, func(a *virtualAccord) {
		d := &disaster{virtualAccord: a, keepers: keeperset.Stations(a.charter, 0), granted: map[string]int64{}}
		if len(d.keepers) != 3 {
			t.Fatalf("the keepers are %v", d.keepers)
		}
		d.mustGrant(a.nodes[0][0])
		test(d)
	})
}

func (d *disaster) order(n *Node) error {
	request := &ledger.Request{Id: fmt.Sprint(d.sent.Add(1)), DurationS: 1, NotBefore: d.charter.Start.Add(10 * time.Hour).Unix()}
	o, err := n.Submit(d.Context(), request, "")
	if err != nil {
		return err
	} else if o.Start == 0 {
		return fmt.Errorf("it is refused as %s", o.Reason.Word())
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for id, start := range d.granted {
		if start == o.Start<<8|int64(o.Satellite) {
			d.Errorf("orders %s and %s have one window", id, request.Id)
		}
	}
	d.granted[request.Id] = o.Start<<8 | int64(o.Satellite)
	return nil
}

func (d *disaster) mustGrant(n *Node) {
	d.Helper()
	until(d.T, "an order is granted", func() bool { return d.order(n) == nil })
}

// load sends orders until the function that it returns is called.
func (d *disaster) load(n *Node) (stop func()) {
	var done atomic.Bool
	var desks sync.WaitGroup
	for range 3 {
		desks.Go(func() {
			for ; !done.Load(); time.Sleep(150 * ms) {
				_ = d.order(n)
			}
		})
	}
	return func() { done.Store(true); desks.Wait() }
}

// elsewhere is a machine with an empty disk. Nobody calls it, so earlier replicas can run on.
func (d *disaster) elsewhere() (*host, Config) {
	on, config := &host{Network: d.under}, d.nodes[0][0].config
	config.Dir, config.Network, config.Listen = d.TempDir(), on, d.under.Address()
	return on, config
}

func (d *disaster) recovered(on *host, config Config) *Node {
	d.Helper()
	began := time.Now()
	_, err := Recover(d.Context(), config)
	d.must(err)
	n := d.run(on, config)
	if d.mustGrant(n); time.Since(began) > 30*time.Second {
		d.Errorf("it took %v to grant again", time.Since(began))
	}
	d.expectAll(n)
	return n
}

func (d *disaster) expectAll(n *Node) {
	d.Helper()
	d.mu.Lock()
	defer d.mu.Unlock()
	found := 0
	d.must(n.Browse(d.Context(), func(a ledger.Archive) error {
		for o := range a.Orders(ledger.Listing{}) {
			if start, ok := d.granted[o.Request.Id]; ok && start == o.Start<<8|int64(o.Satellite) && !o.State.Ended() && o.Mandate <= 1 {
				found++
			}
		}
		return nil
	}))
	if found != len(d.granted) || n.Halted() {
		d.Errorf("%d of %d confirmed orders stand; halted: %v", found, len(d.granted), n.Halted())
	}
}

func (d *disaster) expectRefused(config Config, why string) {
	d.Helper()
	if _, err := Recover(d.Context(), config); err == nil || !strings.Contains(err.Error(), why) {
		d.Fatalf("got %v, and not %q", err, why)
	}
	d.must(replica.CheckNoDisk(config.Dir))
}

// harm restarts one of the keepers, and changes its disk meanwhile.
func (d *disaster) harm(keeper int, change func(copy, log string)) {
	i := int(d.keepers[keeper])
	d.stopStations[i]()
	change(filepath.Join(d.stationDirs[i], "copies", fmt.Sprint("nation-0-at-", i)), filepath.Join(d.stationDirs[i], "copies", fmt.Sprint("log-at-", i)))
	d.startStation(i)
}

func (d *disaster) wipe(keeper int) {
	d.harm(keeper, func(copy, log string) { d.must(errors.Join(os.RemoveAll(copy), os.RemoveAll(log))) })
}

// A fence is a machine's network, on which some addresses can't be reached.
type fence struct {
	*host
	barred sync.Map
}

func (f *fence) Dial(ctx context.Context, address string) (net.Conn, error) {
	barred := func() bool { _, ok := f.barred.Load(address); return ok }
	if barred() {
		return nil, errors.New("no route")
	}
	conn, err := f.host.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return lossy{conn, barred}, nil
}

// fenced restarts the nation's replica behind a fence, and returns what bars some keepers to it.
func (d *disaster) fenced() (n *Node, bar func(keepers ...int)) {
	old := d.nodes[0][0]
	d.stops[old]()
	config, f := old.config, &fence{host: d.hosts[old]}
	config.Network = f
	n = d.run(f.host, config)
	d.mustGrant(n)
	return n, func(keepers ...int) {
		f.barred.Clear()
		for _, keeper := range keepers {
			f.barred.Store(d.charter.Stations[d.keepers[keeper]].Address, true)
		}
	}
}

func TestANationThatLosesItsDisksUnderLoadGoesOnWithEveryOrder(t *testing.T) {
	inDisaster(t, func(d *disaster) {
		n := d.nodes[0][0]
		for range 2 { // the second time from the first recovery's own base
			stop := d.load(n)
			time.Sleep(3*time.Second + 70*ms)
			d.stops[n]()
			stop()
			n = d.recovered(d.elsewhere())
		}
	})
}

func TestARecoveryTakesTheBaseFromOneKeeperAndTheLogsEndFromAnother(t *testing.T) {
	inDisaster(t, func(d *disaster) {
		n := d.nodes[0][0]
		d.stopStations[d.keepers[0]]()
		d.mustGrant(n)
		d.stops[n]()
		d.startStation(int(d.keepers[0]))
		d.stopStations[d.keepers[1]]()
		d.harm(2, func(_, log string) { d.must(os.Remove(filepath.Join(log, "base"))) })
		d.recovered(d.elsewhere())
	})
}

func TestReplicasThatStillRunConfirmNothingAfterARecovery(t *testing.T) {
	inDisaster(t, func(d *disaster) {
		old := d.nodes[0][0]
		stop := d.load(old)
		time.Sleep(time.Second)
		n := d.recovered(d.elsewhere())
		stop()
		if err := d.order(old); err == nil || !old.Restored() {
			t.Errorf("the earlier replica answers %v, and knows that it is replaced: %v", err, old.Restored())
		}
		d.expectAll(n)
	})
}

// The earlier replica keeps one keeper that the recovery never reaches, and finds a second that has lost the claim with its disk.
func TestAnEmptiedKeeperGivesFencedReplicasNoQuorum(t *testing.T) {
	inDisaster(t, func(d *disaster) {
		old, bar := d.fenced()
		bar(0, 1)
		_ = d.order(old) // which only the third keeper gets
		on, config := d.elsewhere()
		on.lost.Store(d.charter.Stations[d.keepers[2]].Address)
		n := d.recovered(on, config)
		d.stops[n]()
		d.wipe(1)
		bar(0)
		for range 10 {
			if time.Sleep(3 * time.Second); d.order(old) == nil {
				t.Fatal("the earlier replica has confirmed an order")
			}
		}
		d.stops[old]()
		on.lost.Store("")
		n = d.run(on, config)
		d.mustGrant(n) // so the third keeper's unconfirmed end halts nothing
		d.expectAll(n)
	})
}

func TestReplicasThatAreCutFromTheirKeepersAnswerNoReadOnceARecoveryHasEnded(t *testing.T) {
	inDisaster(t, func(d *disaster) {
		old, bar := d.fenced()
		time.Sleep(5 * time.Second)
		bar(0, 1, 2)
		_, config := d.elsewhere()
		_, err := Recover(d.Context(), config)
		d.must(err)
		if err := old.Confirm(d.Context(), func() error { return nil }); err == nil {
			t.Error("the earlier replica still tells of its ledger")
		}
	})
}

func TestOldDisksHaltAndARecoveryBringsWhatTheyLack(t *testing.T) {
	inDisaster(t, func(d *disaster) {
		config, start := d.nodes[0][0].config, d.stop(0, 0)
		on, old := d.elsewhere()
		d.must(os.CopyFS(old.Dir, os.DirFS(config.Dir)))
		n := start()
		d.mustGrant(n)
		d.stops[n]()
		n = d.run(on, old)
		if time.Sleep(10 * time.Second); d.order(n) == nil {
			t.Fatal("old disks have confirmed an order")
		}
		d.stops[n]()
		if _, err := Recover(d.Context(), old); err == nil || !strings.Contains(err.Error(), "move it away") {
			t.Errorf("a recovery over a disk got %v", err)
		}
		d.recovered(d.elsewhere())
	})
}

func TestARecoveryThatMightLoseAnOrderIsRefusedAndStopsNobody(t *testing.T) {
	for why, harm := range map[string]func(*disaster){
		"did not answer":    func(d *disaster) { d.stopStations[d.keepers[1]](); d.stopStations[d.keepers[2]]() },
		"has lost its disk": func(d *disaster) { d.wipe(1); d.wipe(2) },
		"no keeper's log leads to": func(d *disaster) {
			for _, keeper := range []int{1, 2} {
				d.harm(keeper, func(_, log string) { d.must(os.RemoveAll(log)) })
			}
		},
	} {
		t.Run(why, func(t *testing.T) {
			inDisaster(t, func(d *disaster) {
				d.stopStations[d.keepers[0]]()
				d.mustGrant(d.nodes[0][0])
				start := d.stop(0, 0)
				d.startStation(int(d.keepers[0]))
				harm(d)
				_, config := d.elsewhere()
				d.expectRefused(config, why)
				for keeper := range d.keepers {
					d.harm(keeper, func(string, string) {})
				}
				d.mustGrant(start())
			})
		})
	}
}

// The power fails everywhere in the middle of a flush, which has reached some of each keeper's files.
func TestARecoveryOutlastsAPowerCutAtEveryKeeper(t *testing.T) {
	for name, cuts := range map[string]struct{ copyBy, logBy int64 }{"a torn copy": {20, 0}, "a copy without its log": {0, 1 << 20}, "both torn": {20, 20}} {
		t.Run(name, func(t *testing.T) {
			inDisaster(t, func(d *disaster) {
				n := d.nodes[0][0]
				time.Sleep(time.Second)
				newest := func(keeper int, kind, folder string) (path string, size int64) {
					i := d.keepers[keeper]
					path = filepath.Join(d.stationDirs[i], "copies", fmt.Sprint(kind, "-at-", i), folder, "0000000001")
					info, err := os.Stat(path)
					d.must(err)
					return path, info.Size()
				}
				var logBefore [3]int64
				for keeper := range d.keepers {
					_, logBefore[keeper] = newest(keeper, "log", "pieces")
				}
				_, err := n.Submit(d.Context(), &ledger.Request{Id: "unanswered", DurationS: 1, NotBefore: d.charter.Start.Add(20 * time.Hour).Unix()}, "")
				d.must(err)
				d.stops[n]()
				for keeper := range d.keepers {
					d.harm(keeper, func(string, string) {
						path, size := newest(keeper, "nation-0", "")
						d.must(os.Truncate(path, size-cuts.copyBy))
						path, size = newest(keeper, "log", "pieces")
						d.must(os.Truncate(path, max(size-cuts.logBy, logBefore[keeper])))
					})
				}
				d.recovered(d.elsewhere())
			})
		})
	}
}

func TestOfTwoRecoveriesAtOnceAtMostOneGoesOn(t *testing.T) {
	inDisaster(t, func(d *disaster) {
		d.stop(0, 0)
		var both sync.WaitGroup
		var serving atomic.Int32
		for range 2 {
			on, config := d.elsewhere()
			both.Go(func() {
				if _, err := Recover(d.Context(), config); err != nil {
					return
				}
				d.mu.Lock()
				n := d.run(on, config)
				d.mu.Unlock()
				if time.Sleep(15 * time.Second); d.order(n) == nil {
					serving.Add(1)
				}
			})
		}
		if both.Wait(); serving.Load() > 1 {
			t.Error("both confirm orders")
		}
		d.recovered(d.elsewhere())
	})
}
