package web_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/world/charter"
)

// leastRole is written from the rule, not from the routes: looking needs read,
// orders need task, and every other change, like tokens, backups and profiles, needs administer.
func leastRole(method, path string) client.Role {
	switch {
	case strings.HasPrefix(path, "/v1/tokens") || path == "/v1/backup" || path == "/v1/keepers/verification" || path == "/v1/profiles/{kind}" || path == "/v1/roster/heard":
		return client.Administer
	case method == "GET" || path == "/v1/campaigns/preview" || path == "/v1/order-files": // those two save nothing
		return client.Read
	case strings.HasPrefix(path, "/v1/orders") || strings.HasPrefix(path, "/v1/campaigns") || path == "/v1/batches" || path == "/v1/cancellations" || path == "/v1/dry-runs":
		return client.Task
	}
	return client.Administer
}

func (a accord) testTokens(t *testing.T) {
	ctx, admin := within(t, 30*time.Second), launchtest.Client(t, a.Accord, 0)
	roles := []client.Role{client.Read, client.Task, client.Administer}
	var secrets []string
	for _, role := range roles {
		secrets = append(secrets, must(admin.CreateToken(ctx, string(role)+"-desk", role))(t).Secret)
	}
	foreign := must(launchtest.Client(t, a.Accord, 1).CreateToken(ctx, "administer-desk", client.Administer))(t).Secret

	// The operations come from the OpenAPI document, so that a new one is tested too.
	var document struct{ Paths map[string]map[string]any }
	if err := json.Unmarshal([]byte(send(t, a.APIs(0)[0], "", "GET /openapi.json", "").body), &document); err != nil || len(document.Paths) < 20 {
		t.Fatalf("the document has %d paths: %v", len(document.Paths), err)
	}
	for path, operations := range document.Paths {
		for method := range operations {
			if method = strings.ToUpper(method); !strings.HasPrefix(path, "/v1/") {
				continue
			}
			// The unknown parameter ends those that are let in, and would otherwise stream.
			request := method + " " + regexp.MustCompile(`\{\w+\}`).ReplaceAllString(path, "0") + "?probe"
			for _, stranger := range []string{"", "guess", foreign, a.Token(1)} {
				if r := send(t, a.APIs(0)[2], stranger, request, ""); r.status != 401 {
					t.Errorf("%s with the token %q got %d", request, stranger, r.status)
				}
			}
			for i, role := range roles {
				r := send(t, a.APIs(0)[2], secrets[i], request, "")
				if allowed := i >= slices.Index(roles, leastRole(method, path)); r.status == 401 || allowed == (r.status == 403) {
					t.Errorf("%s with the role %s got %d", request, role, r.status)
				}
			}
		}
	}

	var backup bytes.Buffer
	must(admin.Backup(ctx, &backup))(t)
	if !bytes.Contains(backup.Bytes(), []byte("task-desk")) || bytes.Contains(backup.Bytes(), []byte(secrets[1])) {
		t.Error("a backup must have a token's name, and not its secret")
	}

	// A stream that is already open ends with its token.
	must(admin.Submit(ctx, client.Request{ID: "watched", Satellite: new(0), DurationS: 1, NotBefore: a.at(40 * time.Hour)}))(t)
	for _, err := range a.only(t, 0, 1, secrets[0]).Watch(within(t, 10*time.Second), client.WatchFilter{ID: "watched"}) {
		if err == nil {
			must(admin.RevokeToken(ctx, "read-desk"))(t)
		} else if client.CodeOf(err) != client.CodeUnauthorized {
			t.Errorf("the watch ended with %v", err)
		}
	}

	// Nor does a watch that is already open show what comes after.
	for replica := range 3 {
		name := fmt.Sprint("watcher-", replica)
		watcher := a.only(t, 0, replica, must(admin.CreateToken(ctx, name, client.Read))(t).Secret)
		must(admin.Submit(ctx, client.Request{ID: name, Satellite: new(0), DurationS: 1, NotBefore: a.at(41 * time.Hour)}))(t)
		for order, err := range watcher.Watch(within(t, 10*time.Second), client.WatchFilter{ID: name}) {
			if err != nil {
				break
			}
			if order.State == client.Cancelled {
				t.Fatal("a revoked token saw an order change")
			}
			must(admin.RevokeToken(ctx, name))(t)
			must(admin.Cancel(ctx, name))(t)
		}
	}

	// A token works at every replica once it is made, and at none once it is revoked.
	for i := range 18 {
		name := fmt.Sprint("brief-", i)
		keeper := a.only(t, 0, i%3, a.Token(0))
		user := a.only(t, 0, i/3%3, must(keeper.CreateToken(ctx, name, client.Task))(t).Secret)
		must(user.Whoami(ctx))(t)
		must(keeper.RevokeToken(ctx, name))(t)
		var err error
		if i < 9 {
			_, err = user.Submit(ctx, small(name, 0))
		} else {
			_, err = user.Orders(ctx, client.OrderFilter{})
		}
		if client.CodeOf(err) != client.CodeUnauthorized {
			t.Errorf("a revoked token got %v", err)
		}
	}
}

func TestTheBootstrapTokenCanBeRevoked(t *testing.T) {
	t.Parallel()
	a := accord{launchtest.Start(t, launch.Config{Speed: 1, Size: charter.Size{Nations: 1}})}
	ctx, first := within(t, time.Minute), launchtest.Client(t, a.Accord, 0)
	if _, err := first.RevokeToken(ctx, "bootstrap"); client.CodeOf(err) != client.CodeConflict {
		t.Fatalf("the only administrator revoked itself, and got %v", err)
	}
	chief := must(client.New(client.Config{Endpoints: a.APIs(0), Token: must(first.CreateToken(ctx, "chief", client.Administer))(t).Secret}))(t)
	defer chief.Close()
	for range 2 {
		if token := must(chief.RevokeToken(ctx, "bootstrap"))(t); token.Name != "bootstrap" || !token.Revoked {
			t.Errorf("the answer is %+v", token)
		}
	}
	for _, api := range a.APIs(0) {
		for request, body := range map[string]string{"POST /v1/tokens": `{"name":"thief","role":"administer"}`, "GET /v1/orders": ""} {
			launchtest.Await(t, 20*time.Second, func(context.Context) error {
				r := send(t, api, a.Token(0), request, body)
				if r.status == 503 {
					return fmt.Errorf("%s got %s", request, r.body)
				} else if r.status != 401 {
					t.Errorf("%s with the revoked token got %d", request, r.status)
				}
				return nil
			})
		}
	}
}

// For all that the replica knows, the two others have revoked the token.
func TestAReplicaWithoutAMajoritySoonShowsOnlyItsStatus(t *testing.T) {
	if os.Getenv("BOREAL_LONG") == "" {
		t.Skip("set BOREAL_LONG=1 to run it")
	}
	t.Parallel()
	a := accord{launchtest.Start(t, launch.Config{Speed: 1, Size: charter.Size{Nations: 1}})}
	ctx := within(t, 2*time.Minute)
	secret := must(a.only(t, 0, 0, a.Token(0)).CreateToken(ctx, "desk", client.Read))(t).Secret
	await := func(status int, paths ...string) {
		t.Helper()
		for _, path := range paths {
			launchtest.Await(t, 30*time.Second, func(context.Context) error {
				if r := send(t, a.APIs(0)[0], secret, "GET "+path, ""); r.status != status {
					return fmt.Errorf("%s got %d, not %d", path, r.status, status)
				}
				return nil
			})
		}
	}
	await(200, "/v1/claims", "/v1/satellites")
	first := must(a.Kill(ctx, launch.Replica(0, 1)))(t)
	last := must(a.Kill(ctx, launch.Replica(0, 2)))(t)
	await(503, "/v1/claims", "/v1/claims/1/1", "/v1/satellites")
	await(200, "/v1/status", "/metrics")
	if err := errors.Join(first.Undo(), last.Undo()); err != nil {
		t.Fatal(err)
	}
	await(200, "/v1/claims", "/v1/satellites")
}

// It can't know whether its siblings have revoked the token.
func TestAReplicaWithoutAMajorityPassesNothingOnToTheLab(t *testing.T) {
	if os.Getenv("BOREAL_LONG") == "" {
		t.Skip("set BOREAL_LONG=1 to run it")
	}
	t.Parallel()
	lab := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "{}") }))
	defer lab.Close()
	a := launchtest.Start(t, launch.Config{Speed: 1, LabURL: lab.URL, Size: charter.Size{Nations: 1}})
	cut := func() int { return send(t, a.APIs(0)[0], a.Token(0), "POST /v1/lab/cut", "{}").status }
	launchtest.Await(t, time.Minute, func(context.Context) error {
		if status := cut(); status != http.StatusOK {
			return fmt.Errorf("with a majority it got %d", status)
		}
		return nil
	})
	for _, replica := range []int{1, 2} {
		must(a.Kill(within(t, time.Minute), launch.Replica(0, replica)))(t)
	}
	if status := cut(); status != http.StatusServiceUnavailable {
		t.Errorf("without a majority it got %d", status)
	}
}
