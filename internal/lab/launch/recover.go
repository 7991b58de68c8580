package launch

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"accord.example/boreal/internal/node"
	"accord.example/boreal/internal/world/charter"
)

// A Recovery is what a nation begins again with.
type Recovery struct {
	Key    ed25519.PrivateKey // its new charter key, for which the partners must vote
	Backup string             // a file where replica 0 runs; empty for none
}

// Recover destroys those of a nation's replicas that run on this machine, and starts them again for a new life.
// It calls no process, so each machine of an Accord can do its own part.
func (a *Accord) Recover(_ context.Context, nation int, r Recovery) error {
	if nation < 0 || nation >= len(a.Edition().Nations) {
		return fmt.Errorf("the Accord has no nation %d", nation)
	}
	var here []*process
	for replica := range a.Edition().Nations[nation].Replicas {
		if p := a.host(Replica(nation, replica)); p != nil {
			here = append(here, p)
		}
	}
	if len(here) == 0 {
		return nil
	}
	each := func(edit func(*process) error) (err error) {
		for _, p := range here {
			err = errors.Join(err, p.change(func() error { return edit(p) }))
		}
		return err
	}
	public := r.Key.Public().(ed25519.PublicKey)
	return errors.Join(
		each(func(p *process) error { p.kills++; return nil }),
		charter.SaveKey(filepath.Join(a.folder.mandateKeys(nation), fmt.Sprintf("life-%x.key", public[:8])), r.Key),
		each(func(p *process) error {
			if a.Edition() != a.Charter { // nobody would tell it its own roster
				p.args = slices.Clone(p.args)
				p.args[slices.Index(p.args, "--charter")+1] = a.EditionPath()
			}
			if err := os.RemoveAll(p.dataDir); err != nil || p.id().Index != 0 {
				return err
			}
			return node.Restore(p.dataDir, r.Backup, public)
		}),
		each(func(p *process) error { p.kills--; return nil }))
}
