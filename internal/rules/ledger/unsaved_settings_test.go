package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"accord.example/boreal/internal/lab/rostertest"
	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/access"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// keptAtAStation is acquainted, where the stations of nations 0 and 1 have addresses, and so must take whatever is confirmed.
func keptAtAStation(t *testing.T) *world {
	c, keys, err := charter.Reference(charter.Size{Nations: nations, Stations: nations, Satellites: 1})
	if err == nil {
		c.Stations[0].Address, c.Stations[1].Address = "localhost:1", "localhost:2"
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

// readEmptiedStations is how a life learns that the stations have lost their disks: all answer, and too few are whole.
func (w *world) readEmptiedStations(number uint64) {
	w.must(w.do(0, recovery(&ledger.Recover{Step: &ledger.Recover_Ask{Ask: number}})).Err)
	w.must(w.do(0, recovery(&ledger.Recover{Step: &ledger.Recover_Sealed{Sealed: number}})).Err)
}

// The stations may have confirmed them since the last tick, and then have been lost (bug 1130). Only in the first case has the copy got them.
func TestABackupKeepsItsLastSettings(t *testing.T) {
	for _, why := range []string{"copied", "confirmed", "since the last tick", "a loss", "no life between", "no station", "ledger 43"} {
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
			switch why {
			case "copied":
				copied.catchUp(0, backup)
			case "no life between":
			case "since the last tick":
				w.restoreMarked(0, old)
				w.readEmptiedStations(lifeNumber)
				w.newLife(0)
				copied = w.copyOf(0)
			case "ledger 43":
				totals := ledger.ReadTotals(backup)
				totals.Version = 43
				backup.Set(ledger.TotalsKey(), msg.Encode(totals))
				ledger.Migrate(w.charter, 0, backup)
				fallthrough
			default:
				copied = w.secondLife(old, copied)
			}
			w.restoreMarked(0, backup)
			w.takePieces(0, copied)
			if why == "a loss" {
				w.must(w.do(0, recovery(&ledger.Recover{Step: &ledger.Recover_Ask{Ask: lifeNumber + 1}, AcceptLoss: true})).Err)
			} else if why == "no life between" {
				w.readEmptiedStations(lifeNumber + 1)
			}
			w.thirdLife()
			w.wantSettings(20, why)
		})
	}
}

// What was confirmed stands, at partners too. A write that is undone takes effect when it is sent again (bug 1131).
func TestAThirdLifeRevivesNoSettingThatTheSecondBeganWithout(t *testing.T) {
	for _, from := range []string{"a backup", "old disks", "a backup of a halt"} {
		for _, confirmed := range [][]string{nil, {"confirmed"}} {
			t.Run(fmt.Sprint(from, confirmed), func(t *testing.T) {
				w := keptAtAStation(t)
				old, percent := w.nations[0].store.Clone(), int64(10*len(confirmed))
				if confirmed != nil {
					w.must(w.close(0, &flight.Close{Start: w.start + 40*hourS, End: w.start + 41*hourS, Reason: confirmed[0]}))
					w.choosePolicy(&ledger.Policy{ReservePercent: percent})
				}
				copied := w.confirm(new(kept))
				unanswered := &ledger.Command{By: "desk", Write: &access.Write{Id: []byte("w")},
					Does: &ledger.Command_Close{Close: &flight.Close{Start: w.start + 50*hourS, Reason: "unanswered"}}}
				w.must(w.do(0, unanswered).Err)
				if from == "a backup of a halt" {
					w.restoreMarked(0, w.nations[0].store)
					w.takePieces(0, copied)
				}
				w.choosePolicy(&ledger.Policy{ReservePercent: 20})
				disk := w.nations[0].store.Clone()
				if copied = w.secondLife(old, copied); from == "old disks" {
					w.restore(0, disk)
					w.must(w.hear(0, 1, false))
				} else {
					w.restoreMarked(0, disk)
				}
				w.takePieces(0, copied)
				w.thirdLife()
				w.wantSettings(percent, confirmed...)
				w.must(w.do(0, unanswered).Err)
				w.must(w.hear(1, 0, false))
				w.wantSettings(percent, append(confirmed, "unanswered")...)
				w.compareTwins()
			})
		}
	}
}

func TestARestoredNationGoesBackToItsPilotsElements(t *testing.T) {
	w := keptAtAStation(t)
	w.loadOrbit(0, 30, false)
	w.must(w.hear(1, 0, false))
	w.tick(1)
	end, _ := ledger.ChangeLog(1).End(w.nations[1].store)
	w.do(1, &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{Copy: &ledger.CopyProgress{Position: end}}}})
	w.loadOrbit(1, 60, false)
	w.restoreMarked(1, w.nations[1].store)
	w.newLife(1)
	w.wantOrbit("in the new life", 1, 30)
}

func TestABackupRevivesNoElementsThatALaterLifeBeganWithout(t *testing.T) {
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
	w.wantOrbit("in the third life", 1, 30)
}

func TestABackupRevivesNoStationThatALaterLifeBeganWithout(t *testing.T) {
	if knownbug.Open(t, 1520, `the third life has the station`) {
		return
	}
	w := keptAtAStation(t)
	old, copied := w.nations[0].store.Clone(), w.confirm(new(kept))
	roster := rostertest.New(t, w.charter, w.keys, 0)
	w.must(w.takeRoster(0, roster.Make(roster.NewStation("Vardo")))) // which no station takes
	backup := w.nations[0].store.Clone()
	copied = w.secondLife(old, copied)
	w.restoreMarked(0, backup)
	w.takePieces(0, copied)
	if w.thirdLife(); w.nations[0].Charter().Station(w.charter.FirstAddedStation(0)).Name == "Vardo" {
		t.Error("the third life has the station")
	}
}

// The keepers' disks are from before a write that the backup knows them to have had.
func TestABackupKeepsItsLastSettingsThoughTheKeepersWentBack(t *testing.T) {
	if knownbug.Open(t, 1580, `the confirmed blackout is gone`) {
		return
	}
	w := keptAtAStation(t)
	early := w.confirm(new(kept))
	w.choosePolicy(&ledger.Policy{ReservePercent: 10})
	w.confirm(new(kept))
	w.must(w.close(0, &flight.Close{Reason: "confirmed since the last tick"}))
	w.secondLife(w.nations[0].store.Clone(), early)
	if len(w.nations[0].Closures(msg.Closures_BLACKOUTS)) == 0 {
		t.Error("the confirmed blackout is gone")
	}
}
