package peers

import (
	"testing"
	"time"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/rules/health"
)

// echoes counts those that a replica gets from the second nation's leader in some time, all through which that must be Up.
func (r *rig) echoes(at *replica, lasts time.Duration) (count int) {
	r.Helper()
	const step = 10 * time.Millisecond
	for range lasts / step {
		before := time.Now()
		if time.Sleep(step); at.Partners()[1].State != health.Up {
			r.Fatalf("the partner is %v", at.Partners()[1].State)
		}
		at.mu.Lock()
		if at.nations[1].route.echoedAt.After(before) {
			count++
		}
		at.mu.Unlock()
	}
	return count
}

func TestAFollowerPingsSeldomUntilItLeads(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 130 * time.Millisecond {
		simulate(t, 2, nil, func(r *rig) {
			follower := r.replicas[0][1]
			if count := r.echoes(follower, 10*time.Second+phase); count > 11 {
				r.Errorf("as a follower it had %d echoes", count)
			}
			r.replicas[0][0].stop()
			r.leaders[0].Store(-1)
			r.echoes(follower, time.Second)
			r.leaders[0].Store(1)
			follower.Announce()
			if count := r.echoes(follower, 10*time.Second); count < 39 {
				r.Errorf("as the leader it had %d echoes", count)
			}
		})
	}
}

func TestFollowersAtRestCarryTheCallsOfALeaderWhoseLinkFallsSilent(t *testing.T) {
	for _, rtt := range []time.Duration{roundTrip, 290 * time.Millisecond} {
		for phase := time.Duration(0); phase < time.Second; phase += 130 * time.Millisecond {
			simulate(t, 2, nil, func(r *rig) {
				r.fault(r.Slow(between(0, 1), links.Conditions{RTT: rtt}))
				time.Sleep(3*time.Second + phase)
				r.replicas[0][0].muted.Store(r.Proxy(0), true)
				// On an ordinary link, that is as soon as if they had not rested.
				if spent := r.watch(4 * time.Second); spent[health.Down] > 0 || rtt == roundTrip && spent[health.Unknown] > 5*rtt {
					r.Errorf("at a round trip of %v it was %v", rtt, spent)
				}
				r.reachesLeader()
			})
		}
	}
}

func TestAFollowerWhoseOwnLinkFallsSilentStopsTakingItsLeadersWord(t *testing.T) {
	simulate(t, 2, nil, func(r *rig) {
		follower := r.replicas[0][1]
		follower.muted.Store(r.Proxy(0), true)
		if time.Sleep(4 * time.Second); follower.Detours() != 1 {
			r.Error("it has found no way round its own link")
		}
	})
}

func TestAFollowerAtRestFindsACutPartnerDownWithinTwoSeconds(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 70 * time.Millisecond {
		simulate(t, 3, nil, func(r *rig) {
			time.Sleep(phase)
			r.fault(r.Cut(links.Around([]int{1}, 3), links.Silent))
			if time.Sleep(2 * time.Second); r.replicas[0][1].Partners()[1].State != health.Down {
				r.Errorf("after a cut at %v it is %v", phase, r.replicas[0][1].Partners()[1].State)
			}
		})
	}
}
