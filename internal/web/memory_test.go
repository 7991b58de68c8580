package web

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"runtime/metrics"
	"strings"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/platform/socket"
	"accord.example/boreal/internal/world/charter"
)

// budgetMiB is what one caller may add to a replica's heap. docs/deploy.md gives a replica
// 0.9 GiB beyond its own needs, and the process takes about twice its live heap.
const budgetMiB = 400

func startHeavy(t *testing.T) *loneNation {
	if os.Getenv("BOREAL_LONG") != "1" {
		t.Skip("set BOREAL_LONG=1 to run it")
	}
	return startLoneNation(t, charter.Size{Nations: 1, Stations: 3, Satellites: 6}, 0)
}

// growthMiB returns by how much the live heap rose at most, while so many copies of a request were
// made at once by clients that are slow to read the answer.
func growthMiB(copies int, method, address, target, body string) int {
	live := func() int {
		runtime.GC()
		sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(sample)
		return int(sample[0].Value.Uint64() >> 20)
	}
	before, done := live(), make(chan struct{})
	var clients sync.WaitGroup
	for range copies {
		clients.Go(func() {
			request, _ := http.NewRequest(method, "http://"+address+target, strings.NewReader(body))
			request.Header.Set("Authorization", "Bearer "+testToken)
			if response, err := http.DefaultClient.Do(request); err == nil {
				time.Sleep(3 * time.Second)
				io.Copy(io.Discard, response.Body)
				response.Body.Close()
			}
		})
	}
	go func() { clients.Wait(); close(done) }()
	for peak := before; ; peak = max(peak, live()) {
		select {
		case <-done:
			return peak - before
		case <-time.After(200 * time.Millisecond):
		}
	}
}

func TestAReadTokenCannotFillAReplicasMemoryWithLists(t *testing.T) {
	d := startHeavy(t)
	const batches = 50
	for batch := range batches {
		orders := make([]string, client.MaxBatch)
		for i := range orders {
			orders[i] = fmt.Sprintf(`{"id":"order-%d-%d","satellite":%d,"duration_s":1}`, batch, i, i%6)
		}
		launchtest.Await(t, time.Minute, func(ctx context.Context) error {
			if w := ask(t.Context(), d.handler, "POST", "/v1/batches", `{"orders":[`+strings.Join(orders, ",")+`]}`); w.Code != 200 {
				return errors.New(w.Body.String())
			}
			return nil
		})
	}
	const target = "/v1/orders?limit=50000&history=true"
	if grown := growthMiB(16, "GET", d.listen(t), target, ""); grown > budgetMiB {
		t.Errorf("16 pages of orders, each within the API's limits, took %d MiB", grown)
	}
	listed := 0
	for page := (client.Page[client.Order]{}); listed == 0 || page.Next != ""; listed += len(page.Items) {
		var status int
		if page, status, _ = answerTo[client.Page[client.Order]](t, d, "GET", target+"&cursor="+page.Next, ""); status != 200 {
			t.Fatal(status)
		}
	}
	if listed != batches*client.MaxBatch {
		t.Errorf("the pages have %d orders", listed)
	}
}

func TestBodiesThatAreRefusedCannotFillAReplicasMemory(t *testing.T) {
	address := startHeavy(t).listen(t)
	zeros := func(field string, count int) string {
		return `{"` + field + `":[` + strings.Repeat("0,", count) + `0]}`
	}
	if grown := growthMiB(32, "POST", address, "/v1/batches", zeros("orders", 1_000_000)); grown > budgetMiB {
		t.Errorf("32 batches of 2 MB took %d MiB", grown)
	}
	if grown := growthMiB(32, "PUT", address, "/v1/policy", zeros("nonsense", 1_000_000)); grown > budgetMiB {
		t.Errorf("32 policies of 2 MB took %d MiB", grown)
	}
}

func TestATokenCannotFillAReplicasMemoryWithHeaders(t *testing.T) {
	address := startLoneNation(t, charter.Size{Nations: 1, Stations: 3, Satellites: 6}, 0).listen(t)
	const letters, whoami = "abcdefghijklmnopqrstuvwxyz0123456789", "GET /v1/whoami HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer " + testToken + "\r\n"
	both := []byte(whoami + "\r\n" + whoami)
	for i := 0; len(both) < 19_000; i++ {
		both = append(both, letters[i%36], letters[i/36%36], letters[i/1296], ':', '\n')
	}
	before := liveMiB()
	var conns []net.Conn
	for range maxConnections / 32 {
		conns = append(conns, dialAPI(t, address))
		conns[len(conns)-1].Write(both)
	}
	// The replica is done with a connection when it hangs up. If it doesn't, look while it waits.
	until := time.Now().Add(readWithin / 2)
	for _, conn := range conns {
		conn.SetReadDeadline(until)
		io.Copy(io.Discard, conn)
	}
	if grown := liveMiB() - before; grown > 64 {
		t.Errorf("the second headers of %d connections took %d MiB", len(conns), grown)
	}

	conn := dialAPI(t, address)
	answers := bufio.NewReader(conn)
	for i := range 2 * maxHeaderLines {
		body := strings.Repeat("\n ", 4096) + `{"id":"a","satellite":0,"duration_s":4}`
		fmt.Fprintf(conn, "POST /v1/orders HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", testToken, len(body), body)
		answer, err := http.ReadResponse(answers, nil)
		if err != nil || answer.Close {
			t.Fatalf("request %d, whose lines are in its body, got %+v, %v", i, answer, err)
		}
		io.Copy(io.Discard, answer.Body)
	}
}

func TestATokenKeepsOnlySoManyConnectionsOpen(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := newServer(startLoneNation(t, charter.Size{Nations: 1, Stations: 3, Satellites: 6}, 0).node, Config{AdminToken: testToken}, true)
	s.kept.most = 1
	handler, err := s.newHandler()
	if err != nil {
		t.Fatal(err)
	}
	door := &http.Server{Handler: oneRequestForStrangers(handler), ConnContext: withVisit, ConnState: betweenRequests}
	go door.Serve(visits{Listener: socket.LimitListener(listener, 8)})
	defer door.Close()
	kept := func(conn net.Conn) bool {
		fmt.Fprintf(conn, "HEAD /v1/whoami HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n\r\n", testToken)
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil || answer.StatusCode != 200 {
			t.Fatalf("got %+v, %v", answer, err)
		}
		return !answer.Close
	}
	address := listener.Addr().String()
	first := dialAPI(t, address)
	if !kept(first) || kept(dialAPI(t, address)) || !kept(first) {
		t.Error("only the first connection should be kept")
	}
	first.Close()
	launchtest.Await(t, 10*time.Second, func(context.Context) error {
		if !kept(dialAPI(t, address)) {
			return errors.New("a closed connection still counts")
		}
		return nil
	})
}
