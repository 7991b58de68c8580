package web

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/platform/bubble"
)

// Many clients would take a 102 for the answer, so only one that asks gets any.
func TestAReplicaThatWaitsForABodySaysSoToWhoeverAsks(t *testing.T) {
	_, handler := startHandler(t)
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	const body = `{"orders":[]}`
	begin := func(header string) (net.Conn, func() int) {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		conn.SetDeadline(time.Now().Add(30 * time.Second))
		fmt.Fprintf(conn, "POST /v1/batches HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n%sContent-Length: %d\r\n\r\n%s", testToken, header, len(body), body[:5])
		answers := bufio.NewReader(conn)
		return conn, func() int {
			answer, err := http.ReadResponse(answers, nil)
			if err != nil {
				t.Fatal(err)
			}
			return answer.StatusCode
		}
	}
	plain, plainStatus := begin("")
	asking, status := begin(client.ProgressHeader + ": 1\r\n")
	for range 3 {
		if got := status(); got != http.StatusProcessing {
			t.Fatalf("half a body got %d", got)
		}
	}
	fmt.Fprint(plain, body[5:])
	fmt.Fprint(asking, body[5:])
	got := status()
	for got == http.StatusProcessing {
		got = status()
	}
	if other := plainStatus(); got != http.StatusOK || other != http.StatusOK {
		t.Errorf("the one that asked got %d, and the other %d", got, other)
	}
}

type beatCounter struct {
	http.ResponseWriter
	beats atomic.Int64
}

func (c *beatCounter) WriteHeader(int) { c.beats.Add(1) }

// A link that is cut one way would otherwise hold the client until the body's time is up.
func TestAReplicaShowsNoProgressWhileABodyIsStuck(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		body, sender := io.Pipe()
		defer sender.Close()
		w, r := new(beatCounter), httptest.NewRequest(http.MethodPost, "/v1/batches", body)
		r.Header.Set(client.ProgressHeader, "1")
		go readJSON(w, r, maxBodyBytes, new(struct{}))
		for range 2 {
			fmt.Fprint(sender, " ")
			<-time.After(2*time.Second + progressEvery/2)
			early := w.beats.Swap(0)
			<-time.After(2 * time.Second)
			if late := w.beats.Swap(0); early == 0 || late > 0 {
				t.Errorf("%d beats came within 2 s of a byte, and %d later", early, late)
			}
		}
	})
}

// A lateBody begins only when its channel yields.
type lateBody <-chan time.Time

func (b lateBody) Read([]byte) (int, error) {
	<-b
	return 0, io.EOF
}

func TestABatchsTimeBeginsOnceItsBodyIsIn(t *testing.T) {
	_, handler := startHandler(t)
	const batch = `{"orders":[{"id":"late","satellite":0,"duration_s":1,"energy_j":1,"storage_mb":1}]}`
	body := io.MultiReader(lateBody(time.After(answerWithin+time.Second)), strings.NewReader(batch))
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "http://localhost/v1/batches", body)
	r.Header.Set("Authorization", "Bearer "+testToken)
	if handler.ServeHTTP(w, r); w.Code != http.StatusOK || !strings.Contains(w.Body.String(), `"serial"`) {
		t.Errorf("it got %d: %s", w.Code, w.Body)
	}
}
