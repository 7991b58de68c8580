package node

import (
	"fmt"
	"math"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
)

// A stationHost is a station's side of the network. It numbers its connections from 1, and can silently lose all that crosses some.
type stationHost struct {
	*memnet.Network
	callers        atomic.Int64
	lostFrom, lost atomic.Int64 // the first, and how many
}

func (h *stationHost) Listen(address string) (net.Listener, error) {
	listener, err := h.Network.Listen(address)
	return stationListener{listener, h}, err
}

type stationListener struct {
	net.Listener
	*stationHost
}

func (l stationListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	number := l.callers.Add(1)
	return lossy{conn, func() bool { return number >= l.lostFrom.Load() && number-l.lostFrom.Load() < l.lost.Load() }}, nil
}

// stationBytes counts what crosses borders to and from stations in some time, all through which the partner's station must be Up.
func (a *virtualAccord) stationBytes(lasts time.Duration) int64 {
	a.Helper()
	_, before := a.Carried()
	for range lasts / tickInterval {
		a.wantStation(health.Up, tickInterval)
	}
	_, after := a.Carried()
	return after - before
}

func TestALineToAPartnersStationRestsWhileThatPartnerHearsTheStation(t *testing.T) {
	inVirtualTime(t, 2, 1, func(a *virtualAccord) {
		a.fault(a.Slow(links.Around([]int{0}, 2), links.Conditions{RTT: 400 * time.Millisecond}))
		time.Sleep(5 * time.Second)
		resting := a.stationBytes(time.Minute)
		a.stop(1, 0)
		if lively := a.stationBytes(time.Minute); resting == 0 || resting > lively/5 {
			a.Errorf("two lines at rest took %d bytes, and one that was awake %d", resting, lively)
		}
	})
}

// Its nation gives it up after 1.6 s. The word of that may cost a partner some of a beat more.
func TestAFrozenStationIsSoonDownThoughItsLineRests(t *testing.T) {
	inVirtualTime(t, 2, 1, func(a *virtualAccord) {
		for range 8 {
			a.wantStation(health.Up, 5170*time.Millisecond)
			a.stationHosts[1].lost.Store(math.MaxInt64)
			a.wantStation(health.Down, 2300*time.Millisecond)
			a.stationHosts[1].lost.Store(a.stationHosts[1].callers.Load() + 1)
		}
	})
}

func TestALostConnectionThatRestsIsReplacedAsSoonAsItIsUsed(t *testing.T) {
	inVirtualTime(t, 2, 1, func(a *virtualAccord) {
		host := a.stationHosts[1]
		heal := a.fault(a.Cut(links.Around([]int{0}, 2), links.Reset))
		time.Sleep(time.Second)
		host.lostFrom.Store(host.callers.Load() + 1) // the station's own nation keeps its connection
		heal()
		for round := range 8 {
			a.wantStation(health.Up, 4130*time.Millisecond)
			callers, within := host.callers.Load(), health.LongestRest+2*time.Second
			host.lost.Store(callers + 1 - host.lostFrom.Load())
			if round > 0 {
				_, err := a.nodes[0][0].Submit(a.Context(), &ledger.Request{Id: fmt.Sprint(round), DurationS: 1}, "")
				a.must(err)
				within = 2500 * time.Millisecond
			}
			if a.wantStation(health.Up, within); host.callers.Load() == callers {
				a.Fatalf("in round %d, the leader still trusts its connection after %v", round, within)
			}
		}
	})
}

// The leader has a word of none of 500 stations, each 0.9 s away, as if it were starved.
func TestManyLinesRestWithoutAWordAndNoneIsInDoubtMeanwhile(t *testing.T) {
	watching(t, new(ledger.Tick), 0, func(t *testing.T, w termRig) {
		const roundTrip = 900 * time.Millisecond
		ln, beats, answers := w.lines[1], 0, map[int]uint64{}
		w.detector.Measured(1, roundTrip)
		for tick := range 600 {
			time.Sleep(tickInterval)
			if number, due := answers[tick]; due {
				ln.hear(&wire.FromStation{About: &wire.FromStation_Heartbeat{}, RestNumber: number}, nil)
			}
			if ln.watch(time.Now(), restWithoutWord(500), 0); len(ln.due) > 0 {
				<-ln.due
				beat := &wire.ToStation{About: &wire.ToStation_Heartbeat{}}
				ln.sending(beat)
				beats, answers[tick+int(roundTrip/tickInterval)] = beats+1, beat.RestNumber
			}
			if tick > 10 && !ln.up() {
				t.Fatalf("the station is in doubt at tick %d", tick)
			}
		}
		if beats > 33 { // one in 2 s, and a few before the first answer
			t.Errorf("it was sent %d heartbeats in a minute", beats)
		}
	})
}
