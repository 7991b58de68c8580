// Package chartersync keeps each process's charter up to date. It works out the present edition from signed changes:
// the nations' rulings, which package amend checks, and each nation's roster of its own replicas and stations.
//
// It promises that the same changes give the same edition in whatever order they come, that a roster changes nothing
// of another nation's, and that no change takes an edition backwards.
//
// Start with Since and Follow, in this file, which send and take changes. roster.go takes a roster in, draft.go
// writes the next, and countersign.go says when to believe one that a caller brings. The models are spec/roster.pml
// and spec/countersign.pml.
package chartersync

import (
	"cmp"
	"fmt"
	"math"

	"accord.example/boreal/internal/rules/amend"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// MarkOf says which changes an edition has: how many rulings, and the rank of each roster. A founding charter's mark
// is empty.
func MarkOf(c *charter.Charter) *msg.Mark {
	mark := &msg.Mark{Rulings: uint32(c.Edition())}
	for nation := range c.Nations {
		if rank := c.Nations[nation].Roster.Rank; rank != 0 {
			mark.Rosters = append(append(mark.Rosters, make([]uint64, nation-len(mark.Rosters))...), uint64(rank))
		}
	}
	return mark
}

// RankIn returns the rank of the roster that an edition has of one nation.
func RankIn(mark *msg.Mark, nation int) charter.Rank {
	if nation >= len(mark.GetRosters()) {
		return 0
	}
	return charter.Rank(mark.Rosters[nation])
}

// Since returns what c has and an edition with some mark lacks, or nil. If that takes more than
// maxBytes, it returns a first part that can be taken in by itself.
func Since(c *charter.Charter, mark *msg.Mark, maxBytes int) *msg.Changes {
	had := int(min(mark.GetRulings(), uint32(c.Edition())))
	changes := &msg.Changes{Rulings: amend.Since(c, had, maxBytes)}
	// A roster may be of a nation, or under a key, that the last ruling brings.
	for nation := 0; nation < len(c.Nations) && had+len(changes.Rulings) == c.Edition(); nation++ {
		r := &c.Nations[nation].Roster
		if r.Rank > RankIn(mark, nation) && changes.SizeVT()+len(r.Body) < maxBytes {
			changes.Rosters = append(changes.Rosters, &msg.Signed{Body: r.Body, Signature: r.Signature})
		}
	}
	if len(changes.Rulings)+len(changes.Rosters) == 0 {
		return nil
	}
	return changes
}

// All returns every change that c has, or nil.
func All(c *charter.Charter) *msg.Changes { return Since(c, nil, math.MaxInt) }

// Follow returns the edition that some changes make of c, which is c itself if they bring nothing new. It stops at
// the first bad one. If wanted is set, only the rosters for which it is true are taken.
func Follow(c *charter.Charter, changes *msg.Changes, wanted func(*charter.Charter, *msg.Roster) bool) (*charter.Charter, error) {
	if len(changes.GetRosters()) > charter.MaxNations {
		return c, fmt.Errorf("there are more than %d rosters", charter.MaxNations)
	}
	c, err := amend.Follow(c, changes.GetRulings()...)
	for _, signed := range changes.GetRosters() {
		if err != nil {
			break
		}
		var r *msg.Roster
		if r, err = openRoster(c, signed); r != nil && (wanted == nil || wanted(c, r)) {
			var next *charter.Charter
			next, err = adopt(c, r, signed)
			c = cmp.Or(next, c)
		}
	}
	return c, err
}

// Export returns the text of a charter file for an edition: the founding charter, and its changes.
func Export(c *charter.Charter) ([]byte, error) {
	return c.Founding().MarshalWith(msg.Encode(cmp.Or(All(c), new(msg.Changes))))
}

// Import returns the edition that a charter file describes, once that has been loaded.
func Import(founding *charter.Charter) (*charter.Charter, error) {
	changes := new(msg.Changes)
	c, err := founding, changes.UnmarshalVT(founding.Changes)
	if err == nil {
		c, err = Follow(founding, changes, nil)
	}
	if err != nil {
		return nil, fmt.Errorf("the charter's changes are damaged: %w; export it again", err)
	}
	return c, nil
}
