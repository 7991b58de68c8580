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
	c, keys, tokens, err := draw(config)
	if err != nil {
		return err
	}
	for _, dir := range []string{keysDir, dataDir, logsDir} {
		if err := os.RemoveAll(f.path(dir)); err != nil {
			return err
		}
	}
	if err := f.saveSecrets(keys, tokens); err != nil {
		return err
	}
	if config.Size.Physical || config.Burns != nil {
		fleet := truth.Truth{Drifts: config.Size.Physical, Burns: slices.Clone(config.Burns)}
		for i := range fleet.Burns {
			fleet.Burns[i].At += c.Start.Unix()
		}
		if err := fleet.Save(f.path(truthFile)); err != nil {
			return err
		}
	}
	f.charter = c
	f.memo = memo{
		Version: memoVersion,
		Hosts:   groupSatellites(len(c.Satellites), max(1, config.SatellitesPerProcess), config.Alone),
		Clock:   clock.Setting{Mission: c.Start},
	}
	if config.Spread != nil {
		f.Start = config.Spread.Start
	}
	return f.save()
}

// draw makes a new Accord's signed charter, its keys and each nation's first token.
func draw(config Config) (c *charter.Charter, keys *charter.Keyring, tokens []string, err error) {
	if c, err = charter.Draft(config.Size); err != nil {
		return nil, nil, nil, err
	}
	secret := rand.Text()
	if s := config.Spread; s != nil {
		secret = s.Secret
		s.place(c, max(1, config.SatellitesPerProcess))
	}
	for nation := range c.Nations {
		tokens = append(tokens, token(secret, fmt.Sprint("nation ", nation)))
	}
	keys = charter.DeriveKeyring(c, secret)
	return c, keys, tokens, keys.SignAll(c)
}

func (f *folder) saveSecrets(keys *charter.Keyring, tokens []string) error {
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
			return errors.Join(durable.Create(f.token(nation), []byte(tokens[nation]+"\n"), 0o600), os.Mkdir(f.mandateKeys(nation), 0o700))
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
