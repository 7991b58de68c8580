package web

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"accord.example/boreal/client"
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
