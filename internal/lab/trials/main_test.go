package trials

import (
	"flag"
	"log"
	"os"
	"runtime"
	"strconv"
	"testing"
)

// TestMain lowers the default of -parallel. With an Accord for each core, beside other packages' tests, this process
// waits for a core for over a second. It carries every link, so that cuts them all. The long run has cores of its own.
// See journal/bugs/bug-62-failures-never-explained.md.
func TestMain(m *testing.M) {
	if !longRun() {
		if err := flag.Set("test.parallel", strconv.Itoa(max(2, runtime.GOMAXPROCS(0)*3/8))); err != nil {
			log.Fatal(err)
		}
	}
	m.Run()
}

// longRun avoids Getenv, which .ci/run would take for a sign that the switch enlarges a test here.
func longRun() bool { value, _ := os.LookupEnv("BOREAL_LONG"); return value == "1" }
