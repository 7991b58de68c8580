package launch

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
)

// programsDir has a folder for each process, with a link to the program that is installed for it.
const programsDir = "programs"

var errNotUpgradable = errors.New("the Accord was not started as upgradable")

// Install puts another program in the place of the target's, as an operator would. It runs from the target's next start.
func (a *Accord) Install(ctx context.Context, t Target, binary string) error {
	if !a.config.Upgradable {
		return errNotUpgradable
	}
	targets, err := a.Resolve(ctx, t)
	for _, t := range targets {
		err = errors.Join(err, a.hosts[t.Identity()].install(binary))
	}
	return err
}

func (a *Accord) installAll() (err error) {
	for _, p := range a.processes {
		if a.config.Upgradable {
			err = errors.Join(err, p.install(a.config.Binary))
		}
	}
	return err
}

// program has no link of its own for a station or satellite that was added.
func (p *process) program() string {
	if !p.accord.config.Upgradable || p.accord.hosts[p.id()] == nil {
		return p.accord.config.Binary
	}
	return p.accord.folder.path(programsDir, filepath.Base(p.dataDir), filepath.Base(p.accord.config.Binary))
}

func (p *process) install(binary string) error {
	binary, err := exec.LookPath(binary)
	if err == nil {
		binary, err = filepath.Abs(binary)
	}
	if err != nil {
		return err
	}
	fresh := p.program() + ".new"
	return errors.Join(os.MkdirAll(filepath.Dir(fresh), 0o700), os.RemoveAll(fresh), os.Symlink(binary, fresh), os.Rename(fresh, p.program()))
}
