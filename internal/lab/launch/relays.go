package launch

import (
	"os"
	"os/exec"
	"strconv"
	"syscall"

	"accord.example/boreal/internal/platform/socket"
	"accord.example/boreal/internal/wire"
)

// relaysNeeded is how many processes must carry this machine's connections, for each to need at most half of the files that
// it may open. The rest is for a new leader's connections while the old one's linger. It is 0 if the launcher can do it alone.
func relaysNeeded(nations, replicas, stations, replicasHere int, mostFiles uint64) int {
	const linesToAReplica, filesPerLine = 3, 2
	lines := replicasHere*nations*replicas*linesToAReplica + min(replicasHere, nations)*stations // only leaders call stations
	each := int(min(mostFiles, 1<<30) / 2)
	if files := lines * filesPerLine; each > 0 && files > each {
		return (files + each - 1) / each
	}
	return 0
}

// startRelays comes after layOut.
func (a *Accord) startRelays() error {
	c, replicasHere := a.Charter, 0
	for _, p := range a.processes {
		if p.id().Role == wire.Replica {
			replicasHere++
		}
	}
	var cmds []*exec.Cmd
	for range relaysNeeded(len(c.Nations), len(c.Nations[0].Replicas), c.CountStations(), replicasHere, socket.MostFiles()) {
		const threads = 2
		cmd := exec.Command(a.config.Binary, "relay")
		cmd.Env, cmd.Stderr = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(threads)), os.Stderr
		cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // out of Ctrl-C's way; it ends when its input does
		cmds = append(cmds, cmd)
	}
	return a.network.StartRelays(cmds)
}

// linksS is the processor time of the launcher and its relays.
func (a *Accord) linksS() float64 {
	used := processorSeconds(os.Getpid())
	for _, pid := range a.network.RelayPIDs() {
		used += processorSeconds(pid)
	}
	return used
}
