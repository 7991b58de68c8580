package antenna

import "accord.example/boreal/internal/world/charter"

// leadHours is how many hours before a piece's hour its contact may be. They are longer than an orbit, so a polar station has a pass in them.
const leadHours = 2

// urgency is above 0 if an hour leads up to one of the nation's pieces of a satellite, and no contact has been
// planned for that piece yet. The sooner the piece, the higher it is. A small nation may have too few antennas to see
// the whole fleet in a day. Cut off, it could then not command most of its pieces.
//
// It is 0 for a nation that has something of every imager's hour, whose relays would otherwise go before its imagers.
func (p *Planner) urgency(satellite int, hour, lastSeen int64) int64 {
	if !p.charter.InPieces(charter.Imaging, p.nation) {
		return 0
	}
	for later := hour + 1; later <= hour+leadHours; later++ {
		if lastSeen < (later-leadHours)*3600 {
			for range p.charter.Dealt(satellite, p.nation, later*3600, (later+1)*3600) {
				return hour + leadHours + 1 - later
			}
		}
	}
	return 0
}
