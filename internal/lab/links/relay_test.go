package links

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/internal/world/charter"
)

func TestMain(m *testing.M) {
	if len(os.Args) != 2 || os.Args[1] != "relay" {
		m.Run()
	} else if err := ServeRelay(); err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
}

func (r rig) relayed() rig {
	if err := r.StartRelays([]*exec.Cmd{exec.Command(os.Args[0], "relay"), exec.Command(os.Args[0], "relay")}); err != nil {
		r.Fatal(err)
	}
	return r
}

// replicaOf gives a nation a replica, and returns a rig that connects to that in place of the station.
func (r rig) replicaOf(nation int) rig {
	replica, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(func() { replica.Close() })
	c := &charter.Charter{Nations: make([]charter.Nation, 3)}
	c.Nations[nation].Replicas = []charter.Replica{{Address: replica.Addr().String()}}
	r.Reach(c)
	r.station = replica
	return r
}

func (r rig) echoFrom(nation int) time.Duration {
	near, far := r.connect(nation)
	go io.Copy(far, far)
	began := time.Now()
	near.Write([]byte{1})
	if err := hear(near, 10*time.Second); err != nil {
		r.Fatal(err)
	}
	return time.Since(began)
}

func TestDistancesInsideANationAddToItsLinks(t *testing.T) {
	const link, slowed, replicas, station = 20 * time.Millisecond, 70 * time.Millisecond, 30 * time.Millisecond, 40 * time.Millisecond
	bothWays(t, Conditions{RTT: link}, func(t *testing.T, r rig) {
		r.SetDistances(replicas, func(int) time.Duration { return station })
		r.cut(Silent, Around([]int{1}, 3)...)()
		if _, err := r.Slow([]Way{{2, 1}, {1, 2}}, Conditions{RTT: slowed}); err != nil {
			t.Fatal(err)
		}
		for nation, want := range []time.Duration{link + station, station, slowed + station} {
			if took := r.echoFrom(nation); took < want {
				t.Errorf("nation %d reached nation 1's station in %v, want %v", nation, took, want)
			}
		}
		r.cut(Silent, Around([]int{1}, 3)...)
		if took := r.replicaOf(1).echoFrom(1); took < replicas {
			t.Errorf("a sibling answered in %v", took)
		}
		if partnerBytes, stationBytes := r.Carried(); partnerBytes != 0 || stationBytes != 4 {
			t.Errorf("%d and %d bytes crossed a border, want the stations' 4", partnerBytes, stationBytes)
		}
	})
}

func TestAPartnersReplicaIsOnlyItsLinkAway(t *testing.T) {
	r := newRig(t, Conditions{}).replicaOf(1)
	r.SetDistances(time.Second, func(int) time.Duration { return time.Second })
	if to, _ := r.routeTo(0, r.station.Addr().String()); to.InsideRTT != 0 {
		t.Errorf("the route is %+v", to)
	}
}

func TestACapIsSharedWhicheverNationCalled(t *testing.T) {
	bothWays(t, Conditions{MbitS: 8}, func(t *testing.T, r rig) {
		const eachBytes = 100_000
		calling, called := r.connect(0)
		callingBack, calledBack := r.replicaOf(0).connect(1)
		began := time.Now()
		var hearing sync.WaitGroup
		for from, to := range map[net.Conn]net.Conn{calling: called, calledBack: callingBack} {
			go from.Write(make([]byte, eachBytes))
			hearing.Go(func() { io.CopyN(io.Discard, to, eachBytes) })
		}
		if hearing.Wait(); time.Since(began) < 200*time.Millisecond {
			t.Errorf("nation 0 sent nation 1 200 kB in %v, at 1 MB/s", time.Since(began))
		}
	})
}

func TestARelayThatDiesIsReported(t *testing.T) {
	r := newRig(t, Conditions{}).relayed()
	if err := r.Err(); err != nil {
		t.Fatal(err)
	}
	dead := r.relayOf(Way{0, 1}).cmd.Process
	dead.Kill()
	dead.Wait()
	if status := r.answerTo(r.ask(0, r.station.Addr().String())); status != http.StatusBadGateway || r.Err() == nil {
		t.Errorf("a connect was answered %d, and the network says %v", status, r.Err())
	}
}
