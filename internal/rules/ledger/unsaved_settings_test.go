package ledger_test

import (
	"slices"
	"testing"

	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// keptAtAStation is acquainted, where nation 0's station has an address, and so must take whatever is confirmed.
func keptAtAStation(t *testing.T) *world {
	c, keys, err := charter.Reference(charter.Size{Nations: nations, Stations: nations, Satellites: 1})
	if err == nil {
		c.Stations[0].Address = "localhost:1"
		err = keys.SignAll(c)
	}
	if err != nil {
		t.Fatal(err)
	}
	return acquaint(t, newWorldOf(t, c, keys))
}

// confirm adds to nation 0's copy what it lacks, and has the leader say that the stations have that.
func (w *world) confirm(copied *kept) *kept {
	progress := &ledger.CopyProgress{Position: copied.catchUp(0, w.nations[0].store).head.Position}
	w.do(0, &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{Copy: progress}}})
	return copied
}

// secondLife has nation 0 go on from an old disk and its copy, and returns all that the keepers then have.
func (w *world) secondLife(old *store.Memory, copied *kept) *kept {
	w.restoreMarked(0, old)
	w.takePieces(0, copied)
	w.newLife(0)
	second := w.copyOf(0)
	second.pieces = slices.Concat(copied.pieces, second.pieces)
	return second
}

func (w *world) thirdLife() {
	motion := w.askForLife(0, lifeNumber+1)
	motion.Key = w.newKey(0)
	w.voteLife(0, motion)
}

func (w *world) wantSettings(reservePercent int64, blackouts ...string) {
	for n := range 2 {
		var reasons []string
		for _, c := range w.nations[n].Closures(msg.Closures_BLACKOUTS) {
			reasons = append(reasons, c.Reason)
		}
		if percent := w.nations[n].Terms(0).ReservePercent; percent != reservePercent || !slices.Equal(reasons, blackouts) {
			w.t.Fatalf("nation %d has the blackouts %q and a reserve of %d%%, want %q and %d%%", n, reasons, percent, blackouts, reservePercent)
		}
	}
}

// In each case the copy lacks them. The stations may have confirmed them since the last tick, and then have been lost (bug 1130).
func TestABackupKeepsItsLastSettings(t *testing.T) {
	for _, why := range []string{"confirmed", "since the last tick", "a loss", "no life between", "no station"} {
		t.Run(why, func(t *testing.T) {
			w := keptAtAStation(t)
			if why == "no station" {
				w = acquainted(t)
			}
			old, copied := w.nations[0].store.Clone(), w.confirm(new(kept))
			w.must(w.close(0, &flight.Close{Reason: why}))
			w.choosePolicy(&ledger.Policy{ReservePercent: 20})
			if why == "confirmed" {
				w.confirm(new(kept))
				w.wait(w.now + 25*hourS) // so that they are copied again
			}
			backup := w.nations[0].store.Clone()
			if why != "no life between" {
				copied = w.secondLife(old, copied)
			}
			w.restoreMarked(0, backup)
			w.takePieces(0, copied)
			if why == "a loss" {
				w.must(w.do(0, recovery(&ledger.Recover{Step: &ledger.Recover_Ask{Ask: lifeNumber + 1}, AcceptLoss: true})).Err)
			}
			w.thirdLife()
			w.wantSettings(20, why)
		})
	}
}

func TestABackupRevivesNoElementsThatALaterLifeBeganWithout(t *testing.T) {
	if knownbug.Open(t, 955, `in the third life`) {
		return
	}
	w := keptAtAStation(t)
	old := w.nations[0].store.Clone()
	w.loadOrbit(0, 30, false)
	copied := w.confirm(new(kept))
	w.loadOrbit(0, 60, false) // which no station takes
	backup := w.nations[0].store.Clone()
	copied = w.secondLife(old, copied)
	w.wantOrbit("in the second life", 0, 30)
	w.restoreMarked(0, backup)
	w.takePieces(0, copied)
	w.thirdLife()
	w.wantOrbit("in the third life", 0, 30)
}
