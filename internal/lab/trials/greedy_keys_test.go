package trials

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"google.golang.org/grpc"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// peakResidentMiB is the most memory that a nation's first replica has ever had.
func (tr trial) peakResidentMiB(nation int) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", tr.process(launch.Replica(nation, 0).Identity()).PID))
	tr.must(err)
	kiB, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s+(\d+)`).FindSubmatch(status)[1]))
	tr.must(err)
	return kiB >> 10
}

// An encodedAsk is sent as it is.
type encodedAsk []byte

func (a encodedAsk) MarshalVT() ([]byte, error) { return a, nil }
func (a encodedAsk) UnmarshalVT([]byte) error   { return nil }

func TestNeitherAStationsKeyNorAPartnersFillsAReplicasMemory(t *testing.T) {
	long(t)
	if runtime.GOOS != "linux" {
		t.Skip("it reads /proc")
	}
	tr := start(t, launch.Config{Size: charter.Size{Nations: 2, Replicas: 1}})
	tr.awaitPartners()
	station, err := wire.NewEndpoint(tr.accord.Charter, launch.Station(1).Identity(), tr.key("station-1"), "")
	tr.must(err)
	emptyWants := encodedAsk(bytes.Repeat([]byte{1<<3 | 2, 0}, wire.MaxMessageBytes/2-8))
	emptySpans := encodedAsk(msg.Encode(&msg.Ask{Wants: []*msg.Want{{Time: slices.Repeat([]*msg.Span{{}}, 32_000)}}}))
	before := tr.peakResidentMiB(0)
	for _, c := range []struct {
		from  *wire.Endpoint
		ask   encodedAsk
		calls int
	}{{station, emptyWants, 6}, {tr.endpoint(1, 0), emptyWants, 6}, {tr.endpoint(1, 0), emptyWants[:400<<10], 200}, {tr.endpoint(1, 0), emptySpans, 200}} {
		conn, err := c.from.Dial(launch.Replica(0, 0).Identity())
		tr.must(err)
		var calls sync.WaitGroup
		ctx := tr.ctx()
		for range c.calls {
			calls.Go(func() {
				_ = conn.Invoke(ctx, wire.Partner_Borrow_FullMethodName, c.ask, new(wire.Taken), grpc.WaitForReady(true))
			})
		}
		calls.Wait()
		conn.Close()
		grown := tr.peakResidentMiB(0) - before
		t.Logf("after %d asks of %d KiB from %v, the replica has grown by %d MiB", c.calls, len(c.ask)>>10, c.from.Self(), grown)
		if grown > 800 { // docs/deploy.md leaves it some 1,100 beyond its own needs
			t.FailNow()
		}
	}
	tr.awaitStatus(0, "an incident", func(s client.Status) bool {
		return slices.ContainsFunc(s.Incidents, func(i client.Incident) bool { return strings.Contains(i.Detail, "was refused") })
	})
}
