package web

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/access"
	"accord.example/boreal/internal/world/charter"
)

func (k *keptNation) askWithProof(method, target, body, proof string) *httptest.ResponseRecorder {
	return ask(k.Context(), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Set(client.KeyProofHeader, proof)
		k.handler.ServeHTTP(w, r)
	}), method, target, body)
}

// prove answers the challenge that a request must get.
func (k *keptNation) prove(method, target, body string, keys ...ed25519.PrivateKey) string {
	k.Helper()
	w := ask(k.Context(), k.handler, method, target, body)
	if w.Code != http.StatusServiceUnavailable || !strings.Contains(w.Body.String(), "--keys FOLDER") {
		k.Fatalf("%s %s got %d, and no word of the keys: %s", method, target, w.Code, w.Body)
	}
	return client.ProveKeys(w.Header().Get(client.KeyChallengeHeader), func(public ed25519.PublicKey) ed25519.PrivateKey {
		if i := slices.IndexFunc(keys, func(key ed25519.PrivateKey) bool { return public.Equal(key.Public()) }); i >= 0 {
			return keys[i]
		}
		return nil
	})
}

func (k *keptNation) expectWithKeys(status int, method, target, body string, keys ...ed25519.PrivateKey) string {
	k.Helper()
	w := k.askWithProof(method, target, body, k.prove(method, target, body, keys...))
	if w.Code != status {
		k.Errorf("%s %s got %d, not %d: %.500q", method, target, w.Code, status, w.Body)
	}
	return w.Body.String()
}

// snapshot stops the replica, and returns a copy of its disk.
func (k *keptNation) snapshot(dir string, stop func()) string {
	stop()
	old := k.TempDir()
	k.must(os.CopyFS(old, os.DirFS(dir)))
	return old
}

// revokeOn runs a disk for long enough to give both stations the revocation of the bootstrap secret.
func (k *keptNation) revokeOn(dir string) {
	defer k.startOn(dir)()
	revoked := access.BootstrapToken(testToken)
	revoked.Revoked = true
	k.must(k.node.Confirm(k.Context(), func() error {
		_, err := k.node.Do(k.Context(), &ledger.Command{Does: &ledger.Command_AddToken{AddToken: revoked}})
		return err
	}))
}

// disksFromBeforeARevocation returns folders, by their kind, that lack a revocation which both stations have. It leaves all stopped.
func (k *keptNation) disksFromBeforeARevocation() map[string]string {
	defer k.startStation(0)()
	defer k.startStation(1)()
	newer, disks := k.TempDir(), map[string]string{"new": k.TempDir(), "halted": k.TempDir()}
	for _, dir := range []string{newer, disks["new"], disks["halted"]} {
		k.must(replica.Found(dir))
	}
	stop := k.startOn(newer)
	for _, pattern := range []string{"POST /v1/orders", "POST /v1/campaigns"} {
		k.expect(http.StatusCreated, "POST", strings.TrimPrefix(pattern, "POST "), k.deskWrites()[pattern])
	}
	disks["old"] = k.snapshot(newer, stop)
	stop = k.startOn(disks["halted"])
	if !k.node.Halted() || k.node.AwaitsCopy() {
		k.Fatal("the empty disk has not halted and read its copy")
	}
	stop()
	k.revokeOn(newer)
	return disks
}

// deskWrites has a valid body for each write that needs no administrator. The order and the campaign that they name are both called 0.
func (k *keptNation) deskWrites() map[string]string {
	const point = `"geometry":{"type":"Point","coordinates":[20,70]}`
	batch, start := `{"orders":[`+k.farOrder("b")+`]}`, k.charter.Start
	atSTAPI := fmt.Sprintf(`{"datetime":"%s/%s",%s}`, start.Format(time.RFC3339), start.Add(24*time.Hour).Format(time.RFC3339), point)
	return map[string]string{
		"POST /v1/orders": k.farOrder("0"), "POST /v1/orders/{id}/cancel": "", "POST /v1/cancellations": `{"ids":["0"]}`,
		"POST /v1/batches": batch, "POST /v1/dry-runs": batch,
		"POST /v1/campaigns": `{"id":"0",` + point + `}`, "POST /v1/campaigns/{id}/cancel": "",
		"POST /stapi/products/imaging/orders": atSTAPI, "POST /stapi/products/campaign/orders": atSTAPI,
	}
}

// tryEveryRoute calls each route that needs more than the role read, in the order of their patterns. An administrator's get no body.
func (k *keptNation) tryEveryRoute(judge func(pattern string, to route, w *httptest.ResponseRecorder)) {
	routes := k.handler.(*router).routes
	for _, pattern := range slices.Sorted(maps.Keys(routes)) {
		method, path, _ := strings.Cut(pattern, " ")
		body, known := k.deskWrites()[pattern]
		if to := routes[pattern]; to.role == client.Task && !known {
			k.Errorf("give deskWrites a body for %s", pattern)
		} else if rank(to.role) > access.Token_READ {
			judge(pattern, to, ask(k.Context(), withoutDeadlines(k.handler), method, regexp.MustCompile(`\{\w+\}`).ReplaceAllString(path, "0"), body))
		}
	}
}

// acts counts the lines of the audit trail that bear a token's name.
func (k *keptNation) acts() (count int) {
	k.must(k.node.Browse(k.Context(), func(a ledger.Archive) error {
		for _, act := range slices.AppendSeq(slices.Collect(a.Acts(0)), a.Submissions(0)) {
			if act.By != "" {
				count++
			}
		}
		return nil
	}))
	return count
}

func TestNoRouteLetsASecretActWhoseRevocationIsOnlyAtTheStations(t *testing.T) {
	for _, disks := range []string{"new", "old", "halted"} {
		for stations, name := range []string{"no station", "one station of two"} {
			t.Run(disks+" disks and "+name, func(t *testing.T) {
				withKeptNation(t, func(k *keptNation) {
					dir := k.disksFromBeforeARevocation()[disks]
					for i := range stations {
						k.startStation(i)
					}
					k.startOn(dir)
					before := k.acts()
					k.tryEveryRoute(func(pattern string, _ route, w *httptest.ResponseRecorder) {
						status, said := w.Code, w.Body.String()
						var batch client.Results
						if json.Unmarshal(w.Body.Bytes(), &batch) == nil && len(batch.Results) == 1 && batch.Results[0].Problem != nil {
							status = batch.Results[0].Problem.Status
						}
						if status != http.StatusServiceUnavailable && status != http.StatusUnauthorized || strings.Contains(said, "in force") {
							k.Errorf("%s got %d: %.200s", pattern, status, said)
						}
					})
					if after := k.acts(); after != before || k.node.Rosters().Head(0).Version != 0 {
						k.Errorf("the secret has acted %d times", after-before)
					}
				})
			})
		}
	}
}

// Bug 1230: such disks say that they have read their copy, and only administrators' routes doubted that.
func TestDisksFromAHaltShowARevokedSecretOnlyTheStatusAndTheRosters(t *testing.T) {
	open := []string{"GET /metrics", "GET /v1/status", "GET /v1/upgrade", "GET /v1/stations", "GET /v1/rosters", "GET /v1/rosters/signed"}
	for stations, name := range []string{"no station", "one station of two"} {
		t.Run(name, func(t *testing.T) {
			withKeptNation(t, func(k *keptNation) {
				dir := k.disksFromBeforeARevocation()["halted"]
				for i := range stations {
					k.startStation(i)
				}
				k.startOn(dir)
				for pattern, to := range k.handler.(*router).routes {
					if method, path, _ := strings.Cut(pattern, " "); to.role == client.Read && !slices.Contains(open, pattern) {
						soon, cancel := context.WithTimeout(k.Context(), time.Minute) // ends a watch
						w := ask(soon, withoutDeadlines(k.handler), method, regexp.MustCompile(`\{\w+\}`).ReplaceAllString(path, "0"), "")
						if cancel(); w.Code != http.StatusServiceUnavailable && w.Code != http.StatusUnauthorized {
							k.Errorf("%s got %d: %.100s", pattern, w.Code, w.Body)
						}
					}
				}
			})
		})
	}
}

// Without this, the test above would pass on bodies that no nation takes.
func TestANationThatHasReadItsStationsTurnsNoneOfThoseRequestsAway(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		_, _, _ = k.startStation(0), k.startStation(1), k.found()
		k.tryEveryRoute(func(pattern string, to route, w *httptest.ResponseRecorder) {
			if w.Code == http.StatusServiceUnavailable || to.role == client.Task && w.Code >= http.StatusBadRequest {
				k.Errorf("%s got %d: %.200s", pattern, w.Code, w.Body)
			}
		})
	})
}

// The stations answer the start's check at once, and the reading of the copy comes a moment later.
func TestDisksFromAHaltLetNoRevokedSecretActWhileTheyReadAgain(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		dir := k.disksFromBeforeARevocation()["halted"]
		_, _, _ = k.startStation(0), k.startStation(1), k.launchOn(dir)
		for range 10_000 {
			if w := ask(k.Context(), k.handler, "POST", "/v1/recover", ""); w.Code == http.StatusUnauthorized {
				return
			} else if w.Code != http.StatusServiceUnavailable {
				k.Fatalf("it got %d", w.Code)
			}
			time.Sleep(time.Millisecond)
		}
		k.Error("the revocation is never read")
	})
}

func TestAHaltedNationThatRestartsNeedsNoKeysOnceItHasReadAgain(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		stop0, stop1, dir := k.startStation(0), k.startStation(1), k.TempDir()
		k.found()()
		k.must(replica.Found(dir))
		k.startOn(dir)()
		stop := k.startOn(dir)
		k.expect(http.StatusOK, "GET", "/v1/tokens", "")
		k.expect(http.StatusOK, "GET", "/v1/motions", "")
		stop()
		stop0()
		stop1()
		k.startOn(dir)
		k.expectWithKeys(http.StatusOK, "GET", "/v1/tokens", "", k.keys.Nations[0])
		k.expectWithKeys(http.StatusOK, "GET", "/v1/motions", "", k.keys.Nations[0])
	})
}

func TestProofOfEveryKeyRemovesDeadStations(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		const method, target = "DELETE", "/v1/roster/stations/1"
		stop0, stop1, dir := k.startStation(0), k.startStation(1), k.TempDir()
		k.must(replica.Found(dir))
		stop := k.startOn(dir)
		k.freeCentre()
		stop()
		stop0()
		stop1()
		_, later := charter.NewKey()
		k.must(charter.SaveKey(filepath.Join(k.mandateKeys, "mandate-2.key"), later))
		stop = k.startOn(dir)
		stale := k.prove(method, target, "", k.keys.Nations[0], later)
		stop()
		k.startStation(0)
		k.startOn(dir)

		for name, proof := range map[string]string{"one from before the restart": stale, "nonsense": "a b c", "only spaces": " "} {
			if w := k.askWithProof(method, target, "", proof); w.Code != http.StatusServiceUnavailable {
				k.Errorf("%s got %d", name, w.Code)
			}
		}
		said := k.expectWithKeys(http.StatusServiceUnavailable, method, target, "", k.keys.Nations[0]) // as the thief of a replaced key would
		if !strings.Contains(said, base64.StdEncoding.EncodeToString(later.Public().(ed25519.PublicKey))) {
			k.Error("it doesn't name the key that is missing:", said)
		}
		if w := k.askWithProof("PUT", "/v1/policy", `{"reserve_percent":1}`, k.prove(method, target, "", k.keys.Nations[0], later)); w.Code != http.StatusServiceUnavailable {
			k.Errorf("a write that mends nothing got %d", w.Code)
		}
		if k.node.Rosters().Head(0).Version != 0 {
			k.Fatal("the station is removed")
		}

		k.expectWithKeys(http.StatusOK, method, target, "", later, k.keys.Nations[0])
		time.Sleep(5 * time.Second)
		k.expect(http.StatusCreated, "POST", "/v1/orders", k.farOrder("a"))
		if spared := k.spared(); len(spared) > 0 {
			k.Errorf("a ledger that may have been old says that it could spare %v", spared)
		}
	})
}

func (k *keptNation) spared() (stations []int32) {
	k.must(k.node.Browse(k.Context(), func(a ledger.Archive) error {
		piece, _ := a.Piece(0, 0, math.MaxUint64, math.MaxInt)
		stations = piece.Spared
		return nil
	}))
	return stations
}

func TestARunningNationNeedsNoKeysToRemoveADeadStationAndSaysThatItWasSpared(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		_, stopStation, _ := k.startStation(0), k.startStation(1), k.found()
		k.freeCentre()
		stopStation()
		time.Sleep(15 * time.Second)
		if k.expect(http.StatusOK, "DELETE", "/v1/roster/stations/1", ""); !slices.Contains(k.spared(), 1) {
			k.Error("the copy doesn't say so")
		}
	})
}

// The console asks that first, and shows the error. One station of two halts the nation.
func TestWhoamiNamesTheWayOut(t *testing.T) {
	for stations, name := range []string{"no station", "one station of two"} {
		t.Run(name, func(t *testing.T) {
			withKeptNation(t, func(k *keptNation) {
				stop0, stop1 := k.startStation(0), k.startStation(1)
				k.found()()
				if stop1(); stations == 0 {
					stop0()
				}
				k.found()
				if said := k.expect(http.StatusServiceUnavailable, "GET", "/v1/whoami", ""); !strings.Contains(said, "--keys FOLDER") {
					k.Error("it says", said)
				}
			})
		})
	}
}

func TestAHaltedNationSaysHowToRemoveAStation(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		_, stopStation := k.startStation(0), k.startStation(1)
		k.found()()
		stopStation()
		k.found()
		said := k.expectWithKeys(http.StatusServiceUnavailable, "DELETE", "/v1/roster/stations/1", "", k.keys.Nations[0])
		if !strings.Contains(said, "--accept-loss") || k.node.Rosters().Head(0).Version != 0 {
			k.Error("it says", said)
		}
	})
}
