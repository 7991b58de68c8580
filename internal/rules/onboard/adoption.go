package onboard

// A routine change of key keeps a nation's open orders, but nothing that only the old key has signed may run after it.
// So the satellite unloads the waiting commands without an outcome, and their owner sends them again in a segment under
// the new key. Each keeps its mandate and serial. So one that has already run finds its outcome, and doesn't run again.

import (
	"cmp"

	"accord.example/boreal/internal/world/msg"
)

// authority returns the mandate on whose word an order is to run.
func (o *order) authority() uint32 { return cmp.Or(o.AdoptedBy, o.Mandate) }

// authorityLane returns what is known of that mandate: its time, and whether it is out of safe mode.
func (c *Computer) authorityLane(o *order) *lane { return c.owners[o.Nation].lane(o.authority()) }

// adopted reports whether a mandate's orders have passed to the live one.
func (c *Computer) adopted(nation int, mandate uint32) bool {
	return c.mandates.Adopted(nation, c.config.Satellite, mandate)
}

// adopter returns a segment's mandate if that has adopted one of its commands, and otherwise 0.
func (c *Computer) adopter(s *msg.Segment, command *msg.Command) uint32 {
	if command.Mandate != s.Mandate && c.live(int(s.Nation), s.Mandate) && c.adopted(int(s.Nation), command.Mandate) {
		return s.Mandate
	}
	return 0
}

// unload forgets a waiting order, as a restart would.
func (c *Computer) unload(o *order) {
	c.release(o)
	delete(c.laneOf(o).orders, o.Serial)
	c.logOrder(Unloaded, o)
}
