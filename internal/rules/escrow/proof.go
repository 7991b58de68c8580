package escrow

import (
	"cmp"
	"maps"
	"slices"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Aboard says which of a slot's deeds a satellite has, by naming the newest deed of each giver. It is
// sorted by giver. A giver's countersigned deeds in a slot are one chain, so the satellite has the earlier ones too.
type Aboard []DeedID

// DeedsHeld returns what a satellite reports of its own book: an Aboard for each hour from the
// given one on.
func (b *Book) DeedsHeld(satellite int, fromHour int64) (hours []*msg.DeedsHeld) {
	for _, slot := range b.Slots() {
		if slot.Satellite != satellite || slot.Hour < fromHour {
			continue
		}
		if aboard := b.Newest(slot); aboard != nil {
			hours = append(hours, aboard.Record(slot.Hour))
		}
	}
	return hours
}

// Newest names the newest applied deed of each giver in a slot.
func (b *Book) Newest(slot Slot) (newest Aboard) {
	if p := b.pages[slot]; p != nil {
		for _, account := range p.accounts {
			if account.last != (DeedID{}) {
				newest = append(newest, account.last)
			}
		}
	}
	return newest
}

// LastByMandate returns a giver's applied deed with the highest number under each of its mandates, by rising mandate.
// Only the giver's last in each slot is considered.
func (b *Book) LastByMandate(giver int) []*Deed {
	last := map[uint32]*Deed{}
	for slot, p := range b.pages {
		id := p.accounts.of(giver).last
		if known := last[id.Mandate]; id.Number > 0 && (known == nil || cmp.Or(cmp.Compare(id.Number, known.ID.Number), slot.Compare(known.Slot())) > 0) {
			last[id.Mandate] = p.byID[id]
		}
	}
	return slices.SortedFunc(maps.Values(last), func(a, b *Deed) int { return cmp.Compare(a.ID.Mandate, b.ID.Mandate) })
}

// Record is the form in which an hour's Aboard is sent and saved.
func (a Aboard) Record(hour int64) *msg.DeedsHeld {
	held := &msg.DeedsHeld{Hour: hour}
	for _, id := range a {
		held.Newest = append(held.Newest, id.record())
	}
	return held
}

// Learn adds what a satellite has reported, and says whether any of it was new. All reports
// must be from the same boot, but they may come in any order.
func (a *Aboard) Learn(held *msg.DeedsHeld) (news bool) {
	for _, record := range held.GetNewest() {
		news = a.Add(deedID(record)) || news
	}
	return news
}

// Add notes one deed, and so its giver's earlier ones. It reports whether that was news.
func (a *Aboard) Add(id DeedID) bool {
	switch i, known := a.find(id.Giver); {
	case !known:
		*a = slices.Insert(*a, i, id)
	case id.Number > (*a)[i].Number:
		(*a)[i] = id
	default:
		return false
	}
	return true
}

func (a Aboard) find(giver int) (i int, known bool) {
	return slices.BinarySearchFunc(a, giver, func(id DeedID, giver int) int { return cmp.Compare(id.Giver, giver) })
}

func (a Aboard) has(id DeedID) bool {
	i, known := a.find(id.Giver)
	return known && id.Number <= a[i].Number
}

// Proof returns the deeds that a satellite must still be sent before it can see that a nation
// holds some seconds and a backing. Each comes after those that it rests on. Quota from the
// charter needs no proof.
func (b *Book) Proof(nation int, slot Slot, time Runs, backing Backing, aboard Aboard) []*Deed {
	p := b.pages[slot]
	if p == nil {
		return nil
	}
	needed := map[DeedID]bool{}
	funds := funding{page: p, nation: nation, worth: func(d *Deed) charter.Budget { return d.Budget }}
	funds.pickSeconds(time)
	funds.pickBudget(p.applied[:min(backing.Deeds, len(p.applied))], backing.Credit)
	for _, credit := range funds.credits {
		needed[credit.ID] = true
	}
	return p.closure(needed, aboard)
}

// SeparateProofs is like Proof, for several backings that each pick their credits alone. It may be the larger of the two. But
// it never grows if some of the seconds or backings are left out, as Proof can.
func (b *Book) SeparateProofs(nation int, slot Slot, time Runs, backings []Backing, aboard Aboard) []*Deed {
	p := b.pages[slot]
	if p == nil {
		return nil
	}
	needed, funds := map[DeedID]bool{}, funding{page: p, nation: nation, worth: func(d *Deed) charter.Budget { return d.Budget }}
	funds.pickSeconds(time)
	for _, credit := range funds.credits {
		needed[credit.ID] = true
	}
	for _, amount := range amounts {
		ranked := funds.largestFirst(p.applied, amount)
		for _, backing := range backings {
			for i, lacking := 0, amount(backing.Credit); i < len(ranked) && lacking > 0; i++ {
				if credit := p.applied[ranked[i]]; ranked[i] < backing.Deeds {
					needed[credit.ID], lacking = true, lacking-amount(credit.Budget)
				}
			}
		}
	}
	return p.closure(needed, aboard)
}

// Grounds returns some of a slot's deeds and all that they rest on, except those that are pending, and those that someone has.
// Each comes after those that it rests on.
func (b *Book) Grounds(slot Slot, has Aboard, of func(*Deed) bool) []*Deed {
	p := b.pages[slot]
	if p == nil {
		return nil
	}
	needed := map[DeedID]bool{}
	for _, d := range p.applied {
		if of(d) {
			needed[d.ID] = true
		}
	}
	return slices.DeleteFunc(p.closure(needed, has), (*Deed).Pending)
}

func (p *page) closure(needed map[DeedID]bool, aboard Aboard) (proof []*Deed) {
	if len(needed) == 0 {
		return nil
	}
	for _, d := range slices.Backward(p.applied) {
		if needed[d.ID] && !aboard.has(d.ID) {
			proof, needed[d.After] = append(proof, d), true
			for _, id := range d.FundedBy {
				needed[id] = true
			}
		}
	}
	slices.Reverse(proof)
	return proof
}

// MostProofBytes is a quick upper bound on the UplinkBytes of any proof in a slot, and what is Given with it.
func (b *Book) MostProofBytes(slot Slot) int {
	if p := b.pages[slot]; p != nil {
		return p.bytes + len(p.applied)*MaxRollBytes + min(len(p.draws), len(b.charter.Nations))*givenBytes
	}
	return 0
}

// UplinkBytes is the most that some deeds take of a segment.
func UplinkBytes(deeds []*Deed) (bytes int) {
	for _, d := range deeds {
		if bytes += d.uplinkBytes; d.hasRoll() {
			bytes += MaxRollBytes
		}
	}
	return bytes
}
