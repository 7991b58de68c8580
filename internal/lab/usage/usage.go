// Package usage measures a machine for a drill: how quick its disk and links are before the run, and what its cores and replicas do during it.
//
// Nothing here returns an error. What can't be measured is nil, since a drill must not fail for lack of a measurement.
package usage

import (
	"context"
	"math"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"accord.example/boreal/internal/lab/host"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/platform/clock"
)

// A Replica is one life of a replica's process.
type Replica struct{ Nation, Index, PID int }

// Watch reads /proc at a steady pace until ctx ends, and once more then. Times count from began.
// It asks each time for the replicas that are up, and reads no other process, since a machine may have hundreds.
func Watch(ctx context.Context, began time.Time, every time.Duration, replicas func() []Replica) (uses []record.Use) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil
	}
	before := read(proc, time.Since(began), replicas())
	for more := true; more; {
		more = clock.Pause(ctx, every)
		now := read(proc, time.Since(began), replicas())
		uses, before = append(uses, now.since(before)), now
	}
	return uses
}

// A reading has the kernel's counts since the machine, or each process, started.
type reading struct {
	record.Use
	lives []Replica // beside Use.Replicas
	asked map[Replica]bool
}

func read(proc procfs.FS, at time.Duration, replicas []Replica) reading {
	r := reading{asked: map[Replica]bool{}}
	r.To, r.CoreWaitS, r.DiskWaitS, r.SentBytes = at, pressure(proc, "cpu"), pressure(proc, "io"), sent(proc)
	if stat, err := proc.Stat(); err == nil {
		r.Cores = new(record.CoreTime)
		for _, s := range host.OwnRows(stat) {
			r.Cores.UserS += s.User + s.Nice
			r.Cores.KernelS += s.System + s.IRQ + s.SoftIRQ
			r.Cores.DiskS += s.Iowait
			r.Cores.StolenS += s.Steal
			r.Cores.IdleS += s.Idle
		}
	}
	for _, replica := range replicas {
		r.asked[replica] = true
		if use, ok := readReplica(proc, replica); ok {
			r.Replicas, r.lives = append(r.Replicas, use), append(r.lives, replica)
		}
	}
	return r
}

func pressure(proc procfs.FS, resource string) *float64 {
	stats, err := proc.PSIStatsForResource(resource)
	if err != nil || stats.Some == nil {
		return nil
	}
	return new(float64(stats.Some.Total) / 1e6)
}

func sent(proc procfs.FS) *float64 {
	cards, err := proc.NetDev()
	if err != nil {
		return nil
	}
	var bytes float64
	for name, card := range cards {
		if name != "lo" && !strings.HasPrefix(name, "ifb") { // traffic shaping counts what arrives as sent by an ifb
			bytes += float64(card.TxBytes)
		}
	}
	return &bytes
}

func readReplica(proc procfs.FS, replica Replica) (use record.ReplicaUse, ok bool) {
	const ticksPerSecond = 100 // USER_HZ
	process, err := proc.Proc(replica.PID)
	if err != nil {
		return use, false
	}
	stat, err := process.Stat()
	if err != nil {
		return use, false
	}
	use = record.ReplicaUse{
		Nation: replica.Nation, Replica: replica.Index,
		UserS: float64(stat.UTime) / ticksPerSecond, KernelS: float64(stat.STime) / ticksPerSecond,
	}
	if io, err := process.IO(); err == nil {
		use.WrittenBytes = new(float64(io.WriteBytes))
	}
	threads, _ := proc.AllThreads(replica.PID) // without them the wait stays nil
	var waitS float64
	for _, thread := range threads {
		if s, err := thread.Schedstat(); err == nil && s.RunTimeslices > 0 { // a kernel that doesn't count gives zeros
			waitS += float64(s.WaitingNanoseconds) / 1e9
			use.CoreWaitS = &waitS
		}
	}
	return use, true
}

// since is what happened between two readings. A life that has ended meanwhile loses its last part.
func (r reading) since(before reading) record.Use {
	use := record.Use{
		From: before.To, To: r.To,
		CoreWaitS: rise(before.CoreWaitS, r.CoreWaitS), DiskWaitS: rise(before.DiskWaitS, r.DiskWaitS), SentBytes: rise(before.SentBytes, r.SentBytes),
	}
	if a, b := before.Cores, r.Cores; a != nil && b != nil {
		use.Cores = &record.CoreTime{
			UserS: *rise(&a.UserS, &b.UserS), KernelS: *rise(&a.KernelS, &b.KernelS), DiskS: *rise(&a.DiskS, &b.DiskS),
			StolenS: *rise(&a.StolenS, &b.StolenS), IdleS: *rise(&a.IdleS, &b.IdleS),
		}
	}
	earlier := map[Replica]record.ReplicaUse{}
	for i, life := range before.lives {
		earlier[life] = before.Replicas[i]
	}
	for i, b := range r.Replicas {
		if a, known := earlier[r.lives[i]]; known {
			b.UserS, b.KernelS = *rise(&a.UserS, &b.UserS), *rise(&a.KernelS, &b.KernelS)
			b.CoreWaitS, b.WrittenBytes = rise(a.CoreWaitS, b.CoreWaitS), rise(a.WrittenBytes, b.WrittenBytes)
		} else if before.asked[r.lives[i]] { // it is no new life, but could not be read
			continue
		}
		use.Replicas = append(use.Replicas, b)
	}
	return use
}

// rise is never negative, though some of the kernel's counts can fall. It is rounded to keep the record short.
func rise(from, to *float64) *float64 {
	if from == nil || to == nil {
		return nil
	}
	return new(math.Round(max(0, *to-*from)*1e6) / 1e6)
}
