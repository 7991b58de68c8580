package trials

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/host/hosttest"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// besieged runs nations of one replica at real speed, and no other trial meanwhile.
func besieged(t *testing.T, nations, satellites int) trial {
	long(t)
	size := charter.Size{Nations: nations, Replicas: 1, Satellites: satellites}
	tr := attend(t, launchtest.Start(t, launch.Config{Size: size, SatellitesPerProcess: satellites, Speed: 1}))
	tr.awaitPartners()
	return tr
}

// checkPeakMemory holds nation 0's replica to what docs/deploy.md leaves spare, less some slack.
func (tr trial) checkPeakMemory() {
	tr.Helper()
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", tr.process(launch.Replica(0, 0).Identity()).PID))
	tr.must(err)
	kiB, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s+(\d+)`).FindSubmatch(text)[1]))
	tr.must(err)
	if tr.Logf("the replica peaked at %d MiB", kiB>>10); kiB>>10 > 700 {
		tr.Error("that is too much")
	}
}

func lacksRoom(s client.Status) bool {
	return slices.ContainsFunc(s.Incidents, func(in client.Incident) bool { return strings.Contains(in.Detail, "room is used up") })
}

func (tr trial) awaitNoRoom() {
	tr.Helper()
	tr.awaitStatus(0, "that a partner's room is used up", lacksRoom)
}

// revokeWithinTenSeconds has nations 0 and 1 vote, without waiting for each other.
func (tr trial) revokeWithinTenSeconds(nation int) {
	tr.Helper()
	for voter := range 2 {
		_, err := tr.desks[voter].Propose(tr.ctx(), client.Proposal{Kind: client.Revoke, Nation: nation})
		tr.must(err)
	}
	launchtest.Await(tr, 10*time.Second, func(ctx context.Context) error {
		for voter := range 2 {
			if motions, err := tr.desks[voter].Motions(ctx); err != nil || len(motions) == 0 || !motions[0].Carried {
				return unless(false, err, "nation %d has the motions %+v", voter, motions)
			}
		}
		return nil
	})
}

func TestWaitingDeedsDoNotFillAReplicasMemory(t *testing.T) {
	const liar, satellites = 2, 6
	tr := besieged(t, 3, satellites)
	im := tr.impersonate(liar, false)
	var entries [][]byte
	for bytes := 0; bytes < 60<<20; bytes += len(entries[len(entries)-1]) {
		slot := len(entries) / 150
		d := deed(liar, uint64(len(entries)+1), 1, tr.hour(2+slot/satellites), 0)
		d.Satellite, d.FundedBy = int32(slot%satellites), slices.Repeat([]*msg.DeedID{{Giver: liar}}, 360)
		entries = append(entries, deedNotice(im.sign(d)))
	}
	im.publish(entries...)
	tr.awaitStatus(0, "an incident, or all the deeds", func(s client.Status) bool {
		return len(s.Incidents) > 0 || s.Partners[1].Feeds.Deeds == uint64(len(entries))
	})
	tr.checkPeakMemory()
	tr.awaitNoRoom()
	tr.granted(0, during("meanwhile", tr.hour(10), 1))
	tr.revokeWithinTenSeconds(liar)
}

// The liar borrows every other second, which makes for the largest deeds.
func TestABorrowerCannotBuryTheVotesToRevokeIt(t *testing.T) {
	const liar, satellites, perAsk = 2, 240, 4
	tr := besieged(t, 3, satellites)
	tr.impersonate(liar, false).witnesses.Store(true)
	var all sync.WaitGroup
	for lender := range 2 {
		conn, err := tr.endpoint(liar, 0).Dial(launch.Replica(lender, 0).Identity())
		tr.must(err)
		defer conn.Close()
		all.Go(func() {
			ctx := tr.within(2 * patience)
			for sent := 0; sent < 2*70*satellites && ctx.Err() == nil; {
				i := 2 + sent/satellites
				hour, ask := tr.hour(i/2).Unix(), new(msg.Ask)
				var spans []*msg.Span
				for s := hour + int64(i%2); s < hour+3600; s += 2 {
					spans = append(spans, &msg.Span{Start: s, End: s + 1})
				}
				for s := range perAsk {
					ask.Wants = append(ask.Wants, &msg.Want{Satellite: int32(sent%satellites + s), Hour: hour / 3600, Time: spans})
				}
				_, err := wire.NewPartnerClient(conn).Borrow(ctx, ask, grpc.WaitForReady(true))
				if s, err := tr.desks[lender].Status(ctx); err == nil && lacksRoom(s) {
					return
				}
				if err == nil {
					sent += perAsk
				} else {
					time.Sleep(50 * time.Millisecond) // it asked too fast
				}
			}
		})
	}
	all.Wait()
	tr.revokeWithinTenSeconds(liar)
	tr.checkPeakMemory()
	tr.awaitNoRoom()
	tr.give(1, client.Gift{ID: "afterwards", Receiver: 0, Hour: tr.hour(10), EnergyJ: 1})
}

// One order is queued for want of quota, so the leader asks the mirror every second what the liar
// has claimed, while it holds the ledger.
func TestANationGoesOnGrantingWhateverAPartnerClaims(t *testing.T) {
	const liar, hours, satellites, firstHour = 1, 20_000, 120, 5_000_000
	tr := besieged(t, 2, satellites)
	im, serial := tr.impersonate(liar, false), uint64(0)
	short := during("short", tr.hour(10), tr.accord.Charter.Satellites[0].Budget.EnergyJ)
	short.IfShort = client.Queue
	if order := tr.submit(0, short); order.State != client.Queued {
		t.Fatalf("the order that is short is %s %s", order.State, order.Reason)
	}
	publish := func(fromHour, toHour int64, satellites int32, second int64) {
		var claims []*msg.Claim
		for hour := fromHour; hour < toHour; hour++ {
			for satellite := range satellites {
				serial++
				claims = append(claims, &msg.Claim{Order: serial, Satellite: satellite, Start: (firstHour+hour)*3600 + second, DurationS: 1, State: msg.State_HELD})
			}
		}
		im.change(func() {
			chain.Log{Nation: liar, Kind: msg.Log_CLAIMS}.Append(im.logs, msg.Encode(&msg.Claims{Claims: claims}))
		})
	}
	for hour := int64(0); hour < hours; hour += 400 {
		publish(hour, hour+400, satellites, 0)
	}
	launchtest.Await(tr, 4*patience, func(ctx context.Context) error {
		_, err := tr.desks[0].Claim(ctx, liar, serial)
		return err
	})

	for i := range 60 {
		if i < 20 { // one at a time, so that each chunk ends its log, and it counts as caught up
			publish(0, hours, 1, int64(2+2*i))
		}
		watch := hosttest.Start()
		tr.granted(0, during(fmt.Sprint("during-", i), tr.hour(11+i), 1))
		if watch.Over(t, time.Second) {
			t.Fatalf("order %d, within the charter share, took %v", i, watch.Elapsed())
		}
		time.Sleep(100 * time.Millisecond) // the load's pace
	}
	tr.checkPeakMemory()
}
