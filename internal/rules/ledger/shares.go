package ledger

import (
	"errors"
	"fmt"

	"accord.example/boreal/internal/rules/amend"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A share is given away by an amendment, and the giver may not hear for days that it has carried. So its ledger first
// pledges the gift. It checks that it has granted and lent nothing of those hours, and then acts as if the gift had
// been made, until it has the next ruling. spec/shares.pml is the model.

// ErrCannotGive means that a share can't be given from the hour that was asked, or not at present.
var ErrCannotGive = errors.New("the share can't be given")

// spendable returns the charter by whose deal the nation grants and lends.
func (l *Ledger) spendable() *charter.Charter {
	pledged := l.council.Pledged(l.self)
	if pledged == nil {
		return l.charter
	}
	return l.charter.Amended(func(next *charter.Charter) {
		_ = next.AddGift(amend.GiftOf(pledged.GetGiveShare())) // the council has checked it
	})
}

// satellitesOf lists the satellites that a gift covers.
func (l *Ledger) satellitesOf(gift *msg.GiveShare) []int {
	satellites := amend.GiftOf(gift).Satellites
	for satellite := 0; len(gift.Satellites) == 0 && satellite < len(l.lanes); satellite++ {
		satellites = append(satellites, satellite)
	}
	return satellites
}

// CheckGiver returns an error if a gift's giver has had its key revoked, so that neither its signature nor its pledge
// can be believed.
func (l *Ledger) CheckGiver(gift *msg.GiveShare) error {
	giver := &l.charter.Nations[gift.Giver]
	for _, satellite := range l.satellitesOf(gift) {
		mandate, live := l.mandates.Current(int(gift.Giver), satellite)
		if key, _ := l.mandates.Key(int(gift.Giver), satellite, mandate); !live || !key.Equal(giver.Key) {
			return fmt.Errorf("%w: %s's charter key has no mandate on %s, so a thief may speak for it", ErrCannotGive,
				giver.Name, l.charter.Satellites[satellite].Name)
		}
	}
	return nil
}

// CheckGift says why the nation would not sign a gift that fits the charter, or pledge one of its own.
func (l *Ledger) CheckGift(gift *msg.GiveShare) error {
	if err := l.CheckGiver(gift); err != nil {
		return err
	}
	firstHour := l.hour() + 1
	if int(gift.Giver) == l.self {
		if l.totals.Halted != "" {
			return l.Ready()
		}
		firstHour = max(firstHour, l.firstUntouchedHour(l.satellitesOf(gift)))
		if grant := l.mandates.LifeGrant(l.self); grant != nil { // its former life may have touched any hour up to there
			firstHour = max(firstHour, grant.LastHour+1)
		}
	}
	if gift.FromHour < firstHour {
		return fmt.Errorf("%w: %s is too near, since the hour has begun or the giver has granted or lent later ones; give from %s or later",
			ErrCannotGive, formatTime(gift.FromHour*escrow.HourS), formatTime(firstHour*escrow.HourS))
	}
	for _, satellite := range l.satellitesOf(gift) {
		if s := &l.charter.Satellites[satellite]; int(gift.Giver) == l.self && !s.Retired && l.Frozen(escrow.Slot{Satellite: satellite, Hour: gift.FromHour}) {
			return fmt.Errorf("%w: %s may still run the nation's former life's orders then; wait until it has reported the new one", ErrCannotGive, s.Name)
		}
	}
	return nil
}

// firstUntouchedHour is the one from which the nation has granted and lent nothing of some satellites.
func (l *Ledger) firstUntouchedHour(satellites []int) (first int64) {
	for _, satellite := range satellites {
		if last, ok := l.lanes[satellite].bookings.Max(); ok {
			first = max(first, (last.End-1)/escrow.HourS+1)
		}
	}
	for given, in := range l.givenIn {
		for i := 0; given.giver == l.self && given.hour >= first && i < len(satellites); i++ {
			if in[satellites[i]] > 0 {
				first = given.hour + 1
			}
		}
	}
	return first
}

func (l *Ledger) nextPledge() *msg.Assent {
	for _, gift := range l.council.Unpledged(l.self, l.Now()) {
		if l.CheckGift(gift.GetGiveShare()) == nil {
			return amend.PledgeOf(l.amended, gift)
		}
	}
	return nil
}

// pledge records the assent that nextPledge returned. Partners see it only once it is committed here.
func (l *Ledger) pledge(id msg.Digest, signed *msg.Signed) error {
	if !l.council.Pledge(id, signed) {
		return invalid("amendment", "the nation's key has just been replaced")
	}
	gift := l.council.Pledged(l.self)
	l.note("", "amendment", "pledged to %s", amend.Describe(l.charter, gift))
	l.councilMoved()
	l.reloadCharter()
	l.takeGift(gift.GetGiveShare().FromHour)
	return nil
}

// takeGift follows a change of the deal from some hour on. An order loses its quota by that only if a
// thief pledged the gift, or if it rests on a loan that the giver should not have made.
func (l *Ledger) takeGift(fromHour int64) {
	l.store.DeleteRange(key(floorPrefix, uint64(fromHour)), key(floorPrefix+1))
	for i := range l.lanes {
		if last, ok := l.lanes[i].bookings.Max(); ok && last.End > fromHour*escrow.HourS {
			l.expireUnauthorized(&l.lanes[i])
		}
		l.markFreed(i)
	}
}

// giftEdition is the last edition that changed the deal for any of a lane's sealed orders, or 0.
func (l *Ledger) giftEdition(ln *lane) uint32 {
	if len(l.amended.Gifts) == 0 {
		return 0
	}
	for b := range ln.before(ln.sealedTo) {
		if !b.unsealed() {
			return l.amended.GiftEdition(ln.satellite, b.End/escrow.HourS)
		}
	}
	return 0
}
