// Package launchtest gives tests the real boreal program, and small Accords of
// it that end with the test.
package launchtest

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/host"
	"accord.example/boreal/internal/lab/host/hosttest"
	"accord.example/boreal/internal/lab/launch"
)

// build has the go command keep the program in its cache, as it does a tool, so
// that every package's tests share one link and none has anything to clean up.
var build = sync.OnceValues(func() (string, error) {
	if path := os.Getenv("BOREAL_BINARY"); path != "" {
		return path, nil
	}
	if err := dependOnSources(); err != nil {
		return "", err
	}
	var path []byte
	var err error
	// The run that builds it prints a temporary path, and the next the cached one.
	for range 3 {
		cmd := exec.Command("go", "run", "-exec", "echo", "accord.example/boreal/cmd/boreal")
		var complaints strings.Builder
		cmd.Stderr = &complaints
		if path, err = cmd.Output(); err != nil {
			return "", fmt.Errorf("building boreal: %w\n%s", err, &complaints)
		}
		if _, err = os.Stat(strings.TrimSpace(string(path))); err == nil {
			break
		}
	}
	return strings.TrimSpace(string(path)), err
})

// dependOnSources looks at every source file. The test cache takes note, and so
// won't offer an old result for a program that has changed.
func dependOnSources() error {
	module, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	for _, dir := range []string{"cmd", "client", "internal"} {
		err = cmp.Or(err, filepath.Walk(filepath.Join(strings.TrimSpace(string(module)), dir), func(string, fs.FileInfo, error) error { return nil }))
	}
	return err
}

// Binary returns the path of the boreal program, built from this checkout.
// $BOREAL_BINARY names another, such as one built with the race detector.
func Binary(t testing.TB) string {
	t.Helper()
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Start runs an Accord with its clock going. What config leaves out is small:
// three nations of three replicas, three stations and six satellites. The test
// fails if any process ends by itself.
func Start(t testing.TB, config launch.Config) *launch.Accord {
	t.Helper()
	if config.Dir == "" {
		config.Dir = t.TempDir()
	}
	if config.Binary == "" {
		config.Binary = Binary(t)
	}
	size := &config.Size
	size.Nations = cmp.Or(size.Nations, len(size.Shares), 3)
	size.Stations, size.Satellites = cmp.Or(size.Stations, size.Nations), cmp.Or(size.Satellites, 6)

	accord, err := launch.Start(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := accord.Stop(); err != nil {
			t.Error(err)
		}
		for _, crash := range accord.Crashes() {
			t.Error(crash)
		}
	})
	if _, err := accord.Run(); err != nil {
		t.Fatal(err)
	}
	return accord
}

// Client returns a client that administers one nation.
func Client(t testing.TB, accord *launch.Accord, nation int) *client.Client {
	t.Helper()
	c, err := client.New(client.Config{Endpoints: accord.APIs(nation), Token: accord.Token(nation)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

// Within returns a context that ends with the test, or after limit. Time that the machine's host withholds doesn't count.
func Within(t testing.TB, limit time.Duration) context.Context {
	ctx, cancel := host.WithTimeout(t.Context(), limit)
	t.Cleanup(cancel)
	return ctx
}

// Await polls until check returns nil, and fails the test with its last error
// if that takes longer than limit, counted as for hosttest.Limit.
func Await(t testing.TB, limit time.Duration, check func(context.Context) error) {
	t.Helper()
	ctx, done := hosttest.Limit(t, limit)
	defer done()
	var last error
	for tick := time.Tick(20 * time.Millisecond); ; {
		err := check(ctx)
		if err == nil {
			return
		}
		if last == nil || ctx.Err() == nil { // a check that the limit cut short says nothing
			last = err
		}
		select {
		case <-ctx.Done():
			t.Fatalf("after %v: %v", limit, last)
		case <-tick:
		}
	}
}
