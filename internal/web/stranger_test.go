package web

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/platform/socket"
	"accord.example/boreal/internal/world/charter"
)

func dialAPI(t *testing.T, address string) net.Conn {
	t.Helper()
	conn, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	return conn
}

func liveMiB() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int((stats.HeapAlloc + stats.StackInuse) >> 20)
}

// A thirty-second of the connections that a replica takes may have a thirty-second of a GiB, and as
// much again for noise.
func TestCallersWithoutATokenCannotFillAReplicasMemory(t *testing.T) {
	address := startLoneNation(t, charter.Size{Nations: 1, Stations: 3, Satellites: 6}, 0).listen(t)
	const letters, health = "abcdefghijklmnopqrstuvwxyz0123456789", "GET /healthz HTTP/1.1\r\nHost: x\r\n"
	head := []byte(health)
	for i := 0; len(head) < 19_000; i++ { // thousands of empty headers, and no end to them
		head = append(head, letters[i%36], letters[i/36%36], letters[i/1296], ':', '\n')
	}
	for name, first := range map[string]string{
		"at once": "", "after a request": health + "\r\n", "after one that net/http answers itself": "OPTIONS * HTTP/1.1\r\nHost: x\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			before := liveMiB()
			var conns []net.Conn
			for range maxConnections / 32 {
				conn := dialAPI(t, address)
				conn.Write(append([]byte(first), head...))
				conns = append(conns, conn)
			}
			// The replica is done with a connection when it hangs up. If it doesn't, look while it waits.
			until := time.Now().Add(readWithin / 2)
			for _, conn := range conns {
				conn.SetReadDeadline(until)
				io.Copy(io.Discard, conn)
			}
			if grown := liveMiB() - before; grown > 64 {
				t.Errorf("%d connections with no token took %d MiB", len(conns), grown)
			}
		})
	}
}

func TestOnlyATokenKeepsAConnectionOpen(t *testing.T) {
	address := startLoneNation(t, charter.Size{Nations: 1, Stations: 3, Satellites: 6}, 0).listen(t)
	const order = `{"id":"a","satellite":0,"duration_s":4}`
	for _, test := range []struct {
		request, token, body string
		status               int
		kept                 bool
	}{
		{"GET /healthz", "", "", 200, false},
		{"GET /v1/whoami", "wrong", "", 401, false},
		{"GET /v1/whoami", testToken, "", 200, true},
		{"POST /v1/orders", testToken, strings.Repeat("\n ", 2*maxHeaderLines) + order, 201, true},
	} {
		conn := dialAPI(t, address)
		fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", test.request, test.token, len(test.body), test.body)
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil || answer.StatusCode != test.status || answer.Close == test.kept {
			t.Errorf("%s with the token %q got %+v, %v", test.request, test.token, answer, err)
		}
	}
}

func TestAConnectionThatHasShownATokenMakesWayForNobody(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	handler := startLoneNation(t, charter.Size{Nations: 1, Stations: 3, Satellites: 6}, 0).handler
	door := &http.Server{Handler: oneRequestForStrangers(handler), ConnContext: withVisit}
	go door.Serve(visits{Listener: socket.LimitListener(listener, 2)})
	defer door.Close()
	greet := func(who string, conn net.Conn) {
		fmt.Fprintf(conn, "HEAD /v1/whoami HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer %s\r\n\r\n", testToken)
		if answer, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil || answer.StatusCode != 200 {
			t.Fatalf("%s got %+v, %v", who, answer, err)
		}
	}
	address := listener.Addr().String()
	first := dialAPI(t, address)
	greet("the first desk", first)
	dialAPI(t, address) // a stranger, who takes the last place
	greet("the second desk", dialAPI(t, address))
	greet("the first desk, on its old connection,", first)
}

// A listener of eight places runs eight handshakes at full speed. The rest are all answered, but one at a time.
func TestAFloodOfHandshakesTakesOneProcessor(t *testing.T) {
	const places = 8
	for _, orClear := range []bool{false, true} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		var busy, overlaps atomic.Int32
		secure := startNode(t).Endpoint().APITLS()
		secure.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
			if busy.Add(1) > 1 {
				overlaps.Add(1)
			}
			time.Sleep(5 * time.Millisecond) // stands for the work
			busy.Add(-1)
			return nil, nil
		}
		door := &http.Server{Handler: http.NotFoundHandler()}
		go door.Serve(visits{Listener: socket.LimitListener(listener, places), secure: secure, orClear: orClear})
		defer door.Close()
		call := func() {
			conn := tls.Client(dialAPI(t, listener.Addr().String()), &tls.Config{InsecureSkipVerify: true})
			io.WriteString(conn, "GET / HTTP/1.0\r\n\r\n")
			if answer, err := io.ReadAll(conn); len(answer) == 0 {
				t.Errorf("a caller got no answer: %v", err)
			}
		}
		for range places {
			call()
		}
		for range 5 {
			var callers sync.WaitGroup
			for range places / 2 {
				callers.Go(call)
			}
			callers.Wait()
		}
		if overlaps.Load() > 0 {
			t.Errorf("%d handshakes ran beside another", overlaps.Load())
		}
	}
}

// Each handshake costs a key exchange and a signature before the API can see a token.
func TestACallerWithNoTokenGetsOnlySoManyHandshakes(t *testing.T) {
	if knownbug.Racy(t, 107, `a stranger had \d+ handshakes answered`) {
		return
	}
	address := startLoneNation(t, charter.Size{Nations: 1, Stations: 3, Satellites: 6}, 0).listen(t)
	const tries, atOnce, eachSecond = 600, 300, 50
	began, answered := time.Now(), 0
	for range tries {
		if conn, err := tls.Dial("tcp", address, &tls.Config{InsecureSkipVerify: true}); err == nil {
			answered++
			conn.Close()
		}
	}
	if took := time.Since(began); float64(answered) > atOnce+eachSecond*took.Seconds() {
		t.Errorf("a stranger had %d handshakes answered in %v", answered, took)
	}
}

// A thief's writer lets the token be revoked once the first bytes have gone.
type thief struct {
	*httptest.ResponseRecorder
	revoke func()
}

func (thief) SetWriteDeadline(time.Time) error { return nil }

func (w thief) Write(data []byte) (int, error) {
	defer w.revoke()
	return w.ResponseRecorder.Write(data)
}

func TestARevokedTokenKeepsNeitherItsBackupNorItsConnection(t *testing.T) {
	d := startLoneNation(t, charter.Size{Nations: 1, Stations: 60, Satellites: 240}, 0)
	token, _, _ := answerTo[client.Token](t, d, "POST", "/v1/tokens", `{"name":"thief","role":"administer"}`)
	conn := dialAPI(t, d.listen(t))
	answers := bufio.NewReader(conn)
	closesAfter := func(path, secret string) bool {
		fmt.Fprintf(conn, "HEAD %s HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer %s\r\n\r\n", path, secret)
		answer, err := http.ReadResponse(answers, &http.Request{Method: "HEAD"})
		if err != nil {
			t.Fatal(err)
		}
		return answer.Close
	}
	if closesAfter("/v1/whoami", token.Secret) || closesAfter("/healthz", "") {
		t.Fatal("a live token's connection was not kept")
	}

	r := httptest.NewRequestWithContext(t.Context(), "GET", "http://localhost/v1/backup", nil)
	r.Header.Set("Authorization", "Bearer "+token.Secret)
	func() {
		defer func() {
			if ended := recover(); ended != http.ErrAbortHandler {
				t.Errorf("the backup was not broken off: %v", ended)
			}
		}()
		d.handler.ServeHTTP(thief{httptest.NewRecorder(), sync.OnceFunc(func() {
			if _, status, text := answerTo[client.Token](t, d, "DELETE", "/v1/tokens/thief", ""); status >= 300 {
				t.Error(text)
			}
		})}, r)
	}()
	if !closesAfter("/healthz", "") {
		t.Error("a revoked token's connection is still kept")
	}
}
