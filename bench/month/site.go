// Package month measures what history costs a replica. It makes two copies of one
// nation of the reference Accord, one a day old and one a month old, runs them side
// by side as real processes, and asks both the same things in turn.
package month

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/escrow"
)

const (
	dayS = 24 * escrow.HourS
	self = 0 // the nation that is measured
	// ordersPerHour is one nation's part of the reference load.
	ordersPerHour = 40_000.0 / 7
)

// What a site's folder holds.
const (
	charterFile = "charter.yaml"
	nationKey   = "nation.key"
	backupFile  = "ledger.backup"
	mirrorDir   = "mirror"
	summaryFile = "summary.txt" // written last
)

func replicaKey(replica int) string { return fmt.Sprintf("replica-%d.key", replica) }
func stationKey(station int) string { return fmt.Sprintf("station-%d.key", station) }

// A site is the folder that holds a nation of some age.
type site struct {
	dir  string
	days int
}

func (s site) path(name string) string { return filepath.Join(s.dir, name) }

// present is the mission time at which the history ends: noon, so that the last
// hours lie in one day.
func (s site) present(c *charter.Charter) time.Time {
	return c.Start.Add(time.Duration(s.days) * 24 * time.Hour)
}

// found empties the folder, and saves a new charter and the keys that will be needed.
func (s site) found() (*charter.Charter, *charter.Keyring, error) {
	c, keys, err := charter.Reference(charter.Size{Start: time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)})
	if err != nil {
		return nil, nil, err
	}
	// All of 127/8 is loopback, so a random host has every port free.
	host, port := fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(254), rand.IntN(255)), 20_000
	address := func() string { port++; return fmt.Sprintf("%s:%d", host, port) }
	for _, nation := range c.Nations {
		for i := range nation.Replicas {
			nation.Replicas[i].Address, nation.Replicas[i].API = address(), address()
		}
	}
	for i := range c.Stations {
		c.Stations[i].Address = address()
	}
	for i := range c.Satellites {
		c.Satellites[i].Address = address()
	}
	err = errors.Join(os.RemoveAll(s.dir), os.MkdirAll(s.dir, 0o700), keys.SignAll(c),
		c.Save(s.path(charterFile)), charter.SaveKey(s.path(nationKey), keys.Nations[self]))
	for i, key := range keys.Replicas[self] {
		err = errors.Join(err, charter.SaveKey(s.path(replicaKey(i)), key))
	}
	for i, key := range keys.Stations {
		err = errors.Join(err, charter.SaveKey(s.path(stationKey(i)), key))
	}
	return c, keys, err
}
