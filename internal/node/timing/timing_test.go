package timing

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/seeds"
	"accord.example/boreal/internal/platform/bubble"
	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/ledger"
)

const ms = time.Millisecond

func newTestRecorder(t testing.TB, endpoint string) *Recorder {
	r, err := NewRecorder(Config{Names: []string{"Aldmark", "Brennia"}, Endpoint: endpoint, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// Computing takes no virtual time, so the controller's rounds are played here.
func TestTheLeadersSearchAndItsBusyControllerAreNotPutDownToALender(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var leader, follower Turns
		zero, w := time.Now(), Start(t.Context(), time.Now(), "")
		round := func(takes time.Duration, stage control.Stage) {
			woke := time.Now()
			time.Sleep(takes)
			if stage.Turn = 1; stage.For == control.ForLender {
				stage.Asked = woke.Sub(zero)
			}
			leader.Note(Round{Term: 1, Zero: zero, Woke: woke, Stages: []control.Stage{stage}})
		}
		admitted, decide := &ledger.Outcome{Results: []ledger.Result{{Waits: 1}}}, new(ledger.Decide)
		leader.Applied(admitted)
		follower.Applied(admitted)
		time.Sleep(30 * ms) // behind another round
		round(ms, control.Stage{For: control.ForSearch})
		time.Sleep(500 * ms)
		round(2*ms, control.Stage{For: control.ForLender, Lender: 1})
		time.Sleep(80 * ms)
		leader.Heard(control.ForLender, 1)
		time.Sleep(200 * ms) // likewise
		round(3*ms, control.Stage{For: control.ForCommit, Decide: decide})
		time.Sleep(4 * ms)
		follower.Read(&ledger.Batch{Commands: []*ledger.Command{{Does: &ledger.Command_Decide{Decide: decide}}}})
		follower.Applied(&ledger.Outcome{Released: []ledger.Released{{Turn: 1}}})
		follower.Waited(w, 1)

		want := []Span{{Controller, 0, 0, 31 * ms}, {Search, 0, 0, 500 * ms}, {Controller, 0, 0, 2 * ms}, {Ask, 1, 1, 80 * ms}, {Controller, 0, 0, 203 * ms}, {Decision, 0, 0, 4 * ms}}
		if cause := w.Cause(); !slices.Equal(w.Spans, want) || cause != (Span{Step: Search, Took: 736 * ms}) {
			t.Errorf("the cause is %v, in %v", cause, w.Spans)
		}
	})
}

func TestSpansAreFewAndAddUpHoweverTheyAreTimedAndTakenBack(t *testing.T) {
	seeds.Check(t, func(t *rapid.T) {
		w, latest := Start(context.Background(), time.Now(), ""), time.Duration(0)
		for range rapid.IntRange(1, 400).Draw(t, "laps") {
			at := latest + time.Duration(rapid.IntRange(-5000, 50_000).Draw(t, "ns"))
			if rapid.IntRange(0, 20).Draw(t, "kind") == 20 {
				w.rewind(at)
			}
			latest = max(at, 0)
			w.lapAt(at, Span{Step: Step(rapid.IntRange(0, len(steps)-1).Draw(t, "step"))})
			if w.Wait() != w.timed || w.timed < at.Truncate(time.Microsecond) || len(w.Spans) > mostSpans+len(steps) {
				t.Fatalf("at %v, %v has been timed as %v", at, w.timed, w.Spans)
			}
		}
	})
}

func TestAFloodOfQuickOrdersPushesOutNoSlowOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newTestRecorder(t, "")
		order := func(serial uint64, wait time.Duration) Key {
			w, o := Start(t.Context(), time.Now().Add(-wait), ""), &ledger.Order{Serial: serial, Request: &ledger.Request{Id: fmt.Sprint(serial)}}
			w.Lap(Commit)
			r.Finish(w, o)
			return KeyOf(o)
		}
		slowOne, first, last := order(1, time.Second), order(2, ms), Key{}
		for i := range uint64(ringSize) {
			last = order(3+i, ms)
		}
		if r.store.find(slowOne).Wait() != time.Second || r.store.find(first) != nil || r.store.find(last).Wait() != ms {
			t.Error("it has kept the wrong ones")
		}
		for _, other := range []Key{{ID: "1", Serial: 9}, {ID: "1", Serial: 1, Attempt: 1}} {
			if r.store.find(other) != nil {
				t.Errorf("%v has another's timing", other)
			}
		}
		if time.Sleep(forgottenWithin); r.store.find(slowOne) != nil {
			t.Error("it is kept for ever")
		}
	})
}

// The collector answers nothing until the test is over, so an order that waited for it would never end.
func TestACollectorThatHangsDelaysNoOrder(t *testing.T) {
	called := make(chan struct{}, 1)
	collector := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		select {
		case called <- struct{}{}:
		default:
		}
		<-t.Context().Done()
	}))
	t.Cleanup(collector.Close)
	r := newTestRecorder(t, collector.URL)
	timeAnOrder(t.Context(), r, &ledger.Order{Request: new(ledger.Request)})
	<-called
	for range 2 * queuedSpans {
		timeAnOrder(t.Context(), r, &ledger.Order{Request: new(ledger.Request)})
	}
	ended, end := context.WithCancel(t.Context())
	end()
	r.Run(ended) // nor a restart
}

func TestThereIsNoExporterWithoutAnEndpointAndNoneWithABadOne(t *testing.T) {
	if newTestRecorder(t, "").exporter != nil {
		t.Error("it has an exporter")
	}
	for _, endpoint := range []string{"127.0.0.1:4318", "grpc://127.0.0.1:4317", "http://"} {
		if _, err := NewRecorder(Config{Endpoint: endpoint}); err == nil {
			t.Errorf("it took %q", endpoint)
		}
	}
}

// timeAnOrder does all that timing adds to an order which needs no loan.
func timeAnOrder(ctx context.Context, r *Recorder, o *ledger.Order) {
	ctx, w := Ensure(Start(ctx, time.Now(), ""))
	for _, step := range []Step{Admission, Admission, Commit, Stations} {
		w.Began = w.Began.Add(-ms) // or the lap would be too short to count
		Of(ctx).Lap(step)
	}
	r.Finish(w, o)
}

func BenchmarkTimingAnOrder(b *testing.B) {
	collector := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer collector.Close()
	for name, endpoint := range map[string]string{"kept": "", "exported": collector.URL} {
		b.Run(name, func(b *testing.B) {
			r, o := newTestRecorder(b, endpoint), &ledger.Order{Request: &ledger.Request{Id: "an-order-123456"}}
			for b.ReportAllocs(); b.Loop(); {
				timeAnOrder(b.Context(), r, o)
			}
		})
	}
}
