package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/lab/ports/portstest"
	"accord.example/boreal/internal/world/charter"
)

// startNginx puts nginx before an address, with no setting but those that keep its files in a folder of the test's.
func startNginx(t *testing.T, upstream string) (endpoint string) {
	program, err := exec.LookPath("nginx")
	if err != nil {
		t.Skip("it needs Debian's nginx")
	}
	dir, address := t.TempDir(), portstest.Addresses(t, 1)[0]
	config := fmt.Sprintf(`daemon off; master_process off; pid pid; events {}
		http { access_log off; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
			server { listen %s; location / { proxy_pass http://%s; } } }`, address, upstream)
	if err := os.WriteFile(filepath.Join(dir, "nginx.conf"), []byte(config), 0o600); err != nil {
		t.Fatal(err)
	}
	nginx := exec.CommandContext(t.Context(), program, "-p", dir, "-c", "nginx.conf", "-e", "stderr")
	nginx.Stderr = t.Output()
	if err := nginx.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = nginx.Wait() })
	launchtest.Await(t, time.Minute, func(context.Context) error {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return conn.Close()
	})
	return "http://" + address
}

// A cutter relays connections, and cuts the answers for one path after so many bytes. To its caller that is an orderly end.
type cutter struct {
	address string
	next    atomic.Pointer[cut]
	final   atomic.Bool // after its cuts, a path gets no answer at all
}

type cut struct {
	path  string
	bytes int64
	stall bool         // the connection stays open
	times atomic.Int32 // that are left
	made  chan struct{}
}

func startCutter(t *testing.T, upstream string) *cutter {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	c := &cutter{address: listener.Addr().String()}
	c.next.Store(new(cut))
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go c.relay(conn, upstream)
		}
	}()
	return c
}

func (c *cutter) cut(path string, bytes int64, times int32, stall bool) (made <-chan struct{}) {
	next := &cut{path: path, bytes: bytes, stall: stall, made: make(chan struct{}, times)}
	next.times.Store(times)
	c.next.Store(next)
	return next.made
}

func (c *cutter) relay(caller net.Conn, upstream string) {
	defer caller.Close()
	replica, err := net.Dial("tcp", upstream)
	if err != nil {
		return
	}
	defer replica.Close()
	head, gone := make([]byte, 4096), make(chan struct{})
	n, _ := caller.Read(head)
	_, _ = replica.Write(head[:n])
	go func() { _, _ = io.Copy(replica, caller); replica.Close(); close(gone) }()
	if cut := c.next.Load(); cut.path == "" || !strings.HasPrefix(string(head), "GET "+cut.path) {
		_, _ = io.Copy(caller, replica)
	} else if cut.times.Add(-1) < 0 {
		if !c.final.Load() {
			_, _ = io.Copy(caller, replica)
		}
	} else if _, err := io.CopyN(caller, replica, cut.bytes); err == nil {
		if cut.made <- struct{}{}; cut.stall {
			<-gone
		}
	}
}

// A proxied nation has orders, and its one replica is behind a cutter, which is behind nginx.
type proxied struct {
	*cutter
	accord        *launch.Accord
	endpoint, dir string
}

const proxiedOrders = 200

func startProxied(t *testing.T) *proxied {
	if os.Getenv("BOREAL_LONG") == "" {
		t.Skip("set BOREAL_LONG=1")
	}
	p := &proxied{accord: launchtest.Start(t, launch.Config{Speed: 1, Size: charter.Size{Nations: 1, Replicas: 1}}), dir: t.TempDir()}
	p.cutter = startCutter(t, p.replica())
	p.endpoint = startNginx(t, p.address)
	var orders []client.Request
	for i := range proxiedOrders {
		orders = append(orders, client.Request{ID: fmt.Sprint("order-", i), Satellite: new(i % 5), DurationS: 1, Note: strings.Repeat("\n", 400)})
	}
	if _, err := launchtest.Client(t, p.accord, 0).SubmitBatch(launchtest.Within(t, time.Minute), orders); err != nil {
		t.Fatal(err)
	}
	return p
}

func (p *proxied) replica() string { return strings.TrimPrefix(p.accord.APIs(0)[0], "http://") }

func (p *proxied) command(t *testing.T, line string) *exec.Cmd {
	cmd := exec.CommandContext(launchtest.Within(t, time.Minute), launchtest.Binary(t), strings.Fields(line)...)
	cmd.Dir, cmd.Env = p.dir, []string{"BOREAL_ENDPOINT=" + p.endpoint, "BOREAL_TOKEN=" + p.accord.Token(0)}
	return cmd
}

// downloads are the commands that write the file "kept", with their paths.
var downloads = map[string]string{
	"backup kept":                              "/v1/backup",
	"order export --out kept":                  "/v1/export",
	"order export --format geojson --out kept": "/v1/export",
}

// keep runs a download that nothing disturbs, and returns what checks that its file is still the folder's only one.
func (p *proxied) keep(t *testing.T, line string) (check func()) {
	out, failure := p.command(t, line).CombinedOutput()
	good, err := os.ReadFile(filepath.Join(p.dir, "kept"))
	if failure != nil || err != nil || !strings.Contains(string(good), fmt.Sprint("order-", proxiedOrders-1)) {
		t.Fatalf("%s: %s (%v, %v)", line, out, failure, err)
	}
	return func() {
		t.Helper()
		files, _ := os.ReadDir(p.dir)
		if kept, _ := os.ReadFile(filepath.Join(p.dir, "kept")); string(kept) != string(good) || len(files) != 1 {
			t.Errorf("%s left %v, with %d bytes in the place of %d", line, files, len(kept), len(good))
		}
	}
}

func TestNoAnswerThatIsCutShortBehindNginxPassesForWhole(t *testing.T) {
	p := startProxied(t)
	for line, path := range downloads {
		check := p.keep(t, line)
		p.final.Store(path == "/v1/backup")                 // or a backup would be resumed
		for _, bytes := range []int64{1000, 1300, 20_000} { // some are among a note's empty lines
			p.cut(path, bytes, 1, false)
			if out, err := p.command(t, line).CombinedOutput(); err == nil || !strings.Contains(string(out), "cut short") {
				t.Errorf("after %d bytes, %s said %q (%v)", bytes, line, out, err)
			}
			check()
		}
		p.final.Store(false)
	}

	for _, bytes := range []int64{1000, 1300, 20_000} {
		made := p.cut("/v1/backup", bytes, 3, false)
		if p.keep(t, "backup kept"); p.command(t, "backup --check kept").Run() != nil || len(made) != 3 {
			t.Errorf("after %d cuts at %d bytes, a backup that was resumed is not whole", len(made), bytes)
		}
	}

	made := p.cut("/v1/orders?", 20_000, 2, false)
	if out, err := p.command(t, "order list --json --limit 1000").Output(); err != nil || strings.Count(string(out), "\n") != proxiedOrders || len(made) != 2 {
		t.Errorf("after %d cuts, a list has %d orders (%v)", len(made), strings.Count(string(out), "\n"), err)
	}

	desk, err := client.New(client.Config{Endpoints: []string{p.endpoint}, Token: p.accord.Token(0)})
	if err != nil {
		t.Fatal(err)
	}
	defer desk.Close()
	made = p.cut("/v1/watch", 500, 2, false)
	ctx, seen := launchtest.Within(t, 20*time.Second), map[string]bool{}
	cancelTwo := func() {
		for _, id := range []string{"order-0", "order-1"} {
			if _, err := desk.Cancel(ctx, id); err != nil {
				t.Error(err)
			}
		}
	}
	for order, err := range desk.Watch(ctx, client.WatchFilter{Opened: cancelTwo}) {
		if err != nil {
			t.Fatalf("the watch saw %v: %v", seen, err)
		}
		if seen[order.ID] = true; seen["order-0"] && seen["order-1"] {
			break
		}
	}
	if len(made) != 2 {
		t.Errorf("the watch was cut %d times", len(made))
	}
}

func TestAnInterruptedDownloadLeavesNothingBehind(t *testing.T) {
	p := startProxied(t)
	for line, path := range downloads {
		check := p.keep(t, line)
		for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGQUIT, syscall.SIGKILL} {
			made, cmd := p.cut(path, 20_000, 1, true), p.command(t, line)
			if err := cmd.Start(); err != nil {
				t.Fatal(err)
			}
			<-made
			if err := cmd.Process.Signal(signal); err != nil || cmd.Wait() == nil {
				t.Errorf("%s succeeded after %v (%v)", line, signal, err)
			}
			check()
		}
	}
}

func TestOneSignalEndsACommandThatWaitsForAPipe(t *testing.T) {
	p := startProxied(t)
	p.keep(t, "backup kept")
	whole, err := os.ReadFile(filepath.Join(p.dir, "kept"))
	if err != nil {
		t.Fatal(err)
	}
	for _, line := range []string{"restore - --data restored", "backup --check -", "order submit --file -", "backup -", "order export"} {
		far, near, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		cmd, reads := p.command(t, line), line != "backup -" && line != "order export"
		if cmd.Stdout = near; reads {
			cmd.Stdin, cmd.Stdout = far, nil
		}
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		switch { // each of these returns only once the command is at work, since a pipe holds less
		case !reads:
			_, err = far.Read(make([]byte, 1))
		case strings.HasPrefix(line, "order"):
			_, err = near.WriteString(strings.Repeat("\n", len(whole)))
		default:
			_, err = near.Write(whole[:len(whole)-1])
		}
		if err := errors.Join(err, cmd.Process.Signal(syscall.SIGTERM)); err != nil {
			t.Fatal(err)
		}
		if _ = cmd.Wait(); cmd.ProcessState.ExitCode() != 1 {
			t.Errorf("%s ended with %v", line, cmd.ProcessState)
		}
		far.Close()
		near.Close()
	}
	if left, _ := filepath.Glob(filepath.Join(p.dir, "restored", "*", "*")); left != nil {
		t.Error("the restore left", left)
	}
	if out, err := p.command(t, "backup --check kept").CombinedOutput(); err != nil {
		t.Errorf("the check of a whole backup said %q", out)
	}
}

func TestAnyClientBehindNginxSeesTheBreakWhenAReplicaIsKilled(t *testing.T) {
	p := startProxied(t)
	ctx, endpoint := launchtest.Within(t, 20*time.Second), startNginx(t, p.replica())
	get := func(path string) io.Reader {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, endpoint+path, nil)
		request.Header.Set("Authorization", "Bearer "+p.accord.Token(0))
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { response.Body.Close() })
		return response.Body
	}
	if _, err := io.ReadAll(get("/v1/backup")); err != nil {
		t.Error("a whole answer ended with", err)
	}
	watch := get("/v1/watch")
	if _, err := p.accord.Kill(context.WithoutCancel(ctx), launch.AllReplicas(0)); err != nil {
		t.Fatal(err)
	}
	if _, err := io.ReadAll(watch); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Error("the answer ended with", err)
	}
}
