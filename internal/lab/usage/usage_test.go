package usage

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

// readMadeUp reads a /proc in which every count is some multiple of n. It has the processes 7 and 8, and lacks the disks' pressure.
func readMadeUp(t *testing.T, n int, replicas ...Replica) reading {
	t.Helper()
	files := map[string]string{
		"stat":         fmt.Sprintf("cpu  %d 0 %d %d %d 0 %d %d 0 0\n", 400*n, 100*n, 200*n, 50*n, 25*n, 10*n),
		"pressure/cpu": fmt.Sprintf("some avg10=0.00 avg60=0.00 avg300=0.00 total=%d\n", 500_000*n),
		"net/dev":      fmt.Sprintf("\n\nlo: 0 0 0 0 0 0 0 0 %d 0 0 0 0 0 0 0\neth0: 0 0 0 0 0 0 0 0 %d 0 0 0 0 0 0 0\n", 999*n, 1000*n),
	}
	for _, pid := range []string{"7", "8"} {
		files[pid+"/stat"] = fmt.Sprintf("%s (boreal) S 0 0 0 0 0 0 0 0 0 0 %d %d%s\n", pid, 100*n, 50*n, strings.Repeat(" 0", 37))
		files[pid+"/task/1/schedstat"], files[pid+"/task/2/schedstat"] = fmt.Sprintf("1 %d 1\n", n*1e9), fmt.Sprintf("1 %d 1\n", n*2e9)
	}
	dir := t.TempDir()
	for name, text := range files {
		path := filepath.Join(dir, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	proc, err := procfs.NewFS(dir)
	if err != nil {
		t.Fatal(err)
	}
	return read(proc, time.Duration(n), replicas)
}

func TestAUseIsWhatHappenedBetweenTwoReadings(t *testing.T) {
	steady, gone := Replica{Nation: 1, PID: 7}, Replica{Nation: 2, PID: 9}
	before := readMadeUp(t, 2, steady, gone, Replica{Nation: 3, PID: 6})
	got, _ := json.Marshal(readMadeUp(t, 3, steady, gone, Replica{Nation: 3, PID: 8}).since(before))
	const want = `{"from_ns":2,"to_ns":3,"cores":{"user_s":4,"kernel_s":1.25,"disk_s":0.5,"stolen_s":0.1,"idle_s":2},"core_wait_s":0.5,"sent_bytes":1000,"replicas":[` +
		`{"nation":1,"replica":0,"user_s":1,"kernel_s":0.5,"core_wait_s":3},` +
		`{"nation":3,"replica":0,"user_s":3,"kernel_s":1.5,"core_wait_s":9}]}` // all of a new life
	if string(got) != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestAProbeLeavesNothingAndIsMissingIfItFails(t *testing.T) {
	dir := t.TempDir()
	if flush, trip := Flush(dir), Loopback(); flush == nil || *flush <= 0 || trip == nil || *trip <= 0 {
		t.Errorf("a flush took %v, and a round trip %v", flush, trip)
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("the probe left %v", left)
	}
	if flush := Flush(filepath.Join(dir, "absent")); flush != nil {
		t.Errorf("a flush in no folder took %v", flush)
	}
}
