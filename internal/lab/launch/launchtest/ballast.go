package launchtest

import "runtime"

// ballast makes garbage collections rare in a test's process, which carries every link of its Accords. A collection
// waits several times for each of the process's threads to get a core. On a full machine that holds up all links for
// tenths of a second. The collector counts these bytes as live, and allows as much garbage, but they are never
// touched and so take no memory themselves. See journal/steady-tests.md.
var ballast = make([]byte, runtime.GOMAXPROCS(0)*ballastPerCoreBytes)

const ballastPerCoreBytes = 64 << 20

func init() { runtime.KeepAlive(ballast) }
