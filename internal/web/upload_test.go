package web

import (
	"bufio"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/world/orbit"
)

func TestAnUploadMayTakeAnyTimeButNotStall(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		leader, _ := startThree(t)
		address, satellite := leader.Address(), leader.node.Charter().Satellites[0]
		listener, err := leader.Listen(address)
		succeed(t, err)
		door := &http.Server{Handler: leader.handler, ReadTimeout: readWithin, WriteTimeout: writeWithin}
		go door.Serve(listener)
		defer door.Close()

		body, _ := json.Marshal(client.OrbitFile{Text: string(orbit.OMM([]orbit.Entry{{Name: satellite.Name, Elements: satellite.Orbit}})), Force: true})
		for gap, want := range map[time.Duration]int{readWithin - time.Second: http.StatusOK, readWithin + time.Second: http.StatusServiceUnavailable} {
			conn, err := leader.Dial(t.Context(), address)
			succeed(t, err)
			fmt.Fprintf(conn, "POST /v1/orbits HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", testToken, len(body))
			for part := range slices.Chunk(body, len(body)/6) {
				time.Sleep(gap)
				conn.Write(part)
			}
			answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
			if conn.Close(); err != nil || answer.StatusCode != want {
				t.Errorf("with gaps of %v it got %+v (%v), want %d", gap, answer, err, want)
			}
		}
	})
}
