package peers

import (
	"math"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/wire"
)

func TestAPartnerIsDownWithinTwoSecondsOfAnyCut(t *testing.T) {
	for name, c := range map[string]struct {
		ways []links.Way
		how  links.Break
	}{
		"it is cut off":   {links.Around([]int{1}, 3), links.Silent},
		"we are cut off":  {links.Around([]int{0}, 3), links.Silent},
		"by a firewall":   {links.Around([]int{1}, 3), links.Reset},
		"it hears nobody": {[]links.Way{{From: 0, To: 1}, {From: 2, To: 1}}, links.Silent},
		"nobody hears it": {[]links.Way{{From: 1, To: 0}, {From: 1, To: 2}}, links.Silent},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, nil, func(r *rig) {
				for _, lasts := range []time.Duration{time.Second, 20 * time.Second, time.Minute} {
					r.reachesLeader()
					heal := r.fault(r.Cut(c.ways, c.how))
					r.want(health.Down, 1800*time.Millisecond)
					if spent := r.watch(lasts); spent[health.Down] != lasts {
						r.Fatalf("during the cut it was %v", spent)
					}
					heal()
					r.want(health.Up, 2*time.Second)
					r.want(health.Up, 5*time.Second+70*time.Millisecond)
				}
			})
		})
	}
}

func TestAPartnerWhoseLinkTurnsSlowIsSoonUpAgain(t *testing.T) {
	for _, slow := range []time.Duration{3 * time.Second, 5 * time.Second} {
		simulate(t, 3, nil, func(r *rig) {
			r.fault(r.Slow(links.Around([]int{1}, 3), links.Conditions{RTT: slow}))
			r.want(health.Up, slow+2*health.PartnerBeat)
			if spent := r.watch(time.Minute); spent[health.Up] != time.Minute || r.partner().RoundTrip.Round(roundTrip/8) != slow {
				r.Errorf("at a round trip of %v it was %v, and measured %v", slow, spent, r.partner().RoundTrip)
			}
			r.reachesLeader()
		})
	}
}

func TestCallsGoRoundACutLinkThroughAThirdNation(t *testing.T) {
	for _, how := range []links.Break{links.Silent, links.Reset} {
		simulate(t, 3, nil, func(r *rig) {
			heal := r.fault(r.Cut(between(0, 1), how))
			if spent := r.watch(time.Minute); spent[health.Down] > 0 || spent[health.Unknown] > 1500*time.Millisecond {
				r.Errorf("it was %v", spent)
			}
			r.reachesLeader()
			heal()
			if spent := r.watch(time.Minute); spent[health.Up] != time.Minute || r.partner().RoundTrip > roundTrip*3/2 {
				r.Errorf("after the cut it was %v, at a round trip of %v", spent, r.partner().RoundTrip)
			}
		})
	}
}

func TestACallThatIsLostInACutFailsOnceThereIsADetour(t *testing.T) {
	simulate(t, 3, nil, func(r *rig) {
		r.fault(r.Cut(between(0, 1), links.Silent))
		if _, err := r.call(3 * time.Second); status.Code(err) != codes.Unavailable {
			r.Errorf("the call ended with %v", err)
		}
		r.reachesLeader()
	})
}

func TestSiblingsCarryTheCallsOfALeaderWithNoLinkAbroad(t *testing.T) {
	simulate(t, 2, func(r *rig) { r.replicas[0][0].lost.Store(r.Proxy(0), true) }, func(r *rig) {
		for _, sibling := range r.replicas[0][1:] {
			if spent := r.watch(10 * time.Second); spent[health.Down] > 0 {
				r.Errorf("it was %v", spent)
			}
			r.reachesLeader()
			sibling.stop()
		}
		r.want(health.Down, 2*time.Second)
	})
}

func TestAPartnerIsNotDownDuringItsElection(t *testing.T) {
	simulate(t, 2, nil, func(r *rig) {
		r.replicas[1][0].stop()
		r.leaders[1].Store(-1)
		r.want(health.Unknown, 3*time.Second)
		r.leaders[1].Store(2)
		r.reachesLeader()
		r.leaders[1].Store(-1)
		r.want(health.Down, health.UnknownAtMost+health.PartnerBeat)
	})
}

func TestANewLeaderIsCalledAsSoonAsItsWordHasCrossed(t *testing.T) {
	simulate(t, 2, nil, func(r *rig) {
		for term, leader := range []int32{2, 1, 2, 0} {
			time.Sleep(health.PartnerBeat + roundTrip/2) // the last one still seems to lead
			r.leaders[1].Store(leader)
			r.replicas[1][leader].term.Store(uint64(term + 1))
			r.replicas[1][leader].Announce()
			time.Sleep(roundTrip * 6 / 10)
			r.reachesLeader()
		}
	})
}

func TestAPartnerThatCallsAfterACutIsExpectedForAMoment(t *testing.T) {
	simulate(t, 2, nil, func(r *rig) {
		heal := r.fault(r.Cut(between(0, 1), links.Reset))
		for _, ours := range r.replicas[0] {
			ours.lost.Store(r.Proxy(0), true)
		}
		r.want(health.Down, time.Minute)
		heal()
		r.want(health.Unknown, 1200*time.Millisecond)
		r.want(health.Down, 2*health.DownAfter)
	})
}

func TestAPartnerIsBeingRedialedFromWhenItIsOverdueUntilItsFirstEcho(t *testing.T) {
	simulate(t, 2, nil, func(r *rig) {
		want := func(state health.State, after time.Duration, redialing bool) {
			r.Helper()
			if r.want(state, after); r.replicas[0][0].Redialing(1) != redialing {
				r.Fatalf("the partner is %v, and Redialing is %v", state, !redialing)
			}
		}
		heal := r.fault(r.Cut(between(0, 1), links.Reset))
		want(health.Unknown, 1200*time.Millisecond, true)
		heal()
		want(health.Unknown, 0, true)
		want(health.Up, 2*time.Second, false)

		r.replicas[1][0].stop() // an election leaves the other replicas' streams open
		r.leaders[1].Store(-1)
		want(health.Unknown, 2*time.Second, false)
	})
}

func TestAGoBetweenMayFallSilentJustAfterItIsChosen(t *testing.T) {
	simulate(t, 3, nil, func(r *rig) {
		ours := r.replicas[0][0].Peers
		ours.mu.Lock()
		defer ours.mu.Unlock()
		chosen := ours.nations[1].goBetweens()[0]
		chosen.detector.GiveUp(0)
		if ours.nations[1].startDetour(r.Context(), chosen); ours.nations[1].detour.link != nil {
			r.Error("a detour goes through it")
		}
	})
}

func TestAPartnerThatNamesNoReplicaAsItsLeaderIsDown(t *testing.T) {
	simulate(t, 3, nil, func(r *rig) {
		for _, leader := range []int32{math.MaxInt32, math.MinInt32} {
			r.leaders[1].Store(leader)
			r.want(health.Down, health.UnknownAtMost+time.Second)
			r.leaders[1].Store(0)
			r.want(health.Up, time.Second)
		}
	})
}

func TestAGoBetweenThatReplaysIsPassedOver(t *testing.T) {
	simulate(t, 4, nil, func(r *rig) {
		r.replicas[2][0].garbles.Store(true)
		r.replicas[3][0].garbles.Store(true)
		r.fault(r.Cut(between(0, 1), links.Silent))
		r.want(health.Down, health.UnknownAtMost)
		if _, err := r.call(time.Minute); err == nil {
			r.Fatal("a connection with replayed records was used")
		}
		r.replicas[3][0].garbles.Store(false)
		r.want(health.Up, health.UnknownAtMost)
		r.reachesLeader()
	})
}

func TestAPartnerIsCarriedOnlyToALeader(t *testing.T) {
	simulate(t, 3, nil, func(r *rig) {
		listener, err := r.replicas[0][0].Listen(r.charter.Stations[2].Address)
		r.must(err)
		defer listener.Close()
		through := r.replicas[0][0].nations[2].direct[0]
		for to, want := range map[wire.Identity]codes.Code{
			{Role: wire.Replica, Nation: 1}:            codes.OK,
			{Role: wire.Replica, Nation: 1, Index: 1}:  codes.FailedPrecondition,
			{Role: wire.Replica, Nation: -1, Index: 9}: codes.FailedPrecondition,
			{Role: wire.Station, Index: 2}:             codes.FailedPrecondition,
		} {
			conn, err := tunnel(through.conn, to)(r.Context())
			if status.Code(err) != want {
				r.Errorf("a tunnel to %v: %v", to, err)
			} else if err == nil {
				conn.Close()
			}
		}
	})
}

// A log's backlog on the direct link would hold up the answers to asks.
func TestALogIsStreamedOnlyOverADetour(t *testing.T) {
	simulate(t, 3, nil, func(r *rig) {
		conn, _ := r.replicas[0][0].Gauged(1)
		r.reachesLeader()
		if _, err := wire.NewPartnerClient(conn).Follow(r.Context(), new(wire.Cursor)); status.Code(err) != codes.Unavailable {
			r.Errorf("with a direct link, the stream got %v", err)
		}
		r.fault(r.Cut(between(0, 1), links.Silent))
		r.watch(10 * time.Second)
		if _, err := wire.NewPartnerClient(conn).Follow(r.Context(), new(wire.Cursor)); err != nil {
			r.Errorf("with a detour, the stream got %v", err)
		}
	})
}

func TestACallThatWaitsForARouteEndsWhenItsReplicaStops(t *testing.T) {
	simulate(t, 2, nil, func(r *rig) {
		r.fault(r.Cut(between(0, 1), links.Reset))
		r.want(health.Down, health.UnknownAtMost)
		time.AfterFunc(time.Second, r.replicas[0][0].stop)
		began := time.Now()
		if _, err := r.call(time.Minute); status.Code(err) != codes.Unavailable || time.Since(began) > 2*time.Second {
			r.Errorf("the call ended after %v with %v", time.Since(began), err)
		}
	})
}
