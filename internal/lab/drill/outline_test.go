package drill

import (
	"bytes"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/workload"
)

func TestADrillRefusesAMachineThatPlaysSomethingElse(t *testing.T) {
	generate := func(seed uint64) *workload.Workload {
		w, err := workload.Generate("chaos", seed)
		if err != nil {
			t.Fatal(err)
		}
		return w
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	spread := launch.Spread{Hosts: []string{"127.0.0.1"}, Port: listener.Addr().(*net.TCPAddr).Port, Secret: t.Name(), Start: time.Now().Add(time.Minute)}
	var file bytes.Buffer
	if err := generate(1).Write(&file); err != nil {
		t.Fatal(err)
	}
	read, err := workload.Read(&file)
	if err != nil {
		t.Fatal(err)
	}
	defer serveHost(listener, read, spread, http.NotFoundHandler())()

	if err := checkOutlines(t.Context(), generate(1), spread); err != nil {
		t.Errorf("the same workload: %v", err)
	}
	inService := generate(1)
	inService.Header.InService()
	for _, other := range []*workload.Workload{generate(2), inService} {
		if _, err := Afar(t.Context(), other, spread, Options{LogDir: t.TempDir()}); err == nil || !strings.Contains(err.Error(), "another header") {
			t.Errorf("got %v", err)
		}
	}
}
