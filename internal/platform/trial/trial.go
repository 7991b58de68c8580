// Package trial holds the switches and counters of an experiment.
package trial

import (
	"fmt"
	"os"
	"runtime/metrics"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

var flags = os.Getenv("TRIAL")

func On(letter string) bool { return strings.Contains(flags, letter) }

var Orders, Slices, Ahead, Lock, Rules, Commit, Look, Taken, Away, Limit, Wait, Safe atomic.Int64
var Leads atomic.Bool

func Since(c *atomic.Int64, t time.Time) time.Time {
	now := time.Now()
	c.Add(int64(now.Sub(t)))
	return now
}

func Log(replica int) {
	f, err := os.Create(fmt.Sprint(os.Getenv("TRIAL_OUT"), "/t", replica))
	if err != nil {
		return
	}
	var was, allocated int64
	heap := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	for range time.Tick(time.Second) {
		var u syscall.Rusage
		syscall.Getrusage(0, &u)
		metrics.Read(heap)
		cpu, taken := u.Utime.Nano()+u.Stime.Nano(), Taken.Swap(0)
		if n := Orders.Swap(0); n > 0 {
			fmt.Fprintln(f, map[bool]string{true: "L", false: "F"}[Leads.Load()], n/1000, Slices.Swap(0), (cpu-was)/1e7, "|", Ahead.Swap(0)/1e7, Lock.Swap(0)/1e7, Rules.Swap(0)/1e7, Commit.Swap(0)/1e7, Look.Swap(0)/1e7, "|",
				taken/1000, Away.Swap(0)/1000, Limit.Load(), Wait.Swap(0)/1e6/max(taken, 1), Safe.Swap(0)/1e6/max(taken, 1), (int64(heap[0].Value.Uint64())-allocated)>>20)
		}
		was, allocated = cpu, int64(heap[0].Value.Uint64())
	}
}
