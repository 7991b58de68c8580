package breakdown

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/audit"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/world/charter"
)

const milli = time.Millisecond

// A scene is a made-up run of five nations, each with three replicas and three stations. A flush takes 1 ms, and a local round trip 2.
type scene struct {
	header workload.Header
	record.Record
	orders []Order
}

func newScene() *scene {
	s := &scene{header: workload.Header{Nations: 5, RTTMs: 80}}
	s.Charter = &charter.Charter{Nations: slices.Repeat([]charter.Nation{{Replicas: make([]charter.Replica, 3)}}, 5)}
	for i := range 15 {
		s.Charter.Stations = append(s.Charter.Stations, charter.Station{Nation: i % 5})
	}
	s.Machines = []record.Machine{{Name: "m", Flush: new(1 * milli), RoundTrip: new(2 * milli)}}
	return s
}

func (s *scene) table() *Table { return Make(s.header, &s.Record, s.orders) }

// send adds an order and its attempts. The last attempt has the answer, unless the order waits for ever.
func (s *scene) send(o Order, attempts ...record.Exchange) {
	o.ID = fmt.Sprint(len(s.orders))
	if attempts == nil {
		attempts = []record.Exchange{{Ready: o.Due, Sent: o.Due, Answered: o.Due + o.Wait}}
	}
	for i, x := range attempts {
		if x.Verb, x.Nation, x.ID, x.Due = record.Submit, o.Nation, o.ID, o.Due; i == len(attempts)-1 && o.Wait != audit.Forever {
			x.Status, x.Order = 201, &record.Order{}
		}
		s.Exchanges = append(s.Exchanges, x)
	}
	s.orders = append(s.orders, o)
}

// spend adds an order whose whole wait was one span.
func (s *scene) spend(nation int, due time.Duration, span record.Span) {
	s.send(Order{Nation: nation, Due: due, Wait: span.Took, Held: true},
		record.Exchange{Ready: due, Sent: due, Answered: due + span.Took, Timing: &record.Timing{Spans: []record.Span{span}}})
}

func wantLines(t *testing.T, table *Table, lines ...string) {
	t.Helper()
	if _, err := json.Marshal(table); err != nil {
		t.Error(err)
	}
	text := table.Markdown()
	for _, line := range lines {
		if !strings.Contains(text, line) {
			t.Errorf("no %q in:\n%s", line, text)
		}
	}
}

func TestALimitCountsTheLinksAndFlushesThatAnOrderHadToCross(t *testing.T) {
	far := func(s *scene) {
		s.header.FsyncMs, s.header.ReplicaRTTMs, s.header.StationRTTMs = 4, 15, []float64{600, 20, 100}
	}
	regions := func(s *scene) {
		s.header.Regions, s.header.RegionRTTMs = []int{0, 0, 0, 0, 1}, [][]float64{{20, 200}, {200, 20}}
	}
	for _, c := range []struct {
		name    string
		change  func(*scene)
		lenders []int
		wantMs  float64
	}{
		{"held quota", func(*scene) {}, nil, 2 + 3},
		{"one replica and no station", func(s *scene) { s.Charter.Nations[0].Replicas, s.Charter.Stations = make([]charter.Replica, 1), nil }, nil, 2 + 1},
		{"replicas apart", func(s *scene) { s.header.ReplicaRTTMs = 15 }, nil, 2 + 1 + 17},
		{"the second of three stations", far, nil, 2 + 5 + 102},
		{"three crossings and three saves", func(*scene) {}, []int{1}, 2 + 3*41 + 3*3},
		{"a loan with far stations", far, []int{1}, 2 + 3*41 + 3*107},
		{"a far witness is not needed", regions, []int{1}, 2 + 3*11 + 3*3},
		{"the farthest lender", regions, []int{1, 4}, 2 + 101 + 101 + 11 + 3*3},
		{"a slow borrower", func(s *scene) { s.header.SlowNations = []workload.SlowNation{{Nation: 0, RTTMs: 600}} }, []int{1}, 2 + 301 + 41 + 301 + 3*3},
	} {
		s := newScene()
		c.change(s)
		s.send(Order{Wait: time.Duration(2*c.wantMs) * milli, Lenders: c.lenders})
		if w := s.table().Waits[0]; w.LimitMs.P50 != c.wantMs || w.Times.P50 != 2 {
			t.Errorf("%s: the limit is %v ms and the wait %v times that; want %v and 2", c.name, w.LimitMs.P50, w.Times.P50, c.wantMs)
		}
	}
}

func TestOnlyAGrantThatLackedQuotaHasTheReplicasLenderInItsLimit(t *testing.T) {
	for _, c := range []struct {
		order  Order
		wantMs float64
	}{{Order{}, 134}, {Order{Held: true}, 5}, {Order{Class: audit.Refused}, 5}} {
		s := newScene()
		c.order.Wait = time.Second
		s.send(c.order, record.Exchange{Answered: time.Second, Timing: &record.Timing{Spans: []record.Span{{Phase: "lender", Lender: new(1), Took: time.Second}}}})
		if got := s.table().Waits[0].LimitMs.P50; got != c.wantMs {
			t.Errorf("%+v has a limit of %v ms, want %v", c.order, got, c.wantMs)
		}
	}
}

func TestTimeThatTheReplicaDidNotSeeIsShown(t *testing.T) {
	account := func(joined time.Duration) *record.Timing {
		return &record.Timing{Joined: joined, Spans: []record.Span{{Phase: "lender", Took: 30 * milli}, {Phase: "commit", Took: 10 * milli}}}
	}
	for _, c := range []struct {
		name     string
		wait     time.Duration
		attempts []record.Exchange
		want     map[string]float64
	}{
		{"late, queued, turned away, lost and struck", 400 * milli, []record.Exchange{
			{Ready: 3 * milli, Sent: 10 * milli, Answered: 11 * milli, Status: 429},
			{Sent: 110 * milli, Answered: 111 * milli, Status: 503},
			{Sent: 160 * milli, Answered: time.Second},
			{Sent: 355 * milli, Answered: 400 * milli, Timing: account(0)},
		}, map[string]float64{late: 3, heldBack: 7, turnedAway: 100, retries: 50, struck: 195, network: 5, "lender": 30, "commit": 10}},
		{"a repeat joins its order", 42 * milli, []record.Exchange{
			{Answered: time.Second}, {Sent: 25 * milli, Answered: 42 * milli, Timing: account(24 * milli)},
		}, map[string]float64{retries: 1, network: 1, "lender": 30, "commit": 10}},
		{"an account is longer than the wait", 25 * milli, []record.Exchange{{Answered: 25 * milli, Timing: account(15 * milli)}},
			map[string]float64{"lender": 15, "commit": 10}},
		{"no account", 25 * milli, []record.Exchange{{Ready: milli, Sent: milli, Answered: 25 * milli}}, map[string]float64{late: 1, untimed: 24}},
		{"no answer", audit.Forever, []record.Exchange{{Answered: milli, Status: 429}, {Sent: 50 * milli, Answered: 90 * milli}},
			map[string]float64{turnedAway: 50, noAnswer: 40}},
	} {
		s := newScene()
		s.Faults = []record.Fault{{Do: record.Pause, Nations: []int{0}, From: 170 * milli, To: time.Second}, {Do: record.Cut, Nations: []int{1}, To: time.Second}}
		s.send(Order{Wait: c.wait}, c.attempts...)
		if got := s.table().Bands[0].PhasesMs; !maps.Equal(got, c.want) {
			t.Errorf("%s: the phases are %v, want %v", c.name, got, c.want)
		}
	}
}

func TestPhasesAddUpToTheWaitWhateverTheAttempts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() time.Duration { return time.Duration(random.IntN(50)) * milli }
	for range 2000 {
		s, attempts := newScene(), make([]record.Exchange, 1+random.IntN(4))
		for i := range attempts {
			x := &attempts[i]
			x.Ready, x.Sent, x.Status = draw(), draw(), 429*random.IntN(2)
			if x.Answered = x.Sent + draw(); random.IntN(4) > 0 {
				x.Timing = &record.Timing{Joined: draw(), Spans: []record.Span{{Phase: "search", Took: draw()}, {Phase: "commit", Took: draw()}}}
			}
		}
		wait := attempts[len(attempts)-1].Answered
		s.send(Order{Wait: wait}, attempts...)
		if b := s.table().Bands[0]; b.WaitMs != ms(wait) {
			t.Fatalf("a wait of %v has the phases %v, from %+v", wait, b.PhasesMs, attempts)
		}
	}
}

func TestWaitsGoByStretchAndClass(t *testing.T) {
	s := newScene()
	s.Faults = []record.Fault{{Do: record.Cut, Nations: []int{4}, From: 15 * time.Second, To: time.Minute}}
	for i := range 1000 {
		s.send(Order{Due: time.Duration(i) * 10 * milli, Wait: 10 * milli, Held: true})
	}
	for i := range 10_000 {
		due := 10*time.Second + time.Duration(i+1)*milli
		s.send([]Order{{Due: due, Wait: 268 * milli, Lenders: []int{1}}, {Due: due, Wait: 20 * milli, Class: audit.Refused}}[i%2])
	}
	s.send(Order{Due: 20 * time.Second, Wait: audit.Forever})
	wantLines(t, s.table(),
		"11001 orders, scored or not, were due in 20.000 s of wall time. 1 were never answered, and the limit for that is 20.133 s.",
		"| calm | held quota | 1000 | 5.00, 5.00 | 10.0 | 10.0 | 10.0 | 10.0 | 2.00, 2.00 |",
		"| peak | borrowed | 2500 | 134, 134 | 268 | 268 | 268 | 268 | 2.00, 2.00 |",
		"| peak with faults | refused | 2501 | 5.00, 5.00 | 20.0 | 20.0 | 20.0 | 20.0 | 4.00, 4.00 |",
		"| peak with faults | unanswered | 1 | 5.00, 5.00 | never | never | never | never | never, never |")
}

func TestTheSlowestOrdersAndTheLastNationsNameTheirCauses(t *testing.T) {
	s := newScene()
	s.Faults = []record.Fault{{Do: record.Kill, Stations: []int{7}, From: 50 * time.Second, To: time.Minute}}
	for i := range 495 {
		s.spend([]int{0, 1, 2, 3, 4, 3, 3}[i%7], time.Duration(i)*100*milli, record.Span{Phase: "commit", Took: 4 * milli})
	}
	for range 3 {
		s.spend(1, time.Second, record.Span{Phase: "lender", Step: "ask", Lender: new(4), Took: 900 * milli})
	}
	s.spend(2, 51*time.Second, record.Span{Phase: "stations", Took: 500 * milli})
	s.spend(3, time.Second, record.Span{Phase: "search", Step: "leader", Took: 300 * milli})
	use := record.Use{To: 10 * time.Second, Cores: &record.CoreTime{UserS: 9, IdleS: 1}}
	for replica := range 3 {
		use.Replicas = append(use.Replicas, record.ReplicaUse{Nation: 1, Replica: replica, UserS: 2, KernelS: 1, CoreWaitS: new(5.0)})
	}
	s.Machines[0].Uses = []record.Use{use}
	wantLines(t, s.table(),
		"| lender | 0 | 540 |", "| commit | 4.00 | 0 |", "| **the wait** | **4.00** | **700** |",
		"| all | lender (most: ask, nation 4) | 3 of 5 | 0 |",
		"| all | stations | 1 of 5 | 1 |",
		"| its slowest 1%, ms | 4.00 | 900 | 900 | 1 |",
		"| its replicas' cores: computing (4 missing) | 0.60 | 0.60 | 0.60 | 1 |",
		"| 1 | 900 | lender (most: ask, nation 4): 1 of 1 | waiting for others, a slower machine, a full machine |",
		"| 2 | 500 | stations: 1 of 1 | a fault, waiting for others |")
	if why := explain(Nation{Orders: 200, Computing: new(1.0), Kernel: new(0.0), CoreWait: new(3.0)}, Band{N: 1}, 100, 2, false).Why; !slices.Equal(why, []string{byWork}) {
		t.Errorf("with twice the usual orders, on a machine that is crowded for all, the reasons are %v", why)
	}
}

func TestMachinesAreRankedByHowBusyTheyWere(t *testing.T) {
	s := newScene()
	s.Machines = []record.Machine{{Name: "lost"}}
	for i := range 11 {
		busyS := float64(10 - i)
		s.Machines = append(s.Machines, record.Machine{Name: fmt.Sprint("m", 10-i), DrillOnly: i == 10, Uses: []record.Use{{
			To: 5 * time.Second, Cores: &record.CoreTime{UserS: busyS, KernelS: 2, DiskS: 1, StolenS: 3, IdleS: 14 - busyS}, CoreWaitS: new(1.0), SentBytes: new(5e6),
		}}})
	}
	wantLines(t, s.table(),
		"| whole run | half: m5 | 4 | 25.0 | 10.0 | 5.00 | 15.0 | 45.0 | 20.0 | missing | 8.00 | - |",
		"| whole run | 90%: m9 | 4 | 45.0 |", "| whole run | last: m10 | 4 | 50.0 |", "| whole run | the drill's own | 4 | 0 |",
		"These machines are missing: lost.")
}

// A record of an earlier release has neither machines nor timings.
func TestWhatWasNotMeasuredIsMissingAndNotZero(t *testing.T) {
	s := newScene()
	s.Machines = nil
	wantLines(t, s.table(), "No order was due.")
	s.send(Order{Wait: 7 * milli, Held: true})
	table := s.table()
	wantLines(t, table,
		"the limit for that is missing", "| calm | held quota | 1 | missing | 7.00 | 7.00 | 7.00 | 7.00 | missing |",
		"| commit | missing | missing |", "| an attempt with no breakdown | 7.00 | 7.00 |",
		"| in the kernel, or sending | missing |", "| whole run | the Accord's | missing |")
	if text, _ := json.Marshal(table); !strings.Contains(string(text), `"limit_ms":null`) || !strings.Contains(string(text), `"kernel_cores":null`) {
		t.Errorf("the JSON is %s", text)
	}
}
