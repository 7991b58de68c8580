package feed

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func TestEndlessClaimsFillOnlyTheirNationsRoom(t *testing.T) {
	t.Parallel()
	const perEntry, entriesAtOnce = 5000, 16
	r := newRig(t, charter.Size{Nations: 3, Replicas: 1}, links.Conditions{})
	r.roomBytes = 1 << 20
	victim := r.startAll().leader(0)

	var signed int64
	flood := func() {
		r.write(1, func(s store.Store) {
			for range entriesAtOnce {
				batch := new(msg.Claims)
				for range perEntry {
					signed++
					batch.Claims = append(batch.Claims, &msg.Claim{Order: uint64(signed), Start: 1<<37 + signed, DurationS: 1, State: msg.State_ACCEPTED})
				}
				claims(1).Append(s, msg.Encode(batch))
			}
		})
	}
	flood()
	r.until("the first flood is mirrored", func() bool { return victim.Mirror().Counts(1).Total() == signed })
	check(t, victim.mirror.db.Flush()) // only tables are weighed
	flood()
	r.blames(0, 1, "refused")
	if kept := victim.Mirror().Counts(1).Total(); kept == signed {
		t.Errorf("the mirror took all %d claims", kept)
	}

	r.announce(2, "an honest partner's news")
	r.sees(0, 2, 1)
}

func TestAFloodOfNoticesIsReadSlowlyAndHoldsUpNobodyElses(t *testing.T) {
	t.Parallel()
	const flood = 20
	r := newRig(t, charter.Size{Nations: 3, Replicas: 1}, links.Conditions{}).startAll()
	r.leader(0).authorityLimiters[1].SetBurst(2 << 20)
	for range flood {
		r.announce(1, strings.Repeat("x", 900<<10))
	}
	r.until("the allowance is overdrawn", func() bool { return r.leader(0).authorityLimiters[1].Tokens() < 0 })
	r.announce(2, "an honest partner's news")
	r.sees(0, 2, 1)
	if taken := len(r.notices(0, 1)); taken > flood/4 {
		t.Errorf("%d of %d notices were committed", taken, flood)
	}
	if incidents := r.leader(0).Incidents(); len(incidents) > 0 {
		t.Errorf("a nation is blamed for a log that others may have made it write: %+v", incidents)
	}
}

// This is half a minute of a thousand deeds a second, once the store for catching up is spent.
func TestAFastMissionClockLetsABusyLogThrough(t *testing.T) {
	t.Parallel()
	const deeds, deedBytes = 30_000, 250
	r := newRig(t, charter.Size{Nations: 2, Replicas: 1}, links.Conditions{})
	r.speed = 60
	r.startAll().leader(0).authorityLimiters[1].SetBurst(1 << 20)
	r.write(1, func(s store.Store) {
		for range deeds {
			authority(1).Append(s, make([]byte, deedBytes))
		}
	})
	r.until("all are taken in", func() bool { return len(r.notices(0, 1)) == deeds })
}

// Lists name a partner as unheard by Hears. Otherwise they would be silently short.
func TestAPartnerWhoseRoomIsFullIsUnheard(t *testing.T) {
	t.Parallel()
	r := newRig(t, charter.Size{Nations: 2, Replicas: 1}, links.Conditions{})
	r.roomBytes = 1
	victim := r.startAll().leader(0)
	r.announce(1, "the last that fits")
	r.sees(0, 1, 1)
	r.hears(0, 1, "directly", directly)
	check(t, victim.mirror.db.Flush()) // only tables are weighed
	r.write(1, func(s store.Store) {
		for range 8 {
			claims(1).Append(s, msg.Encode(&msg.Claims{Claims: slices.Repeat([]*msg.Claim{{DurationS: 1, State: msg.State_HELD}}, 40_000)}))
		}
	})
	r.blames(0, 1, "refused")
	heardAt := time.Now()
	r.until("it has been unheard for a second", func() bool {
		if victim.Hears(1) {
			heardAt = time.Now()
		}
		return time.Since(heardAt) > time.Second
	})
}

func TestAFloodOfCheckpointsIsReadSlowly(t *testing.T) {
	t.Parallel()
	r := newRig(t, charter.Size{Nations: 2, Replicas: 1}, links.Conditions{})
	victim, forger := r.startAll().leader(0), store.NewMemory()
	victim.authorityLimiters[1].SetBurst(2 * checkpointBytes)
	take := func(ctx context.Context, at int64) error {
		claims(1).Append(forger, msg.Encode(new(msg.Claims)))
		claims(1).Retain(forger, 1000+at, 0)
		_, err := victim.takeClaims(ctx, claims(1), claims(1).Publish(forger, r.charter, r.keys.Nations[1], 0, 0))
		return err
	}
	check(t, take(t.Context(), 0))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
	defer cancel()
	for at := range int64(10) {
		if take(ctx, 1+at) != nil {
			return
		}
	}
	t.Error("all were taken at once")
}
