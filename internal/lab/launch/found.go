package launch

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/durable"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/truth"
)

func (f *folder) found(config Config) error {
	c, keys, tokens, spares, err := draw(config)
	if err != nil {
		return err
	}
	f.tokens, f.spares = tokens, spares
	for _, dir := range []string{editionFile, keysDir, dataDir, logsDir} {
		if err := os.RemoveAll(f.path(dir)); err != nil {
			return err
		}
	}
	if err := f.saveSecrets(keys); err != nil {
		return err
	}
	if err := (truth.Truth{Drifts: config.Size.Physical, Burns: config.Burns}).Save(f.path(truthFile)); err != nil {
		return err
	}
	f.charter = c
	f.savedState = savedState{
		Version: stateVersion,
		Hosts:   groupSatellites(len(c.Satellites), max(1, config.SatellitesPerProcess), config.Alone),
		Clock:   clock.Setting{Mission: c.Start},
	}
	return f.save()
}

// draw makes a new Accord's signed charter, its keys, each nation's first token, and the spares.
func draw(config Config) (c *charter.Charter, keys *charter.Keyring, tokens []string, spares []Spare, err error) {
	if c = config.Draft; c == nil {
		if c, err = charter.Draft(config.Size); err != nil {
			return nil, nil, nil, nil, err
		}
	}
	secret := rand.Text()
	if s := config.Spread; s != nil {
		secret = s.Secret
	}
	spares = deriveSpares(secret, config.Spares)
	if s := config.Spread; s != nil {
		s.place(c, groupSatellites(len(c.Satellites), max(1, config.SatellitesPerProcess), config.Alone), spares)
	}
	for nation := range c.Nations {
		tokens = append(tokens, token(secret, fmt.Sprint("nation ", nation)))
	}
	keys = charter.DeriveKeyring(c, secret)
	return c, keys, tokens, spares, keys.SignAll(c)
}

func (f *folder) saveSecrets(keys *charter.Keyring) error {
	if err := os.MkdirAll(f.satelliteKeys(), 0o700); err != nil {
		return err
	}
	// Side by side, hundreds of syncs share a few of the disk's flushes.
	var saving errgroup.Group
	saving.SetLimit(32)
	save := func(path string, key ed25519.PrivateKey) {
		saving.Go(func() error { return charter.SaveKey(path, key) })
	}
	for nation, key := range keys.Nations {
		saving.Go(func() error {
			return errors.Join(durable.Create(f.token(nation), []byte(f.tokens[nation]+"\n"), 0o600), os.Mkdir(f.mandateKeys(nation), 0o700))
		})
		save(f.nationKey(nation), key)
		for replica, key := range keys.Replicas[nation] {
			save(f.replicaKey(nation, replica), key)
		}
	}
	for station, key := range keys.Stations {
		save(f.stationKey(station), key)
	}
	for satellite, key := range keys.Satellites {
		save(filepath.Join(f.satelliteKeys(), fmt.Sprintf("%d.key", satellite)), key)
	}
	return saving.Wait()
}

func groupSatellites(count, perProcess int, alone []int) [][]int {
	var hosts [][]int
	var rest []int
	for satellite := range count {
		if perProcess > 1 && slices.Contains(alone, satellite) {
			hosts = append(hosts, []int{satellite})
		} else {
			rest = append(rest, satellite)
		}
	}
	return slices.AppendSeq(hosts, slices.Chunk(rest, perProcess))
}
