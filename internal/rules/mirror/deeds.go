package mirror

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A nation's deeds come in the same log as its claims, numbered without gaps. The mirror saves them as they are, and
// makes only the checks that need no signature and no other deed. The log's signed head shows whose they are. Whoever
// relies on a deed must check it in full.

// ErrBadDeed means that a nation's log has a deed that no honest ledger would have written there.
var ErrBadDeed = errors.New("a deed has no place in its giver's log")

// These bound what is kept of one giver's deeds in one slot. They allow for several mandates.
const (
	slotDeeds = 4 * escrow.MaxDeeds
	slotBytes = 4 * escrow.MaxDeedBytes
)

// A Deed is a deed as its giver published it. Its signature has not been checked, nor all of its form.
type Deed struct {
	Giver  int
	Number uint64
	Slot   escrow.Slot
	Signed *msg.Signed
}

// A givenSummary sums up a nation's deeds in a slot.
type givenSummary struct {
	last         uint64
	deeds, bytes int32
	bodies
}

// An incomingDeed is a deed on its way to the store.
type incomingDeed struct {
	Deed
	after        uint64
	toUs, inSlot bool
	receiver     int
	turnover     escrow.Turnover
}

// addDeeds notes the deeds of one log entry, and how far the entry says that its nation has received others' deeds.
func (m *Mirror) addDeeds(ns *nationState, n *update, encoded []byte) error {
	entry := new(msg.Claims)
	if err := msg.Decode(encoded, entry); err != nil {
		return err
	}
	if !n.hasDeeds {
		n.hasDeeds, n.heard = true, append(slices.Clone(n.heard), make([]uint64, max(m.nations()-len(n.heard), 0))...)
	}
	first := m.charter().Nations[ns.nation].FirstNumber()
	last := first + charter.NumbersPerKey - 1
	for _, signed := range entry.Deeds {
		d := new(msg.Deed)
		if signed.SizeVT() > escrow.MaxDeedBytes || msg.Decode(signed.Body, d) != nil || int(d.GetId().GetGiver()) != int(ns.nation) {
			n.refuse(fmt.Errorf("%w: it is malformed, or another nation's", ErrBadDeed))
			continue
		}
		number := d.GetId().GetNumber()
		if number <= n.lastDeed && number < first {
			continue // the log is being read again under a new key
		}
		if number <= n.lastDeed || number > last || !n.maySkip() && number != n.lastDeed+1 && number%charter.NumbersPerKey != 1 {
			n.refuse(fmt.Errorf("%w: number %d is out of sequence", ErrBadDeed, number))
			continue
		}
		if n.maySkip() {
			n.skipped = number - 1
		}
		if n.lastDeed = number; d.Satellite < 0 || int(d.Satellite) >= len(m.charter().Satellites) || d.Hour < 0 || d.Hour > lastSecond/hourS {
			n.refuse(fmt.Errorf("%w: number %d is for no satellite or hour", ErrBadDeed, number))
			continue
		}
		if int(d.Receiver) == m.self {
			n.lastToUs = number
		}
		filed := Deed{int(ns.nation), number, escrow.Slot{Satellite: int(d.Satellite), Hour: d.Hour}, signed.Bare()}
		n.deeds = append(n.deeds, incomingDeed{Deed: filed, after: d.After.GetNumber(), toUs: int(d.Receiver) == m.self, receiver: int(d.Receiver), turnover: escrow.TurnoverOf(d)})
	}
	if n.maySkip() {
		n.lastDeed = max(n.lastDeed, min(entry.LastDeed, last))
		n.skipped = n.lastDeed
	}
	for _, heard := range entry.Heard {
		if giver := int(heard.GetGiver()); 0 <= giver && giver < len(n.heard) {
			n.heard[giver] = max(n.heard[giver], min(heard.GetDeed(), lastSerial))
		}
	}
	return nil
}

// countDeeds adds the new deeds to their hours. Two in one slot that don't follow each other are
// proof of double dealing, whoever they are for. The caller holds ns.mu.
func (m *Mirror) countDeeds(ns *nationState, n *update, changed map[int64]*hour) {
	room := ns.roomForBodies()
	for i := range n.deeds {
		f := &n.deeds[i]
		if f.Slot.Hour < ns.summary.floorHour {
			continue
		}
		h, satellite := m.hour(ns, f.Slot.Hour), int32(f.Slot.Satellite)
		was := h.given[satellite]
		if was.last != 0 && f.after != was.last && charter.GenerationOf(f.Number) == charter.GenerationOf(was.last) {
			n.refuse(fmt.Errorf("%w: number %d: %w", ErrBadDeed, f.Number, escrow.ErrDoubleDealing))
		}
		now := givenSummary{f.Number, was.deeds + 1, was.bytes + int32(f.Signed.SizeVT()), bodies{after: f.Number}}
		if f.inSlot = now.deeds <= slotDeeds && now.bytes <= slotBytes; f.inSlot {
			if size := len(f.Signed.Body); size <= room {
				now.bodies, h.bodyBytes, room = was.with(f.Deed), h.bodyBytes+size, room-size
			}
			h.given[satellite], h.unsaved, changed[f.Slot.Hour] = now, true, h
		} else {
			n.refuse(fmt.Errorf("%w: number %d: %w", ErrBadDeed, f.Number, escrow.ErrTooManyDeeds))
		}
	}
}

func (n nation) saveDeeds(s store.Store, u *update, changed map[int64]*hour) {
	for _, f := range u.deeds {
		hour, satellite, value := uint64(f.Slot.Hour), uint64(f.Slot.Satellite), msg.Encode(f.Signed)
		if f.toUs {
			s.Set(n.key(partToUs, f.Number), append(pack(nil, f.Slot.Hour, int64(satellite)), value...))
		}
		if !f.inSlot {
			continue
		}
		s.Set(n.key(partDeed, hour, satellite, f.Number), value)
		if g := changed[f.Slot.Hour].given[int32(satellite)]; g.last == f.Number {
			s.Set(n.key(partGiven, hour, satellite), pack(nil, int64(g.last), int64(g.deeds), int64(g.bytes)))
		}
	}
}

func (n nation) turnovers() escrow.Turnovers { return n.key(partTurnover) }

func (m *Mirror) saveTurnovers(s store.Store, giver nation, deeds []incomingDeed) {
	sums := map[escrow.TurnoverKey]escrow.Turnover{}
	var order []escrow.TurnoverKey
	for _, f := range deeds {
		if at := (escrow.TurnoverKey{Day: f.Slot.Hour / 24, Receiver: f.receiver}); f.inSlot && 0 <= f.receiver && f.receiver < m.nations() {
			if sums[at].Deeds == 0 {
				order = append(order, at)
			}
			sums[at] = sums[at].Plus(f.turnover)
		}
	}
	for _, at := range order {
		giver.turnovers().Add(m.saved, s, at, sums[at])
	}
}

// Turnovers yields what a giver has given each receiver, for each of the days [from, to).
func (m *Mirror) Turnovers(giver int, from, to int64) iter.Seq2[int, escrow.Turnover] {
	return nation(giver).turnovers().Days(m.saved, from, to)
}

func (n nation) deeds(r store.Reader, from, to []byte) iter.Seq[Deed] {
	return func(yield func(Deed) bool) {
		for key, value := range r.Scan(from, to) {
			slot := escrow.Slot{Satellite: int(lastNumber(key[:len(key)-8])), Hour: int64(lastNumber(key[:len(key)-16]))}
			if !yield(Deed{int(n), lastNumber(key), slot, signedFrom(value)}) {
				return
			}
		}
	}
}

func signedFrom(value []byte) *msg.Signed {
	signed := new(msg.Signed)
	if err := signed.UnmarshalVT(value); err != nil {
		panic(fmt.Errorf("%w: in the mirror: %w", store.ErrDamaged, err))
	}
	return signed
}

// DeedsRevision changes whenever the mirror has gained deeds.
func (m *Mirror) DeedsRevision() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.deedsRevision
}

func (m *Mirror) reviseDeeds() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.deedsRevision++
}

// LastDeed is the number of the last deed that the mirror has from a giver's log.
func (m *Mirror) LastDeed(giver int) uint64 {
	last, _ := m.byNation[giver].lastDeed()
	return last
}

func (ns *nationState) lastDeed() (lastDeed, rewrites uint64) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	return ns.progress.lastDeed, ns.rewrites
}

// SkippedDeeds is how many of a giver's deeds came before the last checkpoint. The mirror may lack those.
func (m *Mirror) SkippedDeeds(giver int) uint64 {
	ns := m.byNation[giver]
	ns.mu.Lock()
	defer ns.mu.Unlock()
	return ns.progress.skipped
}

// Heard is the number up to which a partner says that it has taken in a giver's deeds to it.
func (m *Mirror) Heard(receiver, giver int) uint64 {
	ns := m.byNation[receiver]
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if giver >= len(ns.progress.heard) {
		return 0
	}
	return ns.progress.heard[giver]
}

// DeedsOf returns a giver's deeds in a slot that come after a number, in order. It reads the store
// only if there are any.
func (m *Mirror) DeedsOf(giver int, slot escrow.Slot, after uint64) []Deed {
	ns := m.byNation[giver]
	last := m.givenIn(ns, slot).last
	if last <= after {
		return nil
	}
	at := func(number uint64) []byte {
		return ns.nation.key(partDeed, uint64(slot.Hour), uint64(slot.Satellite), number)
	}
	return slices.Collect(ns.nation.deeds(m.saved, at(after+1), at(last+1)))
}

func (m *Mirror) givenIn(ns *nationState, slot escrow.Slot) givenSummary {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	return m.cached(ns, slot.Hour).given[int32(slot.Satellite)]
}

// Deeds yields some givers' deeds from a slot on, by hour and then satellite.
func (m *Mirror) Deeds(from escrow.Slot, givers ...int) iter.Seq[Deed] {
	var lists []iter.Seq[Deed]
	for _, giver := range givers {
		n := nation(giver)
		lists = append(lists, n.deeds(m.saved, n.key(partDeed, uint64(from.Hour), uint64(from.Satellite)), n.key(partDeed+1)))
	}
	return store.Merge(lists, false, func(d Deed) uint64 {
		return uint64(d.Slot.Hour)<<36 | uint64(d.Slot.Satellite)<<12 | uint64(d.Giver)
	})
}

// ReadDeeds calls read with the number of a giver's last deed. It reports whether the mirror had
// all up to that one for as long as read ran. If it hadn't, read may have missed some.
func (m *Mirror) ReadDeeds(giver int, read func(lastDeed uint64)) (whole bool) {
	last, rewrites := m.byNation[giver].lastDeed()
	read(last)
	_, since := m.byNation[giver].lastDeed()
	return since == rewrites
}

// DeedsToUs yields a giver's deeds to this mirror's nation that come after a number, in order.
func (m *Mirror) DeedsToUs(giver int, after uint64) iter.Seq[Deed] {
	return func(yield func(Deed) bool) {
		ns := m.byNation[giver]
		ns.mu.Lock()
		last := ns.progress.lastToUs
		ns.mu.Unlock()
		if last <= after {
			return
		}
		for key, value := range m.saved.Scan(ns.nation.key(partToUs, after+1), ns.nation.key(partToUs, last+1)) {
			var hour, satellite int64
			signed := signedFrom(unpack(value, &hour, &satellite))
			if !yield(Deed{giver, lastNumber(key), escrow.Slot{Satellite: int(satellite), Hour: hour}, signed}) {
				return
			}
		}
	}
}

// forgetDeeds drops those of earlier hours. The deeds to us go by number, so a few stay up to a horizon longer.
func (m *Mirror) forgetDeeds(ns *nationState, beforeHour int64) {
	n, firstKept := ns.nation, uint64(0)
	for d := range m.DeedsToUs(int(n), 0) {
		if d.Slot.Hour >= beforeHour {
			break
		}
		firstKept = d.Number + 1
	}
	m.save(func(s store.Store) {
		s.DeleteRange(n.key(partToUs), n.key(partToUs, firstKept))
		s.DeleteRange(n.key(partDeed), n.key(partDeed, uint64(beforeHour)))
		n.turnovers().Forget(s, beforeHour/24)
		s.DeleteRange(n.key(partGiven), n.key(partGiven, uint64(beforeHour)))
	})
}

// deedProgress is how far a nation's deeds reach, and how far it has received others'. It changes in memory only once
// the deeds are in the store.
type deedProgress struct {
	lastDeed, lastToUs uint64
	skipped            uint64   // the deeds up to this one were before the checkpoint
	heard              []uint64 // by giver
}

// maySkip reports whether the next deed may have any number. That is so if none has come since the start or the last
// checkpoint.
func (d deedProgress) maySkip() bool { return d.lastDeed == d.skipped }

func (n nation) setDeedProgress(s store.Store, d deedProgress) {
	value := pack(nil, int64(d.lastDeed), int64(d.lastToUs), int64(d.skipped))
	for _, number := range d.heard {
		value = pack(value, int64(number))
	}
	s.Set(n.key(partProgress), value)
}

func (n nation) deedProgress(r store.Reader) deedProgress {
	value, _ := r.Get(n.key(partProgress))
	var numbers []uint64
	for len(numbers) < 3 || len(value) > 0 && len(numbers) < 3+charter.MaxNations {
		var number int64
		value = unpack(value, &number)
		numbers = append(numbers, uint64(number))
	}
	return deedProgress{numbers[0], numbers[1], numbers[2], numbers[3:]}
}
