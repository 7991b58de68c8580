package main

import (
	"crypto/ed25519"
	"encoding/base64"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/world/charter"
)

// runAgainst runs the program against a server that stands in for a node.
func runAgainst(t *testing.T, serve http.HandlerFunc, args ...string) (string, error) {
	node := httptest.NewServer(serve)
	defer node.Close()
	cmd := exec.CommandContext(t.Context(), launchtest.Binary(t), args...)
	cmd.Env = []string{"BOREAL_ENDPOINT=" + node.URL, "BOREAL_TOKEN=t"}
	output, err := cmd.CombinedOutput()
	return string(output), err
}

func TestARecoverThatCannotSaveItsKeyAsksForNoLife(t *testing.T) {
	output, err := runAgainst(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			t.Errorf("it sent %s %s", r.Method, r.URL)
		}
		io.WriteString(w, "{}")
	}, "recover", filepath.Join(t.TempDir(), "absent", "life.key"))
	if err == nil || !strings.Contains(output, "no such file") {
		t.Errorf("it printed %q, %v", output, err)
	}
}

func TestAListOfOrdersSaysWhyItMayBeIncomplete(t *testing.T) {
	output, err := runAgainst(t, func(w http.ResponseWriter, _ *http.Request) {
		io.WriteString(w, `{"items":[],"incomplete":"it has halted"}`)
	}, "order", "list")
	if err != nil || !strings.Contains(output, "may be incomplete: it has halted") {
		t.Errorf("it printed %q, %v", output, err)
	}
}

// The replica's folder is under --keys, so it asks for the key that the command has only just made.
func TestRecoverProvesTheKeysThatAReplicaAsksFor(t *testing.T) {
	folder := t.TempDir()
	_, key := charter.NewKey()
	if err := charter.SaveKey(filepath.Join(folder, "nation.key"), key); err != nil {
		t.Fatal(err)
	}
	serve := func(w http.ResponseWriter, r *http.Request) {
		keys, _ := loadKeysUnder([]string{folder})
		challenge, proof := "nonce", strings.Fields(r.Header.Get(client.KeyProofHeader))
		proven := len(proof) == len(keys)
		for i, key := range keys {
			challenge += " " + base64.StdEncoding.EncodeToString(key.Public().(ed25519.PublicKey))
			proven = proven && proof[i] == base64.StdEncoding.EncodeToString(ed25519.Sign(key, []byte("boreal key proof nonce")))
		}
		if proven {
			io.WriteString(w, `{"life":{"asked":"00000000000000ab"}}`)
			return
		}
		w.Header().Set(client.KeyChallengeHeader, challenge)
		w.Header().Set("Content-Type", "application/problem+json")
		w.WriteHeader(http.StatusServiceUnavailable)
		io.WriteString(w, `{"status":503,"code":"unavailable","field":"Boreal-Key-Proof","detail":"give --keys"}`)
	}
	recoverWith := func(flags ...string) (string, error) {
		return runAgainst(t, serve, append([]string{"recover", filepath.Join(folder, "life.key"), "--accept-loss"}, flags...)...)
	}
	if output, err := recoverWith("--keys", folder); err != nil || !strings.Contains(output, "--new-life 00000000000000ab") {
		t.Errorf("it printed %q, %v", output, err)
	}
	if output, err := recoverWith("--timeout", "1s"); err == nil || !strings.Contains(output, "give --keys") {
		t.Errorf("without the keys it printed %q, %v", output, err)
	}
	if output, err := recoverWith("--keys", t.TempDir()); err == nil || !strings.Contains(output, "no *.key file") {
		t.Errorf("with an empty folder it printed %q, %v", output, err)
	}
}
