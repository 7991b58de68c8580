package ledger

import (
	"maps"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// An Inspection is the signatures that a proposer checks for one command, so that no replica need check them in Apply, while orders wait.
// It is drawn up from the ledger and its store, and carried out without them.
type Inspection struct {
	book      *escrow.Book  // has only the mandates
	deeds     []*msg.Signed // of a chunk
	unchecked []int32       // the places of the chunk's other deeds
	slots     []suspects
}

// suspects are the hearsay of one slot.
type suspects struct {
	slot    escrow.Slot
	records []uint64
	deeds   []*msg.Signed
}

// Inspect draws up an inspection of some slots' hearsay. The reader is the ledger's store.
func Inspect(l *Ledger, r store.Reader, slots ...escrow.Slot) *Inspection {
	in := new(Inspection)
	for _, slot := range slices.Compact(slices.SortedFunc(slices.Values(slots), escrow.Slot.Compare)) {
		some := suspects{slot: slot}
		for k, d := range savedHearsay(l, r, slot) {
			some.records, some.deeds = append(some.records, keyNumber(k, 2)), append(some.deeds, d.Signed)
		}
		if some.deeds != nil {
			in.slots = append(in.slots, some)
		}
	}
	if in.slots != nil {
		in.book = escrow.NewBook(l.charter, l.mandates.Clone())
	}
	return in
}

// InspectDeeds is Inspect for the slots of some deeds that are about to be fetched.
func InspectDeeds(l *Ledger, r store.Reader, deeds []*msg.Signed) *Inspection {
	var slots []escrow.Slot
	for _, signed := range deeds {
		if d, err := l.book.Parse(signed); err == nil && d.ID.Giver != l.self {
			slots = append(slots, d.Slot())
		}
	}
	return Inspect(l, r, slots...)
}

// InspectChunk draws up an inspection of those of a chunk's deeds that can't be hearsay, and of their slots. It takes the chunk's DeedsIn.
// If one deed of a slot must be checked, so are the rest.
func InspectChunk(l *Ledger, r store.Reader, partner int, deeds []*msg.Signed) *Inspection {
	opened, bySlot, sound := make([]*escrow.Deed, len(deeds)), map[escrow.Slot][]*escrow.Deed{}, true
	for place, signed := range deeds {
		if signed == nil {
			continue
		}
		if d, err := l.book.OpenHearsay(signed); err == nil {
			opened[place], bySlot[d.Slot()] = d, append(bySlot[d.Slot()], d)
		} else {
			sound = false // it is bad, or the chunk brings its mandate
		}
	}
	maps.DeleteFunc(bySlot, func(_ escrow.Slot, some []*escrow.Deed) bool { return !sound || !needNoCheck(l, r, partner, some...) })
	var due []*msg.Signed
	var unchecked []int32
	for place, d := range opened {
		if d != nil && bySlot[d.Slot()] != nil {
			unchecked = append(unchecked, int32(place))
		} else if deeds[place] != nil {
			due = append(due, deeds[place])
		}
	}
	in := InspectDeeds(l, r, due)
	if in.deeds, in.unchecked = due, unchecked; in.book == nil && due != nil {
		in.book = escrow.NewBook(l.charter, l.mandates.Clone())
	}
	return in
}

// DeedsIn returns a chunk's deeds by their places, with nil for its other notices.
func DeedsIn(chunk *msg.Chunk) (deeds []*msg.Signed) {
	for _, entry := range chunk.Entries {
		deeds = append(deeds, deedIn(entry))
	}
	return deeds
}

func deedIn(entry []byte) *msg.Signed {
	if notice := new(msg.Notice); msg.Decode(entry, notice) == nil {
		return notice.GetDeed()
	}
	return nil
}

// Hearsay checks the slots' hearsay.
func (in *Inspection) Hearsay() (all []*Inspected) {
	for _, some := range in.slots {
		found := &Inspected{Satellite: int32(some.slot.Satellite), Hour: some.slot.Hour, Through: slices.Max(some.records)}
		for i, deed := range some.deeds {
			if !signedWell(in.book, deed) {
				found.Forged = append(found.Forged, some.records[i])
			}
		}
		all = append(all, found)
	}
	return all
}

// Complete carries out the inspection of a chunk, and says in its command what was found. The caller must have checked the chunk's head.
func (in *Inspection) Complete(h *Hear) {
	h.Checked = !slices.ContainsFunc(in.deeds, func(deed *msg.Signed) bool { return !signedWell(in.book, deed) })
	h.Unchecked, h.Inspected = in.unchecked, in.Hearsay()
}
