package onboard

import (
	"errors"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// takeCertificates saves the rulings that are new, and expires the waiting commands that they
// leave without authority.
func (c *Computer) takeCertificates(certificates []*msg.Certificate) {
	if len(certificates) == 0 {
		return
	}
	news, before := false, c.mandates.Clone()
	for _, certificate := range certificates {
		c.meanwhile()
		ruling, err := c.mandates.Add(certificate)
		if err != nil || ruling == nil || !c.mandates.BearsOn(ruling.Motion, c.config.Satellite) {
			continue
		}
		news = true
		c.save(certificatePrefix+escrow.MotionID(ruling.Motion).String(), msg.Encode(ruling.Certificate))

		nation, event := int(ruling.Motion.Nation), MandateRevoked
		c.owners[nation].knowsRulings = false
		switch ruling.Motion.Kind {
		case msg.Motion_RENEW:
			event = MandateRenewed
		case msg.Motion_GRANT:
			event = MandateGranted
			_, was := before.Current(nation, c.config.Satellite)
			_, is := c.mandates.Current(nation, c.config.Satellite)
			if is && !was {
				c.awaitAllWitnesses(nation)
			}
			if is && !was || c.live(nation, ruling.Motion.Mandate) {
				c.owners[nation].generation = 0 // a stolen key may have raised it out of reach
			}
		}
		if ruling.Covers(c.config.Satellite) {
			c.log(Entry{Event: event, Nation: nation, Mandate: ruling.Motion.Mandate})
		} else if c.mandates.RevokesOnAdded(ruling.Motion) {
			c.log(Entry{Event: event, Nation: nation, Mandate: c.mandates.RevokedThrough(nation, c.config.Satellite)})
		}
	}
	if news {
		c.fence()
	}
}

// takeDeeds applies a segment's deeds. It reports whether it had to skip one because a deed or
// certificate that it rests on is not on board.
func (c *Computer) takeDeeds(deeds []*msg.Signed) (incomplete bool) {
	news := false
	for _, signed := range deeds {
		c.meanwhile()
		applied, err := c.takeDeed(signed.BareDeed())
		news = news || applied
		incomplete = incomplete || errors.Is(err, escrow.ErrNotYet) || errors.Is(err, escrow.ErrUnknownMandate)
	}
	if news {
		c.fence()
	}
	return incomplete
}

func (c *Computer) takeDeed(signed *msg.Signed) (applied bool, err error) {
	if signed.WireBytes() > escrow.MaxDeedBytes+escrow.MaxRollBytes {
		return false, escrow.ErrTooManyDeeds
	}
	if d, err := c.book.Parse(signed); err != nil || c.book.Find(d.Slot(), d.ID) != nil {
		return false, err // a repeat costs no signatures
	}
	d, err := c.book.Open(signed)
	switch {
	case err != nil:
		return false, err
	case d.Satellite != c.config.Satellite || d.Hour < c.now/escrow.HourS:
		return false, nil
	case d.Hour > c.horizon()/escrow.HourS:
		return false, escrow.ErrNotYet
	}
	// Unlike a ledger, a satellite keeps no deed waiting for another: every segment brings all the deeds that
	// its commands rest on, except those that this boot has reported having.
	missing := func(id escrow.DeedID) bool { return c.book.Find(d.Slot(), id) == nil }
	if d.After != (escrow.DeedID{}) && missing(d.After) || slices.ContainsFunc(d.FundedBy, missing) {
		return false, escrow.ErrNotYet
	}
	// A nation can't give away what it has already spent. Otherwise two nations could spend one share in turn, and drain
	// the battery that a third is counting on. The deed is applied all the same, since honest ones may come after it.
	left := escrow.Excess(c.book.Balance(d.Satellite, d.Hour, d.ID.Giver), c.used(d.ID.Giver, d.Hour).spent)
	d.Unpaid = escrow.Excess(d.Budget, left)
	if _, err := c.book.Add(d); err != nil {
		return false, err
	}
	c.saveDeed(d)

	logged := &LoggedDeed{
		Number: d.ID.Number, Receiver: d.Receiver, Hour: d.Hour, EnergyJ: d.Budget.EnergyJ, StorageMB: d.Budget.StorageMB,
		UnpaidJ: d.Unpaid.EnergyJ, UnpaidMB: d.Unpaid.StorageMB,
	}
	for _, t := range d.Time {
		logged.Time = append(logged.Time, LoggedSeconds{Start: t.Start, LengthS: t.Len(), Epoch: t.Epoch})
	}
	c.log(Entry{Event: DeedApplied, Nation: d.ID.Giver, Mandate: d.ID.Mandate, Deed: logged})
	return true, nil
}

// A giver is one mandate's part of one hour. What a thief of its key says of gifts binds no later mandate.
type giver struct {
	Nation  int
	Mandate uint32
	Hour    int64
}

// takeGiven saves what a segment says that its owner has given away. That holds for all the hour's
// commands, since one that was granted earlier may come later, and take what an earlier comer left.
func (c *Computer) takeGiven(s *msg.Segment) {
	news := map[giver]bool{}
	for _, record := range s.Given {
		g := giver{int(s.Nation), s.Mandate, record.Hour}
		if !c.live(g.Nation, g.Mandate) || g.Hour < c.now/escrow.HourS || g.Hour > c.horizon()/escrow.HourS ||
			record.Source < 0 || int(record.Source) >= len(c.owners) {
			continue
		}
		if c.given[g] == nil {
			c.given[g] = escrow.Given{}
		}
		if c.given[g].Learn(record) {
			news[g] = true
		}
	}
	for g := range news {
		c.saveJSON(g.key(), savedGiven{g, c.given[g]})
	}
}

// fence expires the waiting commands that have lost their authority. Waiting until their
// windows open would be too late, since their seconds would be closed to the new holder's
// commands meanwhile.
func (c *Computer) fence() {
	for _, o := range c.waiting.Values() {
		if reason := c.checkAuthority(o); reason != msg.Reason_NO_REASON {
			c.expire(o, reason)
		}
	}
}
