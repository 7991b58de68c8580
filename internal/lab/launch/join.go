package launch

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/durable"
	"accord.example/boreal/internal/rules/chartersync"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
)

// The launcher makes no change to the charter. It reads what the nations have changed, and runs
// every process whose key is in AddedKeysDir.

// A processTable is the processes of one edition of the charter. It is replaced, and never changed.
type processTable struct {
	edition   *charter.Charter
	processes []*process
	hosts     map[wire.Identity]*process
}

// Edition returns the charter with the changes that Join has seen.
func (a *Accord) Edition() *charter.Charter { return a.table.Load().edition }

// EditionPath returns the path of that charter's file, which exists once there are changes.
func (a *Accord) EditionPath() string { return a.folder.path(editionFile) }

// AddedKeysDir returns the folder of *.key files for all that the founding charter has no key of.
func (a *Accord) AddedKeysDir() string { return a.folder.path(keysDir, "added") }

func (a *Accord) processes() []*process { return a.table.Load().processes }

func (a *Accord) host(t Target) *process { return a.table.Load().hosts[t.Identity()] }

// NewKey makes a key in AddedKeysDir, for a process or a nation that is to join.
func (a *Accord) NewKey() (ed25519.PrivateKey, error) {
	_, private := charter.NewKey()
	return private, saveKeyIn(a.AddedKeysDir(), private)
}

// NewAddress sets a port aside for a process that is to join.
func (a *Accord) NewAddress() (string, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	numbers, err := a.ports.findFree(1)
	if err != nil {
		return "", err
	}
	return loopback(numbers[0]), nil
}

// addedKeys returns the paths of the keys in AddedKeysDir, by their public halves.
func (a *Accord) addedKeys() map[string]string {
	found := map[string]string{}
	paths, _ := filepath.Glob(filepath.Join(a.AddedKeysDir(), "*.key"))
	for _, path := range paths {
		if key, err := charter.LoadKey(path); err == nil {
			found[string(key.Public().(ed25519.PublicKey))] = path
		}
	}
	return found
}

// Join takes up the changes that one nation has heard of. It starts the processes that are new,
// restarts those with a new key or address, and stops retired stations. It returns once all that it
// started are listening.
func (a *Accord) Join(ctx context.Context, nation int) error {
	_, _, err := a.join(ctx, nation, "")
	return err
}

// FollowChanges calls Join for every nation now and then, until ctx ends. Each has its own turn, so
// one that doesn't answer holds up no other's changes.
func (a *Accord) FollowChanges(ctx context.Context, every time.Duration, report func(string)) {
	var following sync.WaitGroup
	defer following.Wait()
	follow := func(nation int) {
		known := ""
		clock.Every(ctx, every, func() {
			if a.config.Spread == nil && !a.Runs(Replica(nation, 0)) {
				return
			}
			mark, started, err := a.join(ctx, nation, known)
			for _, p := range started {
				report("started " + a.Describe(p.id()))
			}
			if known = mark; err != nil && !errors.Is(err, errNoExport) && ctx.Err() == nil {
				report(err.Error())
			}
		})
	}
	followed := 0
	clock.Every(ctx, every, func() {
		for ; followed < len(a.Edition().Nations); followed++ {
			nation := followed
			following.Go(func() { follow(nation) })
		}
	})
}

// Client returns one that administers a nation, wherever its replicas run. The caller must close it.
func (a *Accord) Client(nation int) (*client.Client, error) {
	config := client.Config{Token: a.Token(nation)}
	for _, replica := range a.Edition().Nations[nation].Replicas {
		config.Endpoints, config.Keys = append(config.Endpoints, replica.API), append(config.Keys, replica.Key)
	}
	return client.New(config)
}

var errNoExport = errors.New("the nation does not export its charter")

func (a *Accord) join(ctx context.Context, nation int, known string) (mark string, started []*process, _ error) {
	desk, err := a.Client(nation)
	if err != nil {
		return known, nil, err
	}
	defer desk.Close()
	asking, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	file, err := desk.Charter(asking, known)
	if err != nil {
		return known, nil, fmt.Errorf("%w: %w", errNoExport, err)
	}

	a.joining.Lock()
	defer a.joining.Unlock()
	c := a.Edition()
	if file.Text != "" {
		if c, err = WithExport(c, []byte(file.Text)); err != nil {
			return known, nil, err
		}
	}
	if c != a.Charter { // even if it is no news, since a key may have come
		started, err = a.reconcile(ctx, c)
	}
	return file.Mark, started, err
}

// WithExport adds an exported charter's changes to an edition.
func WithExport(c *charter.Charter, text []byte) (*charter.Charter, error) {
	exported, err := charter.Parse(text)
	if err == nil {
		exported, err = chartersync.Import(exported)
	}
	if err != nil {
		return nil, err
	}
	return chartersync.Follow(c, chartersync.All(exported), nil)
}

// savedEdition returns the charter with the changes of an earlier run.
func (a *Accord) savedEdition() (*charter.Charter, error) {
	text, err := os.ReadFile(a.EditionPath())
	if errors.Is(err, fs.ErrNotExist) {
		return a.Charter, nil
	} else if err != nil {
		return nil, err
	}
	return WithExport(a.Charter, text)
}

// publish readies the files and the links that an edition's processes need.
func (a *Accord) publish(c *charter.Charter) error {
	text, err := chartersync.Export(c)
	if err == nil {
		err = durable.Replace(a.EditionPath(), text, 0o644)
	}
	for nation := len(a.Charter.Nations); nation < len(c.Nations) && err == nil; nation++ {
		if _, missing := os.Stat(a.folder.token(nation)); missing != nil {
			token := rand.Text()
			if i := slices.IndexFunc(a.Spares(), func(s Spare) bool { return s.Public().Equal(c.Nations[nation].FirstKey()) }); i >= 0 {
				token = a.Spares()[i].Token
			}
			err = errors.Join(os.MkdirAll(a.folder.mandateKeys(nation), 0o700), durable.Create(a.folder.token(nation), []byte(token+"\n"), 0o600))
		}
	}
	if err != nil {
		return err
	}
	return a.network.Amend(a.EditionPath())
}

// reconcile makes the running processes those of an edition. The caller holds a.joining.
func (a *Accord) reconcile(ctx context.Context, c *charter.Charter) (started []*process, err error) {
	select {
	case <-a.stopping:
		return nil, ErrStopped
	default:
	}
	old := a.table.Load()
	if c != old.edition {
		if err := a.publish(c); err != nil {
			return nil, err
		}
	}
	next := a.layOut(c)
	for i, p := range next.processes {
		switch kept := old.hosts[p.id()]; {
		case kept == nil:
			started = append(started, p)
		case kept.rewire(p):
			started, next.processes[i] = append(started, kept), kept
		default:
			next.processes[i] = kept
		}
	}
	next.index()
	a.table.Store(next)
	for _, p := range old.processes {
		if next.hosts[p.id()] == nil {
			p.retire()
		}
	}
	if err := a.extendCuts(len(old.edition.Nations)); err != nil || len(started) == 0 {
		return nil, err
	}
	for _, p := range started {
		err = errors.Join(err, p.startAndAwait(ctx))
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.noteJoined()
	return started, errors.Join(err, a.folder.save())
}

// noteJoined remembers the later processes that have had their first start. The caller holds a.mu.
func (a *Accord) noteJoined() {
	for _, p := range a.processes() {
		if p.latecomer && !slices.Contains(a.folder.Joined, p.id()) {
			a.folder.Joined = append(a.folder.Joined, p.id())
		}
	}
}

// rewire stops a process if it is to have another's key or address, and reports whether it did.
func (p *process) rewire(like *process) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	own := slices.Index(p.args, "--charter") // a newer edition is no reason to restart
	if slices.Equal(p.args[:own], like.args[:slices.Index(like.args, "--charter")]) && slices.Equal(p.addresses, like.addresses) && p.api == like.api {
		return false
	}
	p.end(stopGrace)
	p.args, p.addresses, p.api = like.args, like.addresses, like.api
	return true
}

// holdSignedPorts keeps the founding charter from being given a port that a change has named.
// Those are signed, and so must be the same in every run.
func holdSignedPorts(c *charter.Charter) (release func()) {
	var held []net.Listener
	founding := addressesIn(c.Founding())
	for _, address := range addressesIn(c) {
		if slices.ContainsFunc(founding, func(f *string) bool { return *f == *address }) {
			continue
		}
		if listener, err := net.Listen("tcp", *address); err == nil { // or else it is not ours to give
			held = append(held, listener)
		}
	}
	return func() {
		for _, listener := range held {
			listener.Close()
		}
	}
}
