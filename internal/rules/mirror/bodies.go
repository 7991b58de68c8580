package mirror

import (
	"encoding/binary"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// A leader reads a slot's deeds to choose a lender, while orders wait, and the store would need a seek for each
// giver. So the bodies of new deeds are also cached in memory, until their hour is over.

// bodyBytes bounds one giver's bodies. It is about 150,000 ordinary deeds; any more are read from the store.
const bodyBytes = 8 << 20

// bodies caches one giver's latest deeds in a slot, without their signatures.
type bodies struct {
	after  uint64 // it has all that come after this number
	packed []byte // for each, its number, its length and itself. Readers keep parts, so it is only appended to
}

func (b bodies) with(d Deed) bodies {
	b.packed = binary.AppendUvarint(binary.AppendUvarint(b.packed, d.Number), uint64(len(d.Signed.Body)))
	b.packed = append(b.packed, d.Signed.Body...)
	return b
}

// roomForBodies is how much of bodyBytes is left. The caller holds ns.mu.
func (ns *nationState) roomForBodies() int {
	room := bodyBytes
	for _, h := range ns.hours {
		room -= h.bodyBytes
	}
	return room
}

// DeedsIn is DeedsOf for every giver, each after its own number, but the deeds may lack their signatures.
func (m *Mirror) DeedsIn(slot escrow.Slot, after []uint64) (deeds []Deed) {
	for giver := range min(m.nations(), len(after)) {
		switch g := m.givenIn(m.byNation[giver], slot); {
		case g.last <= after[giver]:
		case g.after > after[giver]:
			deeds = append(deeds, m.DeedsOf(giver, slot, after[giver])...)
		default:
			for rest := g.packed; len(rest) > 0; {
				number, first := binary.Uvarint(rest)
				length, second := binary.Uvarint(rest[first:])
				body := rest[first+second:][:length:length]
				if rest = rest[first+second+len(body):]; number > after[giver] {
					deeds = append(deeds, Deed{giver, number, slot, &msg.Signed{Body: body}})
				}
			}
		}
	}
	return deeds
}
