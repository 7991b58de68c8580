package amend

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A gift of a share is the one amendment that moves quota, so it needs its giver's consent as well as a quorum's.
// That consent is a pledge, which the giver's ledger makes once a quorum has signed. A pledge is good for the next
// edition only. So whichever ruling comes next ends it, and a gift that fails does not bind its giver for ever.

// GiftOf is the gift that a text describes.
func GiftOf(text *msg.GiveShare) charter.Gift {
	g := charter.Gift{Giver: int(text.GetGiver()), Receiver: int(text.GetReceiver()), Percent: text.GetPercent(), FromHour: text.GetFromHour()}
	for _, satellite := range text.GetSatellites() {
		g.Satellites = append(g.Satellites, int(satellite))
	}
	return g
}

func giveShare(c *charter.Charter, text *msg.GiveShare) error {
	g := GiftOf(text)
	if int64(text.GetAfter()) != int64(c.GiftsOf(g.Giver)) {
		return fmt.Errorf("%w: another gift has changed the giver's share since it was written; propose it again", ErrConflict)
	}
	err := c.AddGift(g)
	if errors.Is(err, charter.ErrNotHeld) {
		return fmt.Errorf("%w: %w", ErrConflict, err)
	}
	return err
}

func describeGift(c *charter.Charter, text *msg.GiveShare) string {
	of := "all satellites"
	if len(text.Satellites) == 1 {
		of = c.Satellites[text.Satellites[0]].Name
	} else if len(text.Satellites) > 1 {
		of = fmt.Sprintf("%d satellites", len(text.Satellites))
	}
	return fmt.Sprintf("give %s %d%% of %s's share of %s, from %s", c.Nations[text.Receiver].Name, text.Percent,
		c.Nations[text.Giver].Name, of, time.Unix(text.FromHour*escrow.HourS, 0).UTC().Format(time.RFC3339))
}

// PledgeOf is the assent that a gift's giver must sign, for it to make the edition after c.
func PledgeOf(c *charter.Charter, gift *msg.Amendment) *msg.Assent {
	id := ID(gift)
	return &msg.Assent{Step: msg.Assent_PLEDGE, Nation: gift.GetGiveShare().GetGiver(), Amendment: id[:], Edition: uint32(c.Edition()) + 1}
}

// openPledge returns the pledge that a ruling must have, or nil if it gives no share.
func openPledge(c *charter.Charter, r *msg.Ruling) (*msg.Signed, error) {
	if r.Amendment.GetGiveShare() == nil {
		return nil, nil
	}
	if !bytes.Equal(r.Pledge.GetBody(), msg.Encode(PledgeOf(c, r.Amendment))) {
		return nil, errors.New("a gift needs its giver's pledge for this edition")
	}
	if _, err := openAssent(c, r.Pledge); err != nil {
		return nil, err
	}
	return r.Pledge.Bare(), nil
}

// Pledged returns the gift that a nation has pledged for the next edition, or nil.
func (c *Council) Pledged(giver int) *msg.Amendment { return c.pledged[giver].GetAmendment() }

// IsPledged reports whether an amendment is a gift that its giver has pledged for the next edition.
func (c *Council) IsPledged(id msg.Digest) bool {
	return slices.ContainsFunc(c.pledged, func(gift *msg.Ruling) bool { return gift != nil && ID(gift.Amendment) == id })
}

// Stale reports whether a pledged gift is too old to be voted on. It gets longer than other texts, because its giver
// is already bound. It doesn't get for ever, or a thief of the giver's key could pledge any gift that a quorum has
// ever signed.
func Stale(gift *msg.Amendment, now int64) bool { return gift.Lapses <= now-LifeS }

// AnyPledged reports whether some nation is bound by a pledge until the next ruling. Even an empty amendment then has
// a use: it releases that nation.
func (c *Council) AnyPledged() bool {
	return slices.ContainsFunc(c.pledged, func(gift *msg.Ruling) bool { return gift != nil })
}

// Unpledged returns the gifts that a nation has signed, and that lack only its pledge. It returns none while the
// nation has another pledge.
func (c *Council) Unpledged(giver int, now int64) (gifts []*msg.Amendment) {
	if c.pledged[giver] != nil {
		return nil
	}
	for _, p := range c.Proposals() {
		if gift := p.Amendment.GetGiveShare(); gift != nil && int(gift.Giver) == giver && p.Signatures[giver] != nil && c.ready(p, now) {
			gifts = append(gifts, p.Amendment)
		}
	}
	return gifts
}

// Pledge takes in the nation's own pledge of a gift that is Unpledged, and reports whether it is good.
func (c *Council) Pledge(id msg.Digest, pledge *msg.Signed) bool {
	p := c.open[id]
	gift := &msg.Ruling{Amendment: p.Amendment, Pledge: pledge}
	for _, nation := range p.Signers() {
		gift.Assents = append(gift.Assents, p.Signatures[nation])
	}
	return len(c.takePledged([]*msg.Ruling{gift}, func(*msg.Assent) bool { return true })) > 0
}

// takePledged keeps each pledged gift together with its signatures, so that it is still known after those have
// lapsed. If a giver pledges two, every nation keeps the one with the lower id.
func (c *Council) takePledged(gifts []*msg.Ruling, wanted func(*msg.Assent) bool) (news []*msg.Ruling) {
	for _, gift := range gifts[:min(len(gifts), len(c.pledged))] {
		if gift.GetAmendment().GetGiveShare() == nil || gift.SizeVT() > MaxRulingBytes {
			continue
		}
		pledge := PledgeOf(c.charter, gift.Amendment)
		if !wellFormed(c.charter, pledge) || !wanted(pledge) {
			continue
		}
		if had := c.Pledged(int(pledge.Nation)); had != nil && ID(had).Compare(msg.Digest(pledge.Amendment)) <= 0 {
			continue
		}
		if bare, _, err := openQuorum(c.charter, gift, msg.Assent_SIGN); err == nil && Check(c.charter, bare.Amendment) == nil {
			c.pledged[pledge.Nation], news = bare, append(news, bare)
		}
	}
	return news
}
