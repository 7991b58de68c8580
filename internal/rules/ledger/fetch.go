package ledger

// A countersigned deed is good from anyone. So a giver that withholds its log stops no deed that rests on one of its own:
// whoever has that deed waiting fetches the rest from the waiting deed's giver, which has them if it is honest.

import (
	"math"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// These bound what is fetched at one time.
const (
	MaxFetchedDeeds = 256
	MaxFetchedBytes = 512 << 10
)

// A Lack is a slot in which a deed of some giver waits for one that has not come.
type Lack struct {
	escrow.Slot
	Giver int
}

// Lacking returns each Lack once, by hour, satellite and giver. It leaves out a giver whose deeds
// have used up their room, which could otherwise bring more of them this way.
func (l *Ledger) Lacking() (lacks []Lack) {
	for _, slot := range l.book.Incomplete() {
		var givers []int
		for _, d := range l.book.Deeds(slot.Satellite, slot.Hour) {
			if d.Standing == escrow.Waiting {
				givers = append(givers, d.ID.Giver)
			}
		}
		slices.Sort(givers)
		for _, giver := range slices.Compact(givers) {
			if l.weight(giver) < l.rooms(giver)*deedsRoomBytes {
				lacks = append(lacks, Lack{slot, giver})
			}
		}
	}
	return lacks
}

// Holds says which of a slot's deeds a partner's DeedsFor need not send. The nation wants none in its own name.
func (l *Ledger) Holds(slot escrow.Slot) *msg.DeedsHeld {
	held := l.book.Newest(slot)
	held.Learn(escrow.Aboard{{Giver: l.self, Number: math.MaxUint64}}.Record(slot.Hour))
	return held.Record(slot.Hour)
}

// DeedsFor returns the first that a partner lacks of the nation's published deeds in a slot, and of all that those rest on.
// Each comes after those that it rests on. The arguments may be hostile.
func (l *Ledger) DeedsFor(satellite int, held *msg.DeedsHeld) (deeds []*msg.Signed) {
	if len(held.GetNewest()) > len(l.charter.Nations) {
		return nil
	}
	var has escrow.Aboard
	has.Learn(held)
	bytes := 0
	for _, d := range l.book.Grounds(l.self, escrow.Slot{Satellite: satellite, Hour: held.GetHour()}, has) {
		if bytes += d.Signed.WireBytes(); len(deeds) == MaxFetchedDeeds || bytes > MaxFetchedBytes {
			break
		}
		deeds = append(deeds, d.Signed)
	}
	return deeds
}

// takeFetched takes in deeds from whoever had them, and returns how many that let the book apply. Their
// givers didn't send them, so a bad one is no incident.
//
// They may overfill their giver's room, or a liar that has filled it could stop an honest partner's deeds. But one liar can
// fill no more than its room at each nation. Only an accomplice brings more than that.
func (l *Ledger) takeFetched(f *Fetched) (applied int, err error) {
	if !l.timed {
		return 0, errUntimed
	}
	for _, signed := range f.Deeds {
		d, err := l.openDeed(signed, f.Checked)
		if err != nil || d.ID.Giver == l.self || d.Hour < l.hour()-1 || l.weight(d.ID.Giver) >= int64(len(l.charter.Nations))*l.rooms(d.ID.Giver)*deedsRoomBytes {
			continue
		}
		if !l.restsOnUnpublished(d) {
			woken, _ := l.keepDeed(d)
			applied += len(woken)
		}
	}
	l.tellArrivals()
	return applied, nil
}
