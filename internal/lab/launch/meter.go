package launch

import (
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/wire"
)

// Meter reads what the processes here have used, and returns a
// function that tells how much more they have used since.
func (a *Accord) Meter() func() record.Cost {
	ownS, beforeS := processorSeconds(a.linksPID), map[*process]float64{}
	for _, p := range a.processes() {
		beforeS[p] = p.usedS()
	}
	partnerBytes, stationBytes := a.network.Carried()
	return func() record.Cost {
		cost := record.Cost{LinksS: processorSeconds(a.linksPID) - ownS}
		cost.PartnerBytes, cost.StationBytes = a.network.Carried()
		cost.PartnerBytes -= partnerBytes
		cost.StationBytes -= stationBytes
		for _, p := range a.processes() {
			switch used := p.usedS() - beforeS[p]; p.id().Role {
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

// ProcessorSeconds is what the processes here have used so far, counting those since killed or stopped.
func (a *Accord) ProcessorSeconds() (usedS float64) {
	for _, p := range a.processes() {
		usedS += p.usedS()
	}
	return usedS
}

func (p *process) usedS() (usedS float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.lives {
		if final := c.usedS.Load(); final != nil {
			usedS += *final
		} else {
			usedS += processorSeconds(c.Pid)
		}
	}
	return usedS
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
