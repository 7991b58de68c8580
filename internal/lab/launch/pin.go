package launch

import (
	"errors"
	"fmt"
	"os"
)

// A Pin stands in for machines of a known size, for one nation's replicas.
type Pin struct{ Nation, CoresEach int }

// bytesPerReplica is a replica's part of what a busy Accord uses, with its files and the load.
const bytesPerReplica = 512 << 20

// pin deals the first cores to the pinned replicas. Every other process inherits
// the rest from the launcher.
func (a *Accord) pin() error {
	pin := a.config.Pin
	if pin == nil {
		return nil
	}
	cores, err := allowedCores()
	if err != nil {
		return fmt.Errorf("pinning replicas: %w", err)
	}
	replicas := len(a.Charter.Nations[pin.Nation].Replicas)
	if pin.CoresEach < 1 || pin.CoresEach > (len(cores)-1)/replicas {
		return fmt.Errorf("%d replicas can't have %d cores each and leave any over, of %d", replicas, pin.CoresEach, len(cores))
	}
	if err := WarmMemory(uint64(len(a.Charter.Nations)*replicas) * bytesPerReplica); err != nil {
		return err
	}
	for replica := range replicas {
		p := a.host(Replica(pin.Nation, replica))
		p.cores, p.threads, cores = cores[:pin.CoresEach], pin.CoresEach, cores[pin.CoresEach:]
	}
	return errors.Join(confineProcess(os.Getpid(), cores), confineProcess(a.linksPID, cores))
}
