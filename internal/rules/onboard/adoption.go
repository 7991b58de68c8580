package onboard

// A routine change of key keeps a nation's open orders. Once the satellite has heard of it, the old key loads and cancels
// nothing. The commands that it had loaded wait on, until the owner sends them again under the new key: they are then
// unloaded and loaded afresh, so whatever a thief of the old key had added is gone. Each keeps its mandate and serial.
// So one that has already run finds its outcome, and doesn't run again.

import (
	"cmp"
	"maps"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// authority returns the mandate whose key signed an order.
func (o *order) authority() uint32 { return cmp.Or(o.AdoptedBy, o.Mandate) }

// timeLane returns the lane whose word on the time an order goes by. That is its senderLane, unless only a newer key has
// given the time: the segment that brought the order may have been too old to, and the owner replies under its newest key.
func (c *Computer) timeLane(o *order) *lane {
	sender, lanes := c.senderLane(o), c.owners[o.Nation].lanes
	if c.vouches(sender, o) || !c.adopted(o.Nation, o.authority()) {
		return sender
	}
	for _, mandate := range slices.Sorted(maps.Keys(lanes)) {
		heir := mandate > o.authority() && (c.live(o.Nation, mandate) || c.adopted(o.Nation, mandate))
		if l := lanes[mandate]; heir && l.era == sender.era && c.vouches(l, o) {
			return l
		}
	}
	return sender
}

// senderLane returns the lane whose word on safe mode an order goes by. That is its authority's. But a new
// key's first segment may be too old to give the time, so until the next, what an earlier key vouched for still holds.
func (c *Computer) senderLane(o *order) *lane {
	own := c.owners[o.Nation].lane(o.authority())
	if former := o.formerLane; former != nil && former.era == own.era && (!c.vouches(own, o) || former.resumed && !own.resumed) {
		return former
	}
	return own
}

// reachedByFormerKeys is a time that an owner's clock has reached, by the keys whose orders its present one has adopted. That one's
// only segment may have waited long at a station. A thief may have the former keys, so their word counts only as far as a
// majority of the owners, with this one, has got.
func (c *Computer) reachedByFormerKeys(nation int, era uint64) (reached int64) {
	for mandate, l := range c.owners[nation].lanes {
		if l.era == era && c.adopted(nation, mandate) {
			reached = max(reached, c.reached(l))
		}
	}
	own := c.currentLane(nation)
	return min(reached, c.reachedByMajority(func(l *lane) int64 {
		if l == own {
			return reached
		}
		return c.reached(l)
	}))
}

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

// unloadOldKey forgets the waiting commands whose place a segment under a newer key takes, as a restart would. A partial
// segment speaks only for the time that its commands span. It returns the timeLane of each, by start.
func (c *Computer) unloadOldKey(s *msg.Segment) (former map[int64]*lane) {
	if s.Mandate == escrow.FirstMandate || !c.live(int(s.Nation), s.Mandate) {
		return nil
	}
	spans := func(o *order) bool {
		last := len(s.Commands) - 1
		return last >= 0 && s.Commands[0].Start < o.Start+o.DurationS && o.Start < s.Commands[last].Start+s.Commands[last].DurationS
	}
	former = map[int64]*lane{}
	for _, o := range c.waiting.Values() {
		if o.Nation == int(s.Nation) && o.authority() < s.Mandate && o.Start > max(c.now, s.Written) && (!s.Partial || spans(o)) {
			former[o.Start] = c.timeLane(o)
			c.release(o)
			delete(c.laneOf(o).orders, o.Serial)
			c.logOrder(Unloaded, o)
		}
	}
	return former
}
