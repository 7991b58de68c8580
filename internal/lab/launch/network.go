package launch

import (
	"os"
	"os/exec"

	"accord.example/boreal/internal/lab/links"
)

// A network is the links, in this process or in one of their own.
type network interface {
	Proxy(nation int) string
	Amend(charterPath string) error
	Cut([]links.Way, links.Break) (undo func(), err error)
	Slow([]links.Way, links.Conditions) (undo func(), err error)
	Carried() (partnerBytes, stationBytes int64)
	Close()
}

func (a *Accord) startLinks() error {
	if !a.config.LinksInSubprocess {
		n, err := links.Start(a.Charter, a.config.Links)
		if err == nil {
			a.network, a.linksPID = n, os.Getpid()
		}
		return err
	}
	cmd := exec.Command(a.config.Binary, "links")
	cmd.Stderr, cmd.SysProcAttr = os.Stderr, ownGroup()
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
	n, err := links.StartSubprocess(cmd, a.CharterPath(), a.config.Links)
	if err == nil {
		a.network, a.linksPID = n, cmd.Process.Pid
	}
	return err
}

// Proxy returns the address through which a nation's processes reach the others'.
func (a *Accord) Proxy(nation int) string { return a.network.Proxy(nation) }
