package onboard

import (
	"fmt"
	"maps"
	"slices"

	"accord.example/boreal/internal/rules/amend"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Charter returns the newest edition that the satellite has.
func (c *Computer) Charter() *charter.Charter { return c.config.Charter }

func amendmentKey(edition int) string { return fmt.Sprintf("%s%08d", amendmentPrefix, edition) }

// savedEdition brings the charter that the satellite was launched with up to the edition on its disk.
func savedEdition(c *charter.Charter, disk Disk) (_ *charter.Charter, err error) {
	for had := -1; err == nil && had < c.Edition() && disk[amendmentKey(c.Edition()+1)] != nil; {
		had = c.Edition()
		c, err = amend.Adopt(c, disk[amendmentKey(had+1)])
	}
	return c, err
}

// amend takes the next rulings on amendments, whoever has brought them, and judges deeds and commands again by the
// new edition.
func (c *Computer) amend(rulings [][]byte) {
	had := c.config.Charter.Edition()
	next, _ := amend.Follow(c.config.Charter, rulings...) // the next report says how far it got
	if next.Edition() == had {
		return
	}
	for i, ruling := range next.Rulings[had:] {
		c.save(amendmentKey(had+i+1), ruling.Encoded)
	}
	old, overdrawn := c.book, c.overdrawn()
	c.config.Charter, c.mandates = next, c.mandates.WithCharter(next)
	c.mandates.ReadInventories(c.branch)
	c.book = escrow.NewBook(next, c.mandates)
	for _, hour := range slices.Sorted(maps.Keys(c.deedKeys)) {
		for _, held := range old.Deeds(c.config.Satellite, hour) {
			if d, err := c.book.Parse(held.Signed); err == nil {
				_, _ = c.book.Add(d) // as after a restart
			}
		}
	}
	known := len(c.owners)
	c.owners = append(c.owners, make([]owner, len(next.Nations)-known)...)
	c.chargeReceivers(had, escrow.Excess(c.overdrawn(), overdrawn))
	c.logEdition()
	c.fence()
	// After a lost disk, the satellite may have rejected a new nation's segment before it knew of that nation again.
	// A report makes the nation resend it.
	for nation := known; c.boot != Launch && nation < len(c.owners); nation++ {
		c.report(nation)
	}
}

// lacksGift reports whether a segment may rely on a gift of shares that is not known here yet. Its deeds and commands
// must then wait, even those that seem to fit: a share may have gone away and come back, and the rulings arrive one
// by one.
func (c *Computer) lacksGift(s *msg.Segment) bool {
	return int64(s.GiftEdition) > int64(c.config.Charter.Edition())
}

// overdrawn is how much more the owners have spent of this hour than they hold.
func (c *Computer) overdrawn() (sum charter.Budget) {
	hour := c.now / escrow.HourS
	for nation := range c.owners {
		sum = escrow.Plus(sum, escrow.Excess(c.used(nation, hour).spent, escrow.NotNegative(c.book.Balance(c.config.Satellite, hour, nation))))
	}
	return sum
}

// chargeReceivers deals with a nation that spent a share of this hour and also gave it away, after some edition. It
// counts the amount as spent by the receivers. Otherwise both would spend it, and drain the battery that a third
// nation is counting on.
func (c *Computer) chargeReceivers(edition int, spent charter.Budget) {
	hour := c.now / escrow.HourS
	for _, g := range c.config.Charter.Gifts {
		if g.Edition > edition && g.CountsIn(c.config.Satellite, hour) {
			u := c.used(g.Receiver, hour)
			c.usage[nationHour{g.Receiver, hour}] = &usage{escrow.Plus(u.claimed, spent), escrow.Plus(u.spent, spent)}
		}
	}
}

func (c *Computer) logEdition() {
	c.log(Entry{Event: EditionTaken, Nation: escrow.Nobody, Edition: c.config.Charter.Edition()})
}
