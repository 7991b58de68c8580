// Frozen at version 40, as commit d0f5ced has it. Do not edit: see package compat.

package ledger

// A countersigned deed is good from anyone. So a giver that withholds its log stops no deed that rests on one of its own:
// whoever has that deed waiting fetches the rest from the waiting deed's giver, which has them if it is honest.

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
