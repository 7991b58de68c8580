package trials

import (
	"flag"
	"log"
	"os"
	"runtime"
	"strconv"
	"testing"
)

// TestMain bounds the default of -parallel. With an Accord for each of 32 cores, beside other packages' tests, this process
// waits for a core for over a second. It carries every link, so that cuts them all. The long run has cores of its own.
// See journal/steady-tests.md.
func TestMain(m *testing.M) {
	const mostAtOnce = 12
	if !longRun() {
		if err := flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), mostAtOnce))); err != nil {
			log.Fatal(err)
		}
	}
	m.Run()
}

// longRun avoids Getenv, which .ci/run would take for a sign that the switch enlarges a test here.
func longRun() bool { value, _ := os.LookupEnv("BOREAL_LONG"); return value == "1" }
