package onboard

// A reinstated nation uses no hour until its witnesses have testified. It may be cut off from them, so the satellite
// relays what they say of its own hours. Nothing of that is saved: after a restart the nation asks again.

import (
	"slices"

	"accord.example/boreal/internal/world/msg"
)

// maxTestimonyBytes is more than any that a ledger takes.
const maxTestimonyBytes = 64 << 10

// awaitWitnesses notes which of a nation's witnesses it has yet to hear, and forgets what the others have said.
func (c *Computer) awaitWitnesses(nation int, awaited []int32) {
	had, now := c.owners[nation].testimonies, map[int]*msg.RelayedTestimony{}
	for _, witness := range c.config.Charter.Witnesses(nation) {
		if slices.Contains(awaited, int32(witness)) {
			now[witness] = had[witness]
		}
	}
	c.owners[nation].testimonies = now
}

// awaitAllWitnesses follows a reinstatement, so that the nation can hear of that and of its witnesses in one contact.
func (c *Computer) awaitAllWitnesses(nation int) {
	c.owners[nation].testimonies = map[int]*msg.RelayedTestimony{}
	for _, witness := range c.config.Charter.Witnesses(nation) {
		c.owners[nation].testimonies[witness] = nil
	}
}

// testifyFor returns the nations for which a witness has yet to testify, since the last ruling on them.
func (c *Computer) testifyFor(witness int) (nations []int32) {
	for nation := range c.owners {
		if had, awaited := c.owners[nation].testimonies[witness]; awaited {
			mandate, live := c.mandates.Current(witness, c.config.Satellite)
			if live && (had.GetMandate() != mandate || had.Testimony.Floor < c.mandates.Floor(nation, c.config.Satellite)) {
				nations = append(nations, int32(nation))
			}
		}
	}
	return nations
}

// takeTestimonies takes those of a segment under a live mandate.
func (c *Computer) takeTestimonies(s *msg.Segment) {
	wanted := c.testifyFor(int(s.Nation))
	for _, t := range s.Testimonies {
		if slices.Contains(wanted, t.Giver) && int(t.Satellite) == c.config.Satellite && t.SizeVT() <= maxTestimonyBytes {
			c.owners[t.Giver].testimonies[int(s.Nation)] = &msg.RelayedTestimony{Witness: s.Nation, Mandate: s.Mandate, Testimony: t}
		}
	}
}

// relayed returns the testimonies that have come for an owner, by witness.
func (c *Computer) relayed(nation int) (testimonies []*msg.RelayedTestimony) {
	for witness := range c.owners {
		if t := c.owners[nation].testimonies[witness]; t != nil {
			testimonies = append(testimonies, t)
		}
	}
	return testimonies
}
