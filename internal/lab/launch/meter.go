package launch

import (
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/wire"
)

// Meter reads what the processes here have used, and returns a function that tells how much more they have used since.
func (a *Accord) Meter() func() record.Cost {
	launcherS, before := a.linksS(), make([]float64, len(a.processes))
	for i, p := range a.processes {
		before[i] = p.usedS()
	}
	partnerBytes, stationBytes := a.network.Carried()
	return func() record.Cost {
		cost := record.Cost{LinksS: a.linksS() - launcherS}
		cost.PartnerBytes, cost.StationBytes = a.network.Carried()
		cost.PartnerBytes -= partnerBytes
		cost.StationBytes -= stationBytes
		for i, p := range a.processes {
			switch used := max(0, p.usedS()-before[i]); p.id().Role {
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

// usedS is a process's processor time, in all its lives but those that ended in a crash.
func (p *process) usedS() float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.child == nil {
		return p.endedS
	}
	return p.endedS + processorSeconds(p.child.Pid)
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
