package trials

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// pester sends asks to nation 0 with nation 2's key, on one stream for each entry of replicas, and
// as fast as they are taken. It returns when all are answered.
func (tr trial) pester(asks [][]*msg.Want, replicas ...int) {
	tr.Helper()
	streams, ctx := errgroup.WithContext(tr.within(10 * patience))
	var next atomic.Int64
	for _, replica := range replicas {
		conn, err := tr.endpoint(2, replica).Dial(launch.Replica(0, replica).Identity())
		tr.must(err)
		defer conn.Close()
		stream, err := wire.NewPartnerClient(conn).Borrow(ctx, grpc.WaitForReady(true))
		tr.must(err)
		streams.Go(func() error {
			for i := next.Add(1) - 1; i < int64(len(asks)); i = next.Add(1) - 1 {
				if err := stream.Send(&msg.Ask{Wants: asks[i]}); err != nil {
					return err
				}
			}
			return stream.CloseSend()
		})
		streams.Go(func() (err error) {
			for err == nil {
				_, err = stream.Recv()
			}
			if err == io.EOF {
				return nil
			}
			return err
		})
	}
	tr.must(streams.Wait())
}

// fill sends a nation more imaging orders of 5 s than some satellites could run in an hour, and counts the grants.
func (tr trial) fill(nation int, hour time.Time, satellites, each int) (granted int) {
	tr.Helper()
	for satellite := range satellites {
		requests := make([]client.Request, each)
		for i := range requests {
			requests[i] = during(fmt.Sprint(hour.Unix(), "-", satellite, "-", i), hour, 1000)
			requests[i].Satellite, requests[i].StorageMB = &satellite, 500
		}
		answers, err := tr.desks[nation].SubmitBatch(tr.ctx(), requests)
		tr.must(err)
		for _, answer := range answers {
			if answer.Order != nil && answer.Order.Window != nil {
				granted++
			}
		}
	}
	return granted
}

func TestARaidLeavesANationItsFloorAndACrisisGetsAllOfASatellite(t *testing.T) {
	satellites, hours, mostMiB := 12, 12, 300.0
	if os.Getenv("BOREAL_LONG") == "1" {
		satellites, hours, mostMiB = 240, 72, 1024
	}
	imagers := satellites * 5 / 6
	tr := start(t, launch.Config{Speed: 1, SatellitesPerProcess: satellites, Size: charter.Size{Satellites: satellites, Stations: satellites / 4}})
	tr.awaitPartners()
	crisis, near, far := tr.hour(11), tr.hour(5), tr.hour(9)

	tr.step("a crisis gets all of a satellite", func(tr trial) {
		if granted := tr.fill(1, crisis, 1, 260); granted != 252 {
			tr.Errorf("%d orders were granted, and the satellite has energy for 252", granted)
		}
	})
	tr.step("a replica reads 200 asks a second from a borrower, however many streams it opens", func(tr trial) {
		began := time.Now()
		if tr.pester(make([][]*msg.Want, 400), 0, 0, 0, 0); time.Since(began) < 2*time.Second {
			tr.Errorf("400 asks were answered in %v", time.Since(began))
		}
	})
	tr.step("everything and scraps, at every replica, cost little memory", func(tr trial) {
		// The last two come after the hours that are judged, since on a large fleet they use up the borrower's deeds.
		for _, c := range []struct {
			name                    string
			from, to, times         int // hours ahead
			everyS, lengthS, amount int64
		}{
			{"every other second", 5, 6, 1, 2, 1, 0},
			{"everything", 0, 10, 1, 3600, 3600, 1 << 40},
			{"one second in six", 10, hours, 1, 6, 1, 0},
			{"a joule at a time", 10, hours, 10, 3600, 0, 1},
		} {
			began, wants := time.Now(), []*msg.Want(nil)
			for ahead := c.from; ahead < c.to; ahead++ {
				hour, spans := tr.hour(ahead).Unix(), []*msg.Span(nil)
				for at := hour; at < hour+3600; at += c.everyS {
					spans = append(spans, &msg.Span{Start: at, End: at + c.lengthS})
				}
				for satellite := range int32(satellites) {
					wants = append(wants, &msg.Want{Satellite: satellite, Hour: hour / 3600, Time: spans, EnergyJ: c.amount, StorageMb: c.amount})
				}
			}
			fitting := min(control.MaxWants, 10_000/len(wants[0].Time))
			tr.pester(slices.Collect(slices.Chunk(slices.Repeat(wants, c.times), fitting)), 0, 1, 2)
			tr.Logf("%s took %v, and a replica has had %.0f MiB", c.name, time.Since(began), tr.accord.PeakReplicaMiB())
		}
		if peakMiB := tr.accord.PeakReplicaMiB(); peakMiB > mostMiB {
			tr.Errorf("a replica has had %.0f MiB", peakMiB)
		}
	})
	tr.step("the operator can see who asked", func(tr trial) {
		var all []byte
		for _, api := range tr.accord.APIs(0) {
			response, err := http.Get(api + "/metrics")
			tr.must(err)
			metrics, err := io.ReadAll(response.Body)
			tr.must(err)
			tr.must(response.Body.Close())
			all = append(all, metrics...)
		}
		for nation, raided := range []bool{false, false, true} {
			counted := regexp.MustCompile(`boreal_asks_at_floor_total\{borrower="` + tr.accord.Charter.Nations[nation].Name + `"\} [1-9]`)
			if counted.Match(all) != raided {
				tr.Errorf("nation %d raided: %v, and the metrics say otherwise", nation, raided)
			}
		}
	})
	tr.step("cut off, it places a quarter of what a partner that lent nothing does, and half beyond six hours", func(tr trial) {
		for nation := range 2 {
			tr.fault(tr.accord.Cut([]int{nation}, links.Reset))
		}
		for nation := range 2 {
			tr.awaitStatus(nation, "no link", func(s client.Status) bool { return s.Partners[0].Link == "none" && s.Partners[1].Link == "none" })
		}
		for hour, oneIn := range map[time.Time]int{near: 4, far: 2} {
			left, whole := tr.fill(0, hour, imagers, 90), tr.fill(1, hour, imagers, 90)
			if tr.Logf("%d against %d", left, whole); whole != 84*imagers || left*oneIn < whole || left*oneIn > whole*3/2 {
				tr.Errorf("it placed %d orders at %v, and its partner %d", left, hour, whole)
			}
		}
	})
}

func TestABorrowerHangsUpOnALenderThatNeverStopsAnswering(t *testing.T) {
	tr := start(t, launch.Config{Size: charter.Size{Nations: 2, Replicas: 1}})
	tr.awaitPartners()
	im, stopped := tr.impersonate(1, false), make(chan error, 1)
	tr.awaitStatus(0, "the impostor is heard", func(s client.Status) bool { return s.Partners[0].Link == "direct" })
	im.change(func() { im.answer, im.babble = new(msg.Answer), stopped })
	tr.denied(0, during("short", tr.hour(10), tr.shareJ()*5/4), client.Refused, "no_energy")
	select {
	case <-stopped:
	case <-tr.ctx().Done():
		t.Error("the borrower is still reading answers")
	}
}
