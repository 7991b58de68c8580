package drill

import (
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/record"
)

func TestAMachinesClockIsRecordedAndMustBeClose(t *testing.T) {
	for ahead, mishaps := range map[time.Duration]int{clockSlack / 2: 0, time.Hour: 1, -time.Hour: 1} {
		machine := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(time.Now().Add(ahead))
		}))
		address, r := machine.Listener.Addr().(*net.TCPAddr), new(record.Record)
		new(drill).compareClocks(t.Context(), launch.Spread{Hosts: []string{address.IP.String()}, Port: address.Port}, r)
		machine.Close()
		if c := r.Run.Clocks; len(c) != 1 || (c[0].Ahead-ahead).Abs() > c[0].Within || len(r.Mishaps) != mishaps {
			t.Errorf("a clock %v ahead was recorded as %+v, with mishaps %+v", ahead, c, r.Mishaps)
		}
	}
}
