package node

// A nation's roster can have a rival: one that it signed after its disks went back, or in an old charter's file. A new
// charter key makes the roster that it signs outrank the other everywhere, so it waits until that would undo nothing.
//
// The rival's changes are not repeated for the administrator, since it may be a thief's.

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"accord.example/boreal/internal/wire"
)

// compareRostersWithin is less than the API has for an answer.
const compareRostersWithin = 4 * time.Second

// Heard says what one replica or station has of the nation's roster.
type Heard struct {
	wire.Identity
	Answers, Current bool
	// Rival describes what its roster has changed and the nation's has not.
	Rival    []string
	compared bool // Rival is known
}

// RosterHeard calls every replica and station of the Accord.
func (n *Node) RosterHeard(ctx context.Context) []Heard {
	return n.compareRosters(ctx, func([]Heard) bool { return false })
}

// RosterKept reports whether most of the nation's stations have its newest roster, or most replicas of a partner.
// It then outlives the loss of the nation's replicas, and of any one other disk.
func (n *Node) RosterKept(ctx context.Context) bool {
	kept := func(all []Heard) bool {
		lead := map[int]int{} // of those that have it, by nation
		for _, h := range all {
			if (h.Role == wire.Station) != (h.Nation == n.Nation()) {
				continue
			} else if h.Current {
				lead[h.Nation]++
			} else {
				lead[h.Nation]--
			}
		}
		return slices.ContainsFunc(slices.Collect(maps.Values(lead)), func(by int) bool { return by > 0 })
	}
	return kept(n.compareRosters(ctx, kept))
}

// compareRosters gives up on the rest once the answers are enough.
func (n *Node) compareRosters(ctx context.Context, enough func([]Heard) bool) (all []Heard) {
	rosters := n.NewestRosters()
	for nation, members := range rosters.Charter().Nations {
		for replica := range members.Replicas {
			all = append(all, Heard{Identity: wire.Identity{Role: wire.Replica, Nation: nation, Index: replica}})
		}
	}
	for number, station := range rosters.Charter().Sites() {
		all = append(all, Heard{Identity: wire.Identity{Role: wire.Station, Nation: station.Nation, Index: number}})
	}
	ctx, cancel := context.WithTimeout(ctx, compareRostersWithin)
	defer cancel()
	var calling sync.WaitGroup
	var mu sync.Mutex
	for i, asked := range slices.Clone(all) {
		calling.Go(func() {
			head, lacks, err := n.endpoint.Compare(ctx, asked.Identity)
			current := err == nil && bytes.Equal(head.GetDigest(), rosters.Head(n.Nation()).Digest)
			mu.Lock()
			defer mu.Unlock()
			if all[i] = (Heard{asked.Identity, head != nil, current, lacks, err == nil}); enough(all) {
				cancel()
			}
		})
	}
	calling.Wait()
	return all
}

// checkRivals fails if a new charter key could undo a change. It needs processes of most nations to show their rosters.
func (n *Node) checkRivals(ctx context.Context) error {
	nations := map[int]bool{n.Nation(): true}
	for _, h := range n.RosterHeard(ctx) {
		if len(h.Rival) > 0 {
			return fmt.Errorf("%w: %v has a rival roster, in which %s; make those changes again, or if they are a thief's, run `boreal roster reclaim`",
				ErrRosterUnsafe, h.Identity, strings.Join(h.Rival, ", "))
		}
		if h.compared {
			nations[h.Nation] = true
		}
	}
	if len(nations) < n.charter.Majority() {
		return fmt.Errorf("%w: too few nations have shown what they have of it; see `boreal roster heard`", ErrRosterUnsafe)
	}
	return nil
}
