package feed

import (
	"crypto/sha256"
	"slices"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func TestEndlessClaimsFillOnlyTheirNationsRoom(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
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
		check(t, victim.keeper.db.Flush()) // only tables are weighed
		flood()
		r.blames(0, 1, "refused")
		if kept := victim.Mirror().Counts(1).Total(); kept == signed {
			t.Errorf("the mirror took all %d claims", kept)
		}

		r.announce(2, "an honest partner's news")
		r.sees(0, 2, 1)
	})
}

func TestAFloodOfNoticesIsReadSlowlyAndHoldsUpNobodyElses(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const flood = 20
		r := newRig(t, charter.Size{Nations: 3, Replicas: 1}, links.Conditions{}).startAll()
		r.leader(0).paces[1].SetBurst(2 << 20)
		for range flood {
			r.announce(1, strings.Repeat("x", 900<<10))
		}
		r.blames(0, 1, "refused")
		r.announce(2, "an honest partner's news")
		r.sees(0, 2, 1)
		if taken := len(r.notices(0, 1)); taken > flood/4 {
			t.Errorf("%d of %d notices were committed", taken, flood)
		}
	})
}

// Lists name a partner as unheard by Hears. Otherwise they would be silently short.
func TestAPartnerWhoseRoomIsFullIsUnheard(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 2, Replicas: 1}, links.Conditions{})
		r.roomBytes = 1
		victim := r.startAll().leader(0)
		r.announce(1, "the last that fits")
		r.sees(0, 1, 1)
		// The sums that sees reads change before the claim is saved, and the position after.
		r.hears(0, 1, "directly", func(p Progress) bool { return directly(p) && p.Position == 1 })
		check(t, victim.keeper.db.Flush()) // only tables are weighed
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
	})
}

// Each empties our copy, and so costs far more than its bytes.
func TestAFloodOfCheckpointsIsReadSlowly(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const flood = 100
		r := newRig(t, charter.Size{Nations: 3, Replicas: 1}, links.Conditions{})
		r.leader(1).lie.Store(new(func(cursor *wire.Cursor, stream chunkStream) error {
			for at := cursor.After + 1; cursor.Nation == 1 && at <= flood; at++ {
				head := &msg.Head{Nation: 1, Log: cursor.Log, Position: at, Hash: make([]byte, sha256.Size), TrimmedAt: 1}
				_ = stream.Send(&msg.Chunk{After: at, Previous: head.Hash, Head: msg.Accord(r.charter.Fingerprint()).Sign(r.keys.Nations[1], head)})
			}
			return await(stream.Context(), nil, time.Hour)
		}))
		r.cut(1, 2, links.Reset)
		r.startAll().blames(0, 1, "refused")
		r.announce(2, "an honest partner's news")
		r.sees(0, 2, 1)
		if p := r.leader(0).Partner(1); max(p.Authority.Position, p.Claims.Position) > flood/4 {
			t.Errorf("of %d checkpoints in each log, %d and %d were taken", flood, p.Authority.Position, p.Claims.Position)
		}
	})
}
