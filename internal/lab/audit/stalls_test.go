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
			unjudged[p.says] = true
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
		"no answer", "not there after 11 s", "no news through a third nation", "a slow return", "a slow return, too busy to be seen lagging",
		"a slow return, after a link and then a nation were out", "most orders get no answer", "most grants fall, though only others borrowed of the revoked",
		"most grants expire", "a station that was up", "witnesses that were up", "a timetable that had come", "a safe mode that ended contacts ago",
		"another partner than the one that is cut off", "a partner that has long been back", "most grants are refused, and their lender is revoked",
		"the same, and the satellite forgets why", "two grants in five are missed", "a satellite runs nothing more, long after a restart",
	}
	if !slices.Equal(explained, want) {
		t.Errorf("a stall of the first 40 s explains %#v", explained)
	}
	lateness := []string{
		"40 of its nation's 100", "answered no order", "blames a safe mode", "caught up before 101", "caught up before 62", "could have been ended", "could have heard",
		"did not run", "did not show", "had no answer", "had not arrived", "lacked it", "names nation 1", "names station 1", "names the timetable", "names the witnesses",
		"only 3 ran", "were answered",
	}
	if got := slices.Sorted(maps.Keys(unjudged)); !slices.Equal(got, lateness) {
		t.Errorf("long stalls leave no verdict on %#v", got)
	}
}

func allPlanted() []violation {
	return slices.Concat(planted, againstPhysics, plantedMissing, plantedTimings, plantedData, plantedRetirements, plantedClosures, nearAnExcuse)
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
