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

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
)

const (
	dayS = 24 * escrow.HourS
	self = 0 // the nation that is measured
	// absentee is a partner that has been cut off since the founding, so that it is
	// further behind than any log reaches.
	absentee = 6
	// ordersPerHour is one nation's part of the reference load, which the other six carry.
	ordersPerHour = 40_000.0 / 6
	deedsPerHour  = 200
)

// What a site's folder holds.
const (
	charterFile = "charter.yaml"
	backupFile  = "ledger.backup"
	mirrorDir   = "mirror"
	scratchDir  = "scratch" // the Raft group of one, while the history is made
	growthFile  = "growth.txt"
	summaryFile = "summary.txt" // written last
)

func nationKey(nation int) string { return fmt.Sprintf("nation-%d.key", nation) }
func replicaKey(nation, replica int) string {
	return fmt.Sprintf("nation-%d-replica-%d.key", nation, replica)
}
func stationKey(station int) string { return fmt.Sprintf("station-%d.key", station) }

// A site is the folder that holds a nation of some age.
type site struct {
	dir           string
	days          int
	retentionDays int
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
	err = errors.Join(os.RemoveAll(s.dir), os.MkdirAll(s.dir, 0o700), keys.SignAll(c), c.Save(s.path(charterFile)))
	for _, nation := range []int{self, absentee} {
		err = errors.Join(err, charter.SaveKey(s.path(nationKey(nation)), keys.Nations[nation]))
		for i, key := range keys.Replicas[nation] {
			err = errors.Join(err, charter.SaveKey(s.path(replicaKey(nation, i)), key))
		}
	}
	for i, key := range keys.Stations {
		err = errors.Join(err, charter.SaveKey(s.path(stationKey(i)), key))
	}
	return c, keys, err
}
