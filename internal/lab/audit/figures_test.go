package audit

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/station"
)

func TestWaitsAreClassedByTheCharterAndCountFromWhenDue(t *testing.T) {
	sc := newScene(t)
	sc.Run.ScoreFrom = 2 * sec
	sc.borrow(3 * sec).answer().Answered += 90 * time.Millisecond
	sc.draft(0, 1, sc.dealt(1, 0, 9000)).with(energy(84_000)).submit(3 * sec)
	sc.order(0, 1, sc.dealt(1, 0, 9500), 4*sec) // own seconds, but past the share of energy
	sc.draft(0, 2, sc.dealt(2, 0, 9000)).refuse(5 * sec).answer().Due -= sec
	sc.order(0, 3, sc.dealt(3, 0, 9000), 6*sec).fails(0).vanishes()

	f := sc.audit(t).Figures
	want := ClassWaits{
		Own: Waits{2, 10, 1e9, 1e9, 1e9}, Borrowed: Waits{2, 10, 100, 100, 100}, Refused: Waits{1, 1010, 1010, 1010, 1010}, WorstP99: 1e9, Max: 1e9,
	}
	if f.WaitMs != want {
		t.Errorf("waits are %+v, want %+v", f.WaitMs, want)
	}
	if f.Orders != 5 || f.AllOrders != 8 || f.Granted != 3 || f.Unanswered != 1 || f.BorrowedInRoundTrip != 0.5 || f.SentLateMs.Max != 1000 || f.Refusals["no_time"] != 1 {
		t.Errorf("figures are %+v", f)
	}
}

func TestRanLeavesOutTheCancelledTheRevokedAndThoseAhead(t *testing.T) {
	sc := newScene(t)
	sc.own(2000, sec).becomes(record.Expired, "missed")
	sc.own(2100, sec).cancel(2 * sec)
	sc.own(9000, sec)
	sc.revoke(1, 50*sec)
	sc.order(1, 0, sc.dealt(0, 1, 4000), sec).becomes(record.Expired, "revoked")
	if got := sc.audit(t).Figures.Ran; got != 0.75 {
		t.Errorf("ran is %v, want 3 of 4", got)
	}
}

func TestMissedCutoffs(t *testing.T) {
	// The last chance for a window at t=2,050 is station 0's contact from 1,700,
	// whose cutoff comes at 26.8 wall seconds.
	for name, c := range map[string]struct {
		grantedAt time.Duration
		change    func(*scene, *actor)
		want      int
	}{
		"left out":         {20 * sec, func(*scene, *actor) {}, 1},
		"granted too late": {23 * sec, func(*scene, *actor) {}, 0},
		"cancelled":        {20 * sec, func(_ *scene, a *actor) { a.cancel(21 * sec) }, 0},
		"already on board": {sec, func(_ *scene, a *actor) { a.logs("loaded", "", 10*sec) }, 0},
		"in the plan": {20 * sec, func(sc *scene, a *actor) {
			sc.StationLog[0].Plan = []station.LoggedSegment{{Orders: []uint64{a.Serial}}}
		}, 0},
		"the record's contacts end before its window": {20 * sec, func(sc *scene, a *actor) {
			sc.Contacts = slices.DeleteFunc(sc.Contacts, func(c record.Contact) bool { return c.Start >= a.Start })
		}, 0},
		"only its own satellite has no later contact": {20 * sec, func(sc *scene, a *actor) {
			sc.Contacts = slices.DeleteFunc(sc.Contacts, func(c record.Contact) bool { return c.Start >= a.Start && c.Satellite == a.Satellite })
		}, 1},
		"the station is out": {20 * sec, func(sc *scene, _ *actor) {
			sc.fault(record.Fault{Do: record.Kill, Stations: []int{0}, From: 25 * sec, To: 30 * sec})
		}, 0},
	} {
		sc := newScene(t)
		sc.StationLog = []station.Entry{{Event: station.Sealed, Start: sc.Run.Began + 1700, End: sc.Run.Began + 2000}}
		c.change(sc, sc.own(2050, c.grantedAt))
		if got := sc.audit(t).Figures; got.MissedCutoffs != c.want || len(got.MissedExamples) != c.want {
			t.Errorf("%s: %d missed cutoffs, told as %q; want %d", name, got.MissedCutoffs, got.MissedExamples, c.want)
		}
	}
}

func TestCatchUpAndAsks(t *testing.T) {
	sc := newScene(t)
	sc.cut(0, 5*sec, 50*sec)
	sc.mirroring(5*sec, 54*sec)
	sc.own(9000, 45*sec)
	sc.own(9500, 52*sec).answer().Answered += 20 * time.Millisecond
	for i, asks := range []uint64{3, 5, 1, 2} { // the replica restarts half way
		sc.Pulses[i].Asks = asks
	}
	f := sc.audit(t).Figures
	if want := (CatchUp{4, 10, 1, 30, 1, Waits{}}); f.CatchUp != want || f.Asks != 7 {
		t.Errorf("got %+v and %d asks, want %+v and 7", f.CatchUp, f.Asks, want)
	}
}

func TestAnOrderThatACatchUpDelaysDoesNotCountAsBefore(t *testing.T) {
	sc := newScene(t)
	sc.cut(0, 5*sec, 50*sec)
	sc.mirroring(5*sec, 54*sec)
	sc.own(9000, 45*sec)
	sc.order(1, 0, sc.dealt(0, 1, 9000), 49*sec).answer().Answered = 52 * sec
	sc.own(9500, 54*sec) // when it is over
	if got, want := sc.audit(t).Figures.CatchUp, (CatchUp{4, 10, 1, 3000, 1, Waits{1, 3000, 3000, 3000, 3000}}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func busyScene(t testing.TB) *scene {
	sc := newScene(t)
	for _, play := range []string{"borrowed seconds run", "news takes 9 s from a link's return"} {
		innocent[play](sc)
	}
	sc.revoke(2, 70*sec)
	sc.Holdings = []record.Holding{{Nation: 1, Hour: sc.Deeds[0].Hour, Time: sc.Deeds[0].Time}}
	sc.Mirrors = []record.Mirror{{Observer: 1, Sent: 101 * sec, Claims: []record.Claim{*sc.Sightings[0].Shown}}}
	return sc
}

func TestASavedRecordIsJudgedTheSame(t *testing.T) {
	sc, dir := busyScene(t), t.TempDir()
	if err := sc.Save(dir); err != nil {
		t.Fatal(err)
	}
	loaded, err := record.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	want, got := sc.audit(t), (&scene{Record: loaded}).audit(t)
	if want.Violations == 0 || !reflect.DeepEqual(want.Findings, got.Findings) || !reflect.DeepEqual(want.Figures, got.Figures) {
		t.Errorf("before saving: %+v\nafter loading: %+v", want, got)
	}
}

// FuzzSavedRecord wants an error or a verdict for any record, and never a panic.
func FuzzSavedRecord(f *testing.F) {
	sc, dir := busyScene(f), f.TempDir()
	sc.Pulses, sc.Contacts = sc.Pulses[:3], sc.Contacts[:3]
	if err := sc.Save(dir); err != nil {
		f.Fatal(err)
	}
	files, _ := filepath.Glob(filepath.Join(dir, "*.jsonl"))
	var texts [][]byte
	for i, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			f.Fatal(err)
		}
		texts = append(texts, text)
		f.Add(uint(i), text)
	}
	f.Fuzz(func(t *testing.T, which uint, text []byte) {
		which %= uint(len(files))
		write := func(text []byte) {
			if err := os.WriteFile(files[which], text, 0o644); err != nil {
				t.Fatal(err)
			}
		}
		write(text)
		defer write(texts[which])
		if r, err := record.Load(dir); err == nil {
			_, _ = Audit(r)
		}
	})
}

func BenchmarkAMillionOrders(b *testing.B) {
	sc := newScene(b)
	sc.Run.Ended, sc.Run.Read = 1e6*sec, 1e6*sec
	for i := range 1_000_000 {
		nation, satellite := i%3, i/3%5
		sc.order(nation, satellite, sc.dealt(satellite, nation, 3000+int64(i/15)*120), time.Duration(i)*time.Millisecond).run()
	}
	for b.Loop() {
		if v := sc.audit(b); v.Violations > 0 {
			b.Fatalf("%+v", v.Findings)
		}
	}
}
