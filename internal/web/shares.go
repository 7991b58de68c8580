package web

import (
	"fmt"
	"slices"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/amend"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// signingHours is how long partners have to sign a gift that names no hour, before orders can reach it.
const signingHours = 24

// shareOf is the part of a satellite's hour that the charter deals a nation, from 0 to 1.
func shareOf(c *charter.Charter, satellite, nation int, hour int64) float64 {
	const whole = 1 << 50
	return float64(c.PartOf(satellite, nation, hour, whole)) / whole
}

// draftGift fills in a text. It lapses when its first hour begins, since nobody would pledge it later.
func draftGift(l *ledger.Ledger, given *client.ShareGift, text *msg.Amendment) error {
	c := l.Charter()
	gift := &msg.GiveShare{
		Giver: int32(l.Nation()), Receiver: int32(given.To), Percent: given.Percent, After: uint32(c.GiftsOf(l.Nation())),
		FromHour: (l.Now()+c.HorizonS)/escrow.HourS + 1 + signingHours,
	}
	if given.Giver != nil && *given.Giver != l.Nation() {
		return invalid.about("giver", "a nation can give only its own share")
	}
	if wrong := checkIndex("to", given.To, len(c.Nations)); wrong != nil {
		return wrong
	}
	if from := given.From; !from.IsZero() {
		if gift.FromHour = from.Unix() / escrow.HourS; !from.Equal(fromUnix(gift.FromHour * escrow.HourS)) {
			return invalid.about("from", "give a time on the hour")
		}
	}
	for _, satellite := range slices.Compact(slices.Sorted(slices.Values(given.Satellites))) {
		if wrong := checkIndex("satellites", satellite, len(c.Satellites)); wrong != nil {
			return wrong
		}
		gift.Satellites = append(gift.Satellites, int32(satellite))
	}
	text.Subject, text.Lapses = &msg.Amendment_GiveShare{GiveShare: gift}, min(text.Lapses, gift.FromHour*escrow.HourS)
	return l.CheckGift(gift)
}

func viewGift(text *msg.GiveShare) *client.ShareGift {
	g := amend.GiftOf(text)
	return &client.ShareGift{Giver: &g.Giver, To: g.Receiver, Percent: g.Percent, Satellites: g.Satellites, From: fromUnix(g.FromHour * escrow.HourS)}
}

// giftWaitsFor says what holds up an amendment that has its signatures, if it is a gift.
func giftWaitsFor(l *ledger.Ledger, p *amend.Proposal) string {
	gift := p.Amendment.GetGiveShare()
	if gift == nil {
		return ""
	}
	giver := l.Charter().Nations[gift.Giver].Name
	if !l.Council().IsPledged(p.ID) {
		if err := l.CheckGift(gift); err != nil {
			return fmt.Sprintf("%s's ledger to pledge it, but %v", giver, err)
		}
		return giver + "'s ledger to pledge it"
	}
	if err := l.CheckGiver(gift); err != nil {
		return fmt.Sprintf("any other ruling to end %s's pledge, since %v", giver, err)
	}
	if amend.Stale(p.Amendment, l.Now()) {
		return fmt.Sprintf("any other ruling to end %s's pledge, which is too old to carry", giver)
	}
	return ""
}
