package ledger

import (
	"slices"

	"accord.example/boreal/internal/world/msg"
)

// fewNotices is more than a partner publishes in a tenth of a second, unless it is catching up.
const fewNotices = 32

// OthersTransfers reports whether a chunk of a partner's log tells a nation only of a few deeds to other nations, and of
// deeds' arrivals. If so, it returns those deeds' satellites. Such news can wait until an order needs it.
func OthersTransfers(self int, chunk *msg.Chunk) (satellites []int32, only bool) {
	if len(chunk.Entries) == 0 || len(chunk.Entries) > fewNotices {
		return nil, false
	}
	for _, entry := range chunk.Entries {
		notice, deed := new(msg.Notice), new(msg.Deed)
		switch {
		case msg.Decode(entry, notice) != nil:
			return nil, false
		case notice.GetHeard() != nil:
		case notice.GetDeed() == nil || msg.Decode(notice.GetDeed().Body, deed) != nil || int(deed.Receiver) == self:
			return nil, false
		default:
			satellites = append(satellites, deed.Satellite)
		}
	}
	return satellites, true
}

// MayUse reports whether an order that waits could be placed on any of some satellites.
func (list *Waitlist) MayUse(satellites []int32) bool {
	if len(satellites) == 0 {
		return false
	}
	for w := range list.From(0) {
		if w.Request.Target != nil || slices.Contains(satellites, w.Request.Satellite) {
			return true
		}
	}
	return false
}
