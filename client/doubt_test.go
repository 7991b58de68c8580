package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/bubble"
)

func after(wait time.Duration, answer http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		<-time.After(wait)
		answer(w, r)
	}
}

func TestANoIsFinalOnlyIfNoOtherAttemptCanTakeEffect(t *testing.T) {
	const done, unknown = "done", "unknown"
	conflict, busy := fail(http.StatusConflict, CodeConflict), fail(http.StatusTooManyRequests, CodeOverloaded)
	unavailable := fail(http.StatusServiceUnavailable, CodeUnavailable)
	for name, test := range map[string]struct {
		replicas []http.HandlerFunc
		noRetry  bool
		want     string
	}{
		"alone":                      {[]http.HandlerFunc{conflict, paused}, false, CodeConflict},
		"after a 429":                {[]http.HandlerFunc{busy, conflict}, false, CodeConflict},
		"beside a slow no":           {[]http.HandlerFunc{after(time.Second, conflict), conflict}, false, CodeConflict},
		"beside a slow 429":          {[]http.HandlerFunc{after(time.Second, busy), conflict}, false, CodeConflict},
		"beside a slow yes":          {[]http.HandlerFunc{after(time.Second, grant), conflict}, false, done},
		"beside a slow 503":          {[]http.HandlerFunc{after(time.Second, unavailable), conflict}, false, unknown},
		"beside a paused one":        {[]http.HandlerFunc{paused, conflict}, false, unknown},
		"after a 503":                {[]http.HandlerFunc{unavailable, fail(http.StatusUnauthorized, CodeUnauthorized)}, false, unknown},
		"a 429 after a 503":          {[]http.HandlerFunc{unavailable, busy}, true, unknown},
		"one that all would say":     {[]http.HandlerFunc{paused, fail(http.StatusForbidden, CodeForbidden)}, false, CodeForbidden},
		"a yes after a 503 is a yes": {[]http.HandlerFunc{unavailable, grant}, false, done},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c, _ := form(t, Config{NoRetry: test.noRetry}, test.replicas...)
				_, err := c.Give(soon(t), Gift{ID: "a"})
				got := CodeOf(err)
				if err == nil {
					got = done
				} else if got == "" {
					got = unknown
				}
				if got != test.want {
					t.Errorf("got %s (%v), want %s", got, err, test.want)
				}
			})
		})
	}
}

func TestANoInABatchIsNotFinalWhileAnotherAttemptCanTakeEffect(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		tooFarAhead := func(w http.ResponseWriter, _ *http.Request) {
			io.WriteString(w, `{"results": [{"status": 201, "order": {}}, {"status": 422, "problem": {"status": 422, "code": "invalid"}}]}`)
		}
		c, _ := form(t, Config{}, paused, tooFarAhead)
		if results, err := c.SubmitBatch(soon(t), make([]Request, 2)); err == nil || CodeOf(err) != "" {
			t.Errorf("the paused replica may yet save both, and the answer is %+v, %v", results, err)
		}
		if results, err := c.SubmitBatch(soon(t), make([]Request, 2)); err != nil || len(results) != 2 {
			t.Errorf("sent to the live replica alone, it got %+v, %v", results, err)
		}
	})
}

func TestAReadNeedsNoSecondOpinion(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, _ := form(t, Config{}, paused, fail(http.StatusNotFound, CodeNotFound))
		if _, err := c.Order(soon(t), "a"); CodeOf(err) != CodeNotFound {
			t.Errorf("got %v", err)
		}
	})
}

func TestAPostThatSavesNothingNeedsNoSecondOpinion(t *testing.T) {
	for name, ask := range map[string]func(context.Context, *Client) error{
		"dry run": func(ctx context.Context, c *Client) error { _, err := c.DryRun(ctx, Batch{}); return err },
		"file":    func(ctx context.Context, c *Client) error { _, err := c.CheckFile(ctx, OrderFile{}); return err },
		"preview": func(ctx context.Context, c *Client) error {
			_, err := c.PreviewCampaign(ctx, CampaignRequest{Geometry: Place(Point{})})
			return err
		},
	} {
		bubble.Test(t, func(t *testing.T) {
			c, _ := form(t, Config{}, fail(http.StatusServiceUnavailable, CodeUnavailable), fail(http.StatusUnprocessableEntity, CodeInvalid))
			if err := ask(soon(t), c); CodeOf(err) != CodeInvalid {
				t.Errorf("a %s got %v", name, err)
			}
		})
	}
}

// A failing transport fails every request to replica 0, and hands the others on.
type failing struct {
	err  error
	rest http.RoundTripper
}

func (f failing) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Port() == "0" {
		return nil, f.err
	}
	return f.rest.RoundTrip(r)
}

func TestOnlyARequestThatWasNeverSentLeavesNoDoubt(t *testing.T) {
	for failure, want := range map[error]string{
		&net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}: CodeConflict,
		&net.OpError{Op: "read", Err: syscall.ECONNRESET}:   "",
		errors.New("EOF"): "",
	} {
		c := connect(t, Config{}, "localhost:0", "localhost:1")
		c.transport.RegisterProtocol("http", failing{failure, &group{handlers: []http.HandlerFunc{nil, fail(http.StatusConflict, CodeConflict)}}})
		if _, err := c.Give(soon(t), Gift{ID: "a"}); err == nil || CodeOf(err) != want {
			t.Errorf("after %q, got %v", failure, err)
		}
	}
}

func TestASlowNoIsNotPutInDoubtAtAReplicaThatHasJustFailed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, _ := form(t, Config{}, fail(http.StatusServiceUnavailable, CodeUnavailable), func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet {
				grant(w, r)
			} else {
				after(500*time.Millisecond, fail(http.StatusConflict, CodeConflict))(w, r)
			}
		})
		if _, err := c.Whoami(soon(t)); err != nil {
			t.Fatal(err)
		}
		if _, err := c.Give(soon(t), Gift{ID: "a"}); CodeOf(err) != CodeConflict {
			t.Errorf("got %v, want the conflict", err)
		}
	})
}
