package ledger

import (
	"maps"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
)

// wholeShares remembers how many typical orders fit into one nation's whole share of each slot. Only the charter decides that.
type wholeShares struct {
	charter *charter.Charter
	byHour  map[int64][][]int16 // by satellite and then length; nil until needed
}

func (w *wholeShares) of(c *charter.Charter, hour, presentHour int64) [][]int16 {
	if w.charter != c {
		*w = wholeShares{c, map[int64][][]int16{}}
	}
	if w.byHour[hour] == nil {
		maps.DeleteFunc(w.byHour, func(hour int64, _ [][]int16) bool { return hour < presentHour })
		w.byHour[hour] = make([][]int16, len(c.Satellites))
	}
	return w.byHour[hour]
}

// countFloor counts a nation's hour across one kind of satellite. It goes through the seconds only of
// the slots that have deeds, or of which the nation could use just a part if it were cut off.
func (l *Ledger) countFloor(nation int, shares *wholeShares, kind charter.Kind, hour int64) *FloorCount {
	lengths, bounds := typical[kind].longestS-typical[kind].shortestS+1, escrow.Hour(hour)
	count := &FloorCount{CountedAt: l.Now(), Kept: make([]int64, lengths), Dealt: make([]int64, lengths)}
	whole := shares.of(l.charter, hour, l.hour())
	for satellite := range l.charter.Satellites {
		model, slot := &l.charter.Satellites[satellite], escrow.Slot{Satellite: satellite, Hour: hour}
		if model.Kind != kind || !l.hasShare(nation, slot) {
			continue
		}
		if whole[satellite] == nil {
			whole[satellite] = make([]int16, lengths)
			addFitting(whole[satellite], 1, model, l.shareFrom(nation, slot, 0))
		}
		from := l.aloneFrom(nation, &l.lanes[satellite])
		untouched := from <= bounds.Start && len(l.book.Deeds(satellite, hour)) == 0
		for i, fitting := range whole[satellite] {
			if count.Dealt[i] += int64(fitting); untouched {
				count.Kept[i] += int64(fitting)
			}
		}
		if !untouched && from < bounds.End {
			addFitting(count.Kept, 1, model, l.kept(nation, slot, l.shareFrom(nation, slot, from), nation, escrow.Bundle{}))
		}
	}
	return count
}

// A FloorGuesser counts partners' floors from their deeds and contacts. Its zero value is ready for use, by one goroutine.
type FloorGuesser struct{ shares []wholeShares }

// Room guesses by how many typical orders of each length a partner is above a floor. It returns nil unless that is little.
// The guess is good for as long as the partner's own count, or for longer if there is plenty of room.
func (g *FloorGuesser) Room(l *Ledger, partner int, kind charter.Kind, hour int64) (room []int64, goodForS int64) {
	const plenty, plentyLastsS = 4, 600 // a part of the share; an hour's room shrinks by less in that time
	if g.shares == nil {
		g.shares = make([]wholeShares, len(l.charter.Nations))
	}
	count := l.countFloor(partner, &g.shares[partner], kind, hour)
	room, little := l.floorRoom(count, hour)
	if little {
		return room, recountS
	}
	for i, dealt := range count.Dealt {
		if room[i] < dealt/plenty {
			return nil, recountS
		}
	}
	return nil, plentyLastsS
}
