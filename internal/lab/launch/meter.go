package launch

import (
	"os"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/wire"
)

// Meter reads what the processes that are running here have used, and returns a
// function that tells how much more they have used since.
func (a *Accord) Meter() func() record.Cost {
	before := map[int]float64{os.Getpid(): processorSeconds(os.Getpid())}
	for _, p := range a.Processes() {
		before[p.PID] = processorSeconds(p.PID)
	}
	since := func(pid int) float64 { return processorSeconds(pid) - before[pid] }
	partnerBytes, stationBytes := a.network.Carried()
	return func() record.Cost {
		cost := record.Cost{LinksS: since(os.Getpid())}
		cost.PartnerBytes, cost.StationBytes = a.network.Carried()
		cost.PartnerBytes -= partnerBytes
		cost.StationBytes -= stationBytes
		for _, p := range a.Processes() {
			switch used := since(p.PID); p.Process.Role {
			case wire.Replica:
				cost.ReplicasS += used
				cost.BusiestReplicaS = max(cost.BusiestReplicaS, used)
			case wire.Station:
				cost.StationsS += used
			default:
				cost.SatellitesS += used
			}
		}
		return cost
	}
}

// ProcessorSeconds is what the Accord's processes have used, counting those since killed or stopped.
func (a *Accord) ProcessorSeconds() float64 {
	seconds := float64(a.endedUsedMs.Load()) / 1000
	for _, p := range a.Processes() {
		seconds += processorSeconds(p.PID)
	}
	return seconds
}

// PeakReplicaMiB returns the most memory that any replica has had resident,
// counting those since killed or stopped.
func (a *Accord) PeakReplicaMiB() float64 {
	for _, status := range a.Processes() {
		a.notePeak(status.Process, status.PID)
	}
	return float64(a.peakReplicaKiB.Load()) / 1024
}

func (a *Accord) notePeak(id wire.Identity, pid int) {
	if id.Role != wire.Replica || pid == 0 {
		return
	}
	kib := peakResidentKiB(pid)
	for old := a.peakReplicaKiB.Load(); kib > old && !a.peakReplicaKiB.CompareAndSwap(old, kib); {
		old = a.peakReplicaKiB.Load()
	}
}
