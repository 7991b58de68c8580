package escrow

import (
	"cmp"
	"crypto/sha256"
	"iter"
	"maps"
	"slices"

	"accord.example/boreal/internal/world/msg"
)

// A vote names the deeds that its voter holds by their digests, in an inventory. Numbers would not do, since a
// revoked key can sign a new deed under any of them. A deed of an ended mandate is void once the inventories of a
// majority are known to omit it.
//
// An inventory is a Merkle tree, and the vote has only its root. The path from the root to a deed goes by the
// satellite's number, four bits at a time, and then by the hour. The leaf lists that slot's deeds. So a satellite
// needs only its own subtree, and can take that an hour at a time. A node of the tree, called a branch, is named by
// its digest. So anyone may deliver it, and one that several voters share is sent and kept once.
//
// A branch that has not arrived counts as omitting nothing. Otherwise anyone could end honest borrowers' orders by
// delivering a certificate without its branches.

// MaxBranchBytes is several times what a leaf takes for MaxDeeds.
const MaxBranchBytes = 64 << 10

// InventoryBudget is the memory allowed for the branches that one voter has published. It is enough for two
// inventories of a giver that has used up its WeightBudget.
func (b *Book) InventoryBudget() int { return b.WeightBudget() / 4 }

// A path has the key to follow at each level of an inventory.
type path [4]int64

const hourLevel = len(path{}) - 1

func (s Slot) path() path {
	satellite := int64(s.Satellite)
	return path{satellite >> 8, satellite >> 4, satellite, s.Hour}
}

// Branches returns the branch that has a digest, or nil if it is not at hand.
type Branches func(msg.Digest) *msg.Branch

// emptyBranch is the root of an inventory without deeds. Everyone has it.
var emptyBranch = msg.DigestOf(new(msg.Branch))

func (find Branches) get(id msg.Digest) *msg.Branch {
	switch {
	case id == emptyBranch:
		return new(msg.Branch)
	case find == nil:
		return nil
	}
	return find(id)
}

// OpenBranch checks the form of another party's branch, and returns it without any padding.
func OpenBranch(b *msg.Branch) (bare *msg.Branch, ok bool) {
	bare = &msg.Branch{Keys: b.GetKeys(), Digests: b.GetDigests()}
	ok = bare.SizeVT() <= MaxBranchBytes && len(bare.Digests)%sha256.Size == 0 &&
		(len(bare.Keys) == 0 || len(bare.Keys)*sha256.Size == len(bare.Digests))
	for i := 1; ok && i < len(bare.Keys); i++ {
		ok = bare.Keys[i-1] < bare.Keys[i]
	}
	return bare, ok
}

// Children yields the keys and digests of the branches below b.
func Children(b *msg.Branch) iter.Seq2[int64, msg.Digest] {
	return func(yield func(int64, msg.Digest) bool) {
		for i := 0; i < len(b.Keys) && yield(b.Keys[i], digestAt(b, i)); i++ {
		}
	}
}

func digestAt(b *msg.Branch, i int) msg.Digest { return msg.Digest(b.Digests[i*sha256.Size:]) }

// An Inventory is a voter's whole tree.
type Inventory struct {
	Root     msg.Digest
	Branches []*msg.Branch // each after those below it
	LastDeed uint64        // the highest number among the book's deeds that no ruling has cancelled
}

// A DeedName is all that an inventory needs of a deed.
type DeedName struct {
	ID     DeedID
	Slot   Slot
	Digest msg.Digest
}

// Name returns the deed's id, slot and digest.
func (d *Deed) Name() DeedName { return DeedName{d.ID, d.Slot(), d.Digest()} }

// Inventory lists the deeds under the mandates that a motion would end: those in the book, and those in more.
func (b *Book) Inventory(motion *msg.Motion, more ...DeedName) (inventory Inventory) {
	type child struct {
		path path
		id   msg.Digest
	}
	keep := func(branch *msg.Branch) msg.Digest {
		inventory.Branches = append(inventory.Branches, branch)
		return msg.DigestOf(branch)
	}
	proposed, bySlot := Ruling{Motion: motion}, map[Slot][]msg.Digest{}
	for _, name := range more {
		if proposed.ends(name.ID, name.Slot.Satellite) {
			bySlot[name.Slot] = append(bySlot[name.Slot], name.Digest)
		}
	}
	for slot, p := range b.pages {
		for _, d := range slices.Concat(p.applied, p.waiting) {
			if !proposed.ends(d.ID, d.Satellite) {
				continue
			}
			if bySlot[slot] = append(bySlot[slot], d.Digest()); d.verdict.standing == Honoured {
				inventory.LastDeed = max(inventory.LastDeed, d.ID.Number)
			}
		}
	}
	var row []child
	for _, slot := range slices.SortedFunc(maps.Keys(bySlot), Slot.Compare) {
		slices.SortFunc(bySlot[slot], msg.Digest.Compare) // so that the order of arrival makes no difference
		leaf := new(msg.Branch)
		for _, digest := range slices.Compact(bySlot[slot]) {
			leaf.Digests = append(leaf.Digests, digest[:]...)
		}
		row = append(row, child{slot.path(), keep(leaf)})
	}
	slices.SortFunc(row, func(a, b child) int { return slices.Compare(a.path[:], b.path[:]) })

	inventory.Root = emptyBranch
	for level := hourLevel; level >= 0; level-- {
		var above []child
		for len(row) > 0 {
			first, branch := row[0].path, new(msg.Branch)
			for ; len(row) > 0 && slices.Equal(row[0].path[:level], first[:level]); row = row[1:] {
				branch.Keys, branch.Digests = append(branch.Keys, row[0].path[level]), append(branch.Digests, row[0].id[:]...)
			}
			inventory.Root = keep(branch)
			above = append(above, child{first, inventory.Root})
		}
		row = above
	}
	return inventory
}

// firstHour is the earliest hour whose deeds a voter still had. Its vote says nothing of earlier hours.
func (m *Mandates) firstHour(vote *msg.Vote) int64 {
	return max(vote.LastHour, 0) - m.charter.HorizonS/HourS - 1
}

// omits reports whether a vote is known not to name a deed.
func (m *Mandates) omits(vote *msg.Vote, slot Slot, deed msg.Digest) bool {
	leaf := m.leaf(vote, slot)
	if leaf == nil {
		return false
	}
	for i := range len(leaf.Digests) / sha256.Size {
		if digestAt(leaf, i) == deed {
			return false
		}
	}
	return true
}

// noDeeds is the leaf of a slot that an inventory leaves out.
var noDeeds = new(msg.Branch)

// leaf returns the deeds that a vote names in a slot, or nil if those are not known.
func (m *Mandates) leaf(vote *msg.Vote, slot Slot) *msg.Branch {
	if slot.Hour > vote.LastHour {
		return noDeeds
	}
	if len(vote.Inventory) == 0 || slot.Hour < m.firstHour(vote) {
		return nil
	}
	branch := m.branches.get(msg.Digest(vote.Inventory))
	for _, key := range slot.path() {
		if branch == nil {
			return nil
		}
		i, found := slices.BinarySearch(branch.Keys, key)
		if !found {
			return noDeeds
		}
		branch = m.branches.get(digestAt(branch, i))
	}
	return branch
}

// A NeededBranch is a branch that a satellite needs.
type NeededBranch struct {
	ID     msg.Digest
	Branch *msg.Branch // nil if it is not at hand
	hour   int64       // of a leaf; otherwise 0
}

// Walk returns the branches that a satellite needs to judge its deeds from some hour on, as far down as find has
// them. The leaves come last, soonest first. If start is given, Walk returns only the branches for which that is
// true, and all below them.
func (m *Mandates) Walk(satellite int, fromHour int64, find Branches, start func(*Ruling, msg.Digest) bool) (steps []NeededBranch) {
	way, listed := Slot{Satellite: satellite}.path(), map[msg.Digest]bool{emptyBranch: true}
	for _, r := range m.Rulings(satellite) {
		for _, vote := range r.votes {
			firstHour, lastHour := max(fromHour, m.firstHour(vote)), min(vote.LastHour, r.LastHour)
			var visit func(id msg.Digest, level int, hour int64, started bool)
			visit = func(id msg.Digest, level int, hour int64, started bool) {
				branch := find.get(id)
				if started = started || start(r, id); started && !listed[id] {
					steps, listed[id] = append(steps, NeededBranch{id, branch, hour}), true
				}
				if branch == nil || level > hourLevel {
					return
				}
				for key, below := range Children(branch) {
					if level < hourLevel && key == way[level] {
						visit(below, level+1, 0, started)
					} else if level == hourLevel && firstHour <= key && key <= lastHour {
						visit(below, level+1, key, started)
					}
				}
			}
			if len(vote.Inventory) > 0 && firstHour <= lastHour {
				visit(msg.Digest(vote.Inventory), 0, 0, start == nil)
			}
		}
	}
	slices.SortStableFunc(steps, func(a, b NeededBranch) int { return cmp.Compare(a.hour, b.hour) })
	return steps
}
