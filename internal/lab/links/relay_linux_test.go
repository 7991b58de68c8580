package links

import (
	"net"
	"net/http"
	"os"
	"syscall"
	"testing"
	"time"
)

func TestCallersWaitInTheKernelWhileARelayIsBehind(t *testing.T) {
	const callers = 800
	r := newRig(t, Conditions{}).relayed()
	openFiles := func() int { files, _ := os.ReadDir("/proc/self/fd"); return len(files) }
	behind, before := r.relayOf(Way{0, 1}).cmd.Process, openFiles()
	behind.Signal(syscall.SIGSTOP)
	var last net.Conn
	for range callers {
		last = r.ask(0, r.station.Addr().String())
	}
	time.Sleep(100 * time.Millisecond) // to accept too many, if it would
	if held := openFiles() - before - callers; held > 2*mostAwaitingRelay {
		t.Errorf("the proxy holds %d connections", held)
	}
	behind.Signal(syscall.SIGCONT)
	if status := r.answerTo(last); status != http.StatusOK {
		t.Errorf("the last was answered %d", status)
	}
}

func TestCallersThatSayNothingHoldUpNoOther(t *testing.T) {
	r := newRig(t, Conditions{}).relayed()
	for range 2 * mostAwaitingRelay {
		conn, err := net.Dial("tcp", r.Proxy(0))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
	}
	r.connect(0)
}
