package web

import (
	"errors"
	"io"
	"maps"
	"net/http"
	"runtime"
	"runtime/pprof"
	"runtime/trace"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/ledger/access"
)

// A profiler begins a profile, which stop completes. One that is not timed is of one moment.
type profiler struct {
	timed bool
	start func(io.Writer) (stop func() error, err error)
}

var profilers = map[string]profiler{
	"cpu": {true, func(w io.Writer) (func() error, error) {
		return func() error { pprof.StopCPUProfile(); return nil }, pprof.StartCPUProfile(w)
	}},
	"trace": {true, func(w io.Writer) (func() error, error) {
		return func() error { trace.Stop(); return nil }, trace.Start(w)
	}},
	"mutex":     {true, profileMutexes},
	"heap":      {false, snapshot("heap")},
	"goroutine": {false, snapshot("goroutine")},
}

func snapshot(name string) func(io.Writer) (func() error, error) {
	return func(w io.Writer) (func() error, error) {
		return func() error { return pprof.Lookup(name).WriteTo(w, 0) }, nil
	}
}

var samplingMutexes sync.Mutex

// profileMutexes samples contention only while it is asked to. The runtime adds that to the samples of earlier profiles.
func profileMutexes(w io.Writer) (func() error, error) {
	const oneIn = 5
	if !samplingMutexes.TryLock() {
		return nil, errors.New("mutex profiling is already in use")
	}
	was := runtime.SetMutexProfileFraction(oneIn)
	return func() error {
		defer samplingMutexes.Unlock()
		runtime.SetMutexProfileFraction(was)
		return pprof.Lookup("mutex").WriteTo(w, 0)
	}, nil
}

func (s *server) mountProfiles(r *router) {
	r.serveRaw(route{pattern: "GET /v1/profiles/{kind}", id: "take-profile", role: client.Administer, gate: s.profileGate, diagnoses: true, tag: "administration",
		summary: "Take a profile of this replica", details: "It is for go tool pprof, or go tool trace. It waits neither for the other replicas nor for the stations."},
		shape{parameters: []*huma.Param{
			{Name: "kind", In: "path", Required: true, Description: profileKinds(), Schema: &huma.Schema{Type: huma.TypeString}},
			{Name: "seconds", In: "query", Description: "For cpu, mutex and trace. Left out: 10", Schema: &huma.Schema{Type: huma.TypeInteger}},
		}, answers: map[int]answer{http.StatusOK: {meaning: "The profile", contentType: "application/octet-stream"}}}, s.takeProfile)
}

func profileKinds() string { return strings.Join(slices.Sorted(maps.Keys(profilers)), ", ") }

func (p profiler) lasts(kind, seconds string) (time.Duration, *problem) {
	n, err := strconv.Atoi(seconds)
	switch {
	case p.start == nil:
		return 0, invalid.about("kind", "give one of %s", profileKinds())
	case !p.timed && seconds != "":
		return 0, invalid.about("seconds", "a %s profile is of one moment, so leave this out", kind)
	case !p.timed:
		return 0, nil
	case seconds == "":
		return client.DefaultProfileS * time.Second, nil
	case err != nil || n < 1 || n > client.MaxProfileS:
		return 0, invalid.about("seconds", "give 1 to %d", client.MaxProfileS)
	}
	return time.Duration(n) * time.Second, nil
}

func (s *server) takeProfile(w http.ResponseWriter, r *http.Request) {
	ctx, kind := r.Context(), r.PathValue("kind")
	lasts, wrong := profilers[kind].lasts(kind, r.URL.Query().Get("seconds"))
	if wrong != nil {
		writeProblem(w, wrong)
		return
	}
	streamAs(w, "application/octet-stream")
	out := &firstError{Writer: checked{stream{w}, func() error { return s.stillLive(ctx) }}}
	stop, err := profilers[kind].start(out)
	if err != nil {
		writeProblem(w, conflict.say("%v: wait for it to end", err))
		return
	}
	if lasts > 0 {
		clock.Pause(ctx, lasts)
	}
	if err := stop(); err != nil || out.err != nil || ctx.Err() != nil {
		panic(http.ErrAbortHandler) // so that the client can't take half of one for a whole
	}
	s.log.Info("a profile was taken", "kind", kind, "by", access.Shown(callerOf(ctx).Name))
}

// firstError keeps a writer's error, which the runtime's profilers drop.
type firstError struct {
	io.Writer
	err error
}

func (f *firstError) Write(data []byte) (n int, err error) {
	if f.err == nil {
		n, f.err = f.Writer.Write(data)
	}
	return n, f.err
}
