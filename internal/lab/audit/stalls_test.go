package audit

import (
	"maps"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/record"
)

func TestAStallOfTheHostExplainsOnlyLateness(t *testing.T) {
	var explained []string
	unjudged := map[string]bool{}
	var brief []record.Stall
	for at := time.Duration(0); at < 200*sec; at += 8 * sec {
		brief = append(brief, record.Stall{From: at, To: at + sec/4})
	}
	for _, p := range allPlanted() {
		caughtDespite := func(stalls ...record.Stall) bool {
			sc := newScene(t)
			p.plant(sc)
			sc.Run.Stalls = stalls
			if slices.ContainsFunc(sc.audit(t).Findings, func(f Finding) bool { return f.Check == p.check && f.Violations+f.Stalled == 0 }) {
				t.Errorf("with the stalls %v, %s holds though %s", stalls, p.check, p.what)
			}
			return sc.blames(t, p.check, p.says)
		}
		if !caughtDespite(record.Stall{From: -20 * sec, To: -19 * sec}) {
			t.Errorf("a stall at another time hides that %s", p.what)
		}
		if !caughtDespite(record.Stall{To: 200 * sec}) || !caughtDespite(record.Stall{From: 30 * sec, To: 70 * sec}) || !caughtDespite(record.Stall{From: 60 * sec, To: 101 * sec}) {
			unjudged[p.what] = true
		}
		if !caughtDespite(record.Stall{To: 40 * sec}) {
			explained = append(explained, p.what)
		}
		if !caughtDespite(brief...) {
			t.Errorf("a quarter of a second in every eight hides that %s", p.what)
		}
		if p.check == "partners_within_10s" && !caughtDespite(record.Stall{From: 96 * sec, To: 98 * sec}) {
			t.Errorf("a stall long after the deadline hides that %s", p.what)
		}
	}
	want := []string{
		"not there after 11 s", "no news through a third nation", "a slow return", "a slow return, too busy to be seen lagging",
		"a slow return, after a link and then a nation were out", "most grants fall, though only others borrowed of the revoked",
		"most grants expire", "a station that was up", "witnesses that were up", "a timetable that had come", "a safe mode that ended contacts ago",
		"another partner than the one that is cut off", "a partner that has long been back", "most grants are refused, and their lender is revoked",
		"the same, and the satellite forgets why", "two grants in five are missed", "a satellite runs nothing more, long after a restart",
	}
	if !slices.Equal(explained, want) {
		t.Errorf("a stall of the first 40 s explains %#v", explained)
	}
	// A stall can cause each of these: news that came late, a missed contact or window, or a silence that was real.
	lateness := append(want, "a receipt never comes", "a safe mode that never ends", "data stays on board")
	slices.Sort(lateness)
	if got := slices.Sorted(maps.Keys(unjudged)); !slices.Equal(got, lateness) {
		t.Errorf("long stalls leave no verdict on %#v", got)
	}
}

func allPlanted() []violation {
	return slices.Concat(planted, againstPhysics, plantedMissing, plantedTimings, plantedData, plantedRetirements, plantedClosures, plantedPassings, plantedChanges, nearAnExcuse)
}

func TestAStallExplainsADoubtOnlyIfItHeldUpTheReport(t *testing.T) {
	for from, blamed := range map[time.Duration]bool{20 * sec: true, 58 * sec: false, 70 * sec: true} {
		sc := newScene(t)
		sc.runLate(0, "time_unsure", 0, 300)
		sc.Orders[len(sc.Orders)-1].Dates.Ended = sc.Run.Mission(60 * sec)
		sc.Run.AddStall(from, from+sec)
		if sc.blames(t, "endings_are_true", "no fault to explain") != blamed {
			t.Errorf("with a stall at %v, want it blamed: %v", from, blamed)
		}
	}
}

// Each is planted under a stall of the whole run: once as lost, and once as the drill records it if it comes after all.
func TestAStallExplainsOnlyWhatCameInTheEnd(t *testing.T) {
	stillAnswering := func(sc *scene) { sc.Run.StillAnswering = true }
	movesOn := func(sc *scene) { sc.Orders[len(sc.Orders)-1].MovedOn = true }
	arrives := func(sc *scene) {
		credit := sc.Deeds[0]
		credit.ListedBy, credit.Late, credit.Awaited, credit.LackedAt = credit.Receiver, true, true, sc.Run.CreditsRead
		sc.Deeds = append(sc.Deeds, credit)
	}
	catchesUp := func(sc *scene) {
		sc.Pulses = append(sc.Pulses, record.Pulse{Nation: 1, Sent: 101 * sec, Answered: 101 * sec, Ready: true, Claims: []uint64{101, 0, 0}})
	}
	comes := map[string]func(*scene){
		"no answer": stillAnswering, "a nation stays silent after a fault": stillAnswering, "most orders get no answer": stillAnswering,
		"an unsealed order outlives its window": movesOn, "a queued order waits for ever": movesOn,
		"a debit that never arrives": arrives, "a late deed never arrives": arrives,
		"a replica falls silent at a return": catchesUp, "a replica stops following": catchesUp,
		"a gap in the mirror":           func(sc *scene) { sc.Mirrors[0].ReadAgain = true },
		"a nation is silent at the end": func(sc *scene) { sc.Mishaps[0].Late = true },
	}
	for _, p := range append(allPlanted(),
		violation{"partners_within_10s", "a replica stops following", "lacked it", func(sc *scene) { sc.mirroring(5*sec, never) }},
		violation{"enough_happened", "a nation is silent at the end", "silent", func(sc *scene) { sc.Mishaps = []record.Mishap{{What: "silent"}} }},
	) {
		come := comes[p.what]
		if delete(comes, p.what); come == nil {
			continue
		}
		sc := newScene(t)
		p.plant(sc)
		if sc.Run.AddStall(0, 200*sec); !sc.blames(t, p.check, p.says) {
			t.Errorf("a stall hides that %s", p.what)
		}
		come(sc)
		if !slices.ContainsFunc(sc.audit(t).Findings, func(f Finding) bool { return f.Check == p.check && f.Violations == 0 && f.Stalled > 0 }) {
			t.Errorf("%s, but only for a time; want no verdict", p.what)
		}
		if sc.Run.Stalls = nil; !sc.blames(t, p.check, p.says) {
			t.Errorf("%s for a time, and that passes with no stall", p.what)
		}
	}
	if len(comes) > 0 {
		t.Errorf("these are not planted: %v", slices.Collect(maps.Keys(comes)))
	}
}
