package feed

import (
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func TestANationAwayForDaysGetsOrdersThroughAThirdNation(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		returnThroughAThirdNation(t, 7*24-1, 20*time.Second)
	})
}

// The relay has no checkpoint here, so it must keep the entries.
func TestANationAwayForOverAWeekGetsOrdersThroughAThirdNation(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		returnThroughAThirdNation(t, 8*24, 3*time.Second)
	})
}

// Nation 1's logs are quiet while it trims them, so only its heartbeats bring the checkpoints to nation 2.
func TestANationAwayForAMonthStartsAtCheckpointsFromARelay(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const nowS = 30 * 24 * 3600
		r := newRig(t, charter.Size{Nations: 3, Replicas: 1}, usual)
		r.cut(0, 1, links.Reset)
		heal := r.cut(0, 2, links.Reset)
		retain := func(n int, now int64) {
			r.write(n, func(s store.Store) {
				authority(1).Retain(s, now, chain.KeepS(r.charter))
				if n == 1 {
					claims(1).Retain(s, now, chain.KeepS(r.charter))
				}
			})
			r.leader(n).Mirror().Retain(now, nowS)
		}
		r.announce(1, "long ago")
		r.startAll().sees(2, 1, 1)
		retain(1, 3600)
		retain(2, 3600)
		r.write(1, func(s store.Store) {
			authority(1).Append(s, []byte("recent"))
			claims(1).AppendClaims(s, []*msg.Claim{{Order: 2, Start: nowS, DurationS: 1, State: msg.State_HELD}})
		})
		r.hears(2, 1, "to the end", func(p Progress) bool { return p.Position == 2 })
		retain(1, nowS)
		trimmed := time.Now()
		r.hears(2, 1, "since it trimmed", func(p Progress) bool { return p.AsOf.After(trimmed) })
		retain(2, nowS)

		heal()
		r.hears(0, 1, "through nation 2", func(p Progress) bool { return p.Position == 2 && p.Reachable && p.Via == 2 })
		page, _ := r.leader(0).Mirror().Page(mirror.Query{Limit: 10})
		if notices := r.notices(0, 1); !slices.Equal(notices, []string{"recent"}) || len(page) != 1 || page[0].Order != 2 {
			t.Errorf("it has %q and %v", notices, page)
		}
	})
}

// Nation 0 is cut off, and then reaches nation 2 again, but not nation 1. Nation 2 has heard nation 1 throughout.
func returnThroughAThirdNation(t *testing.T, hours int64, within time.Duration) {
	r := newRig(t, charter.Size{Nations: 3, Replicas: 1}, usual).startAll()
	r.announce(1, "before the cut")
	r.sees(0, 1, 1)

	r.cut(0, 1, links.Reset)
	heal := r.cut(0, 2, links.Reset)
	r.hears(0, 1, "not at all", notAtAll)
	r.announce(1, "in the first hour of the cut")
	r.sees(2, 1, 2)
	for hour := range hours { // as every replica does each hour, by the default retention
		r.leader(2).Mirror().Retain((hour+1)*3600, 30*24*3600+r.charter.HorizonS)
	}
	r.announce(1, "just now")
	r.sees(2, 1, 3)

	heal()
	r.until("the authority log has come through nation 2", func() bool { return len(r.notices(0, 1)) == 3 })
	for began := time.Now(); r.leader(0).Used(1, 0, 0).Seconds != 3; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > within {
			t.Fatalf("%v after nation 1's deeds came through nation 2, nation 0 has %d of its 3 orders", within, r.leader(0).Used(1, 0, 0).Seconds)
		}
	}
}
