package ledger

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// A voter publishes the branches of its inventory (see package escrow) just before its vote, from the leaves up. A
// ledger keeps a branch only if it has all those below it, and for no longer than those. So if it has the root it has
// the whole inventory, and it need judge deeds again only when a root arrives or expires.

const (
	// branchOverheadBytes is about what a branch takes in memory, besides its contents.
	branchOverheadBytes = 250
	// noticeBytes is how much of an inventory goes into one command and one notice. The largest
	// inventory then takes some thirty commits, which the request to vote has to wait for.
	noticeBytes = 512 << 10
)

// inventoryCommands returns the commands that publish the nation's inventory for a motion. They also publish the
// early deeds that the giver's log has not brought, so that partners can name those too: they would be void if most
// voted without them. Only the soonest are published, since the giver could send any number to delay the vote.
func (l *Ledger) inventoryCommands(motion *msg.Motion, lastInLog uint64, inventory escrow.Inventory) (commands []*Command) {
	var last *msg.Inventory
	size := noticeBytes
	partFor := func(more int) *msg.Inventory {
		if size += more; size > noticeBytes {
			last, size = new(msg.Inventory), more
			commands = append(commands, &Command{Does: &Command_Inventory{Inventory: last}})
		}
		return last
	}
	left := noticeBytes
	for _, slot := range l.book.Slots() {
		for _, d := range l.book.Deeds(slot.Satellite, slot.Hour) {
			if escrow.Ends(motion, d) && d.ID.Number > lastInLog && d.Signed.SizeVT() <= left {
				left -= d.Signed.SizeVT()
				part := partFor(d.Signed.SizeVT())
				part.EarlyDeeds = append(part.EarlyDeeds, d.Signed)
			}
		}
	}
	for _, branch := range inventory.Branches {
		part := partFor(branch.SizeVT())
		part.Branches = append(part.Branches, branch)
	}
	return commands
}

func (l *Ledger) publishInventory(part *msg.Inventory) error {
	for _, deed := range part.GetEarlyDeeds() {
		l.publish(&msg.Notice{About: &msg.Notice_Inventory{Inventory: &msg.Inventory{EarlyDeeds: []*msg.Signed{deed}}}})
	}
	branches := &msg.Inventory{Branches: part.GetBranches()}
	l.publish(&msg.Notice{About: &msg.Notice_Inventory{Inventory: branches}})
	return l.takeInventory(l.self, branches)
}

// passOnInventories publishes those of voters whose key has since been replaced. A log starts afresh under each key,
// so a nation that was behind, or the voter's own new life, would lack them and honour deeds that are void.
func (l *Ledger) passOnInventories() {
	if l.Dormant() {
		return
	}
	own := l.charter.Nations[l.self].Key
	for nation := range l.charter.Nations {
		for _, ruling := range l.mandates.Concerning(nation) {
			keys := l.charter.Electorate(ruling.Motion.Electorate)
			for _, vote := range ruling.Votes() {
				if len(vote.Inventory) == 0 || ruling.LastHour < l.hour() || keys[vote.Voter].Equal(l.charter.Nations[vote.Voter].Key) {
					continue
				}
				id := msg.Digest(vote.Inventory)
				if root := l.branches[id]; root != nil && !bytes.Equal(root.PassedOnUnder, own) {
					root.PassedOnUnder = own
					l.store.Set(branchKey(id), msg.Encode(root))
					l.passOn(id)
				}
			}
		}
	}
}

// passOn publishes a tree from the leaves up, unless it would take over an eighth of the room that partners have for this nation's.
func (l *Ledger) passOn(root msg.Digest) {
	var tree []*msg.Branch
	listed, room := map[msg.Digest]bool{}, l.book.InventoryBudget()/8
	var list func(id msg.Digest)
	list = func(id msg.Digest) {
		if kept := l.branches[id]; kept != nil && !listed[id] && room >= 0 {
			listed[id], room = true, room-kept.bytes()
			for _, below := range escrow.Children(kept.Branch) {
				list(below)
			}
			tree = append(tree, kept.Branch)
		}
	}
	if list(root); room < 0 {
		return
	}
	for len(tree) > 0 {
		part := new(msg.Inventory)
		for size := 0; len(tree) > 0 && size < noticeBytes; tree = tree[1:] {
			part.Branches, size = append(part.Branches, tree[0]), size+tree[0].SizeVT()
		}
		l.publish(&msg.Notice{About: &msg.Notice_Inventory{Inventory: part}})
	}
}

// takeInventory takes in a part that a nation has published.
func (l *Ledger) takeInventory(publisher int, part *msg.Inventory) (err error) {
	// Each deed costs a signature check. One for each entry keeps a chunk of the log cheap to take in.
	if len(part.GetEarlyDeeds()) > 1 {
		return errors.New("several early deeds in one notice")
	}
	for _, signed := range part.GetEarlyDeeds() {
		// The ledger keeps these only so that its own vote can name them. A deed to this nation comes from its giver or not at all.
		if d, err := l.book.Open(signed.Bare()); err == nil && d.Receiver != l.self && l.inReach(d) && !l.book.Struck(d) && l.book.HasRoomFor(d) {
			_ = l.takeEarly(d)
		}
	}
	l.watchRoots(func() {
		for _, published := range part.GetBranches() {
			branch, ok := escrow.OpenBranch(published)
			if !ok {
				err = errors.New("a malformed branch of an inventory")
				return
			}
			l.keepBranch(publisher, branch)
		}
	})
	return err
}

func (l *Ledger) keepBranch(publisher int, branch *msg.Branch) {
	until := l.horizon()/escrow.HourS + clockSlackHours
	for _, below := range escrow.Children(branch) {
		until = min(until, l.branches[below].GetUntilHour())
	}
	id := msg.DigestOf(branch)
	kept := l.branches[id]
	switch {
	case until < l.Settled()/escrow.HourS || until <= kept.GetUntilHour():
		return
	case kept != nil:
		kept.UntilHour = until
	case l.branchBytes[publisher] >= l.book.InventoryBudget():
		return
	default:
		kept = &KeptBranch{Branch: branch, Publisher: int32(publisher), UntilHour: until}
		l.rememberBranch(id, kept)
	}
	l.store.Set(branchKey(id), msg.Encode(kept))
}

func (l *Ledger) rememberBranch(id msg.Digest, kept *KeptBranch) {
	l.branches[id] = kept
	l.branchBytes[kept.Publisher] += kept.bytes()
}

func (k *KeptBranch) bytes() int {
	return 8*len(k.Branch.GetKeys()) + len(k.Branch.GetDigests()) + branchOverheadBytes
}

func branchKey(id msg.Digest) []byte { return append(key(branchPrefix), id[:]...) }

func (l *Ledger) branch(id msg.Digest) *msg.Branch { return l.branches[id].GetBranch() }

// Branch returns a branch of some voter's inventory, or nil.
func (a Archive) Branch(id msg.Digest) *msg.Branch {
	if value, ok := a.Reader.Get(branchKey(id)); ok {
		return decode(value, new(KeptBranch)).Branch
	}
	return nil
}

func (l *Ledger) loadBranches(r store.Reader) {
	l.branches, l.branchBytes = map[msg.Digest]*KeptBranch{}, make([]int, len(l.charter.Nations))
	for k, value := range scan(r, branchPrefix) {
		l.rememberBranch(msg.Digest(k[1:]), decode(value, new(KeptBranch)))
	}
}

// forgetBranches drops those that can only be about hours that are over.
func (l *Ledger) forgetBranches() {
	l.watchRoots(func() {
		maps.DeleteFunc(l.branches, func(id msg.Digest, kept *KeptBranch) bool {
			if kept.UntilHour >= l.Settled()/escrow.HourS {
				return false
			}
			l.branchBytes[kept.Publisher] -= kept.bytes()
			l.store.Delete(branchKey(id))
			return true
		})
	})
}

// watchRoots changes the branches, and then enforces each ruling that has gained or lost an inventory.
func (l *Ledger) watchRoots(change func()) {
	var rulings []*escrow.Ruling
	var before []int
	for nation := range l.charter.Nations {
		for _, ruling := range l.mandates.Concerning(nation) {
			rulings, before = append(rulings, ruling), append(before, l.roots(ruling))
		}
	}
	change()
	for i, ruling := range rulings {
		if l.roots(ruling) != before[i] {
			l.enforce(ruling)
		}
	}
}

// roots counts the inventories that the ledger has of a ruling's votes.
func (l *Ledger) roots(ruling *escrow.Ruling) (count int) {
	for _, vote := range ruling.Votes() {
		if len(vote.Inventory) > 0 && l.branch(msg.Digest(vote.Inventory)) != nil {
			count++
		}
	}
	return count
}

// addBranches puts into a draft the branches that its satellite lacks, or the most urgent of them. They get a quarter
// of the room that is left, so that a reply in the same contact has room for more.
func (l *Ledger) addBranches(d *Draft, ln *lane, has onBoard, roomBytes int) {
	lacks := func(r *escrow.Ruling, id msg.Digest) bool {
		return !among(has.rulings, r.ID[:]) || among(has.lacking, id[:])
	}
	const framingBytes = 4
	left := (roomBytes - d.bytes()) / 4
	for _, step := range l.mandates.Walk(ln.satellite, l.hour(), l.branch, lacks) {
		if size := step.Branch.SizeVT() + framingBytes; step.Branch != nil && size <= left && len(d.Segment.Branches) < msg.MaxSegmentBranches {
			d.Segment.Branches, left = append(d.Segment.Branches, step.Branch), left-size
		}
	}
}

// onBoard is what a satellite has reported of its rulings.
type onBoard struct {
	rulings [][]byte // their ids
	lacking [][]byte // the branches that it needs next for them
	edition uint32   // of its charter
}

func (ln *lane) onBoard() onBoard {
	return onBoard{ln.CertificatesHeld, ln.BranchesLacking, ln.EditionHeld}
}

// intersect returns what two boots both have.
func (a onBoard) intersect(b onBoard) onBoard {
	return onBoard{
		slices.DeleteFunc(slices.Clone(a.rulings), func(id []byte) bool { return !among(b.rulings, id) }),
		slices.Concat(a.lacking, b.lacking),
		min(a.edition, b.edition),
	}
}
