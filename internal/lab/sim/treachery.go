package sim

import (
	"crypto/ed25519"
	"math"
	"slices"
	"time"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/witness"
	"accord.example/boreal/internal/world/msg"
)

// A treacherous run is aimed at loans. It has seven nations. One lender tries to give each loan that it has promised to
// another nation as well, and one witness helps it. It also publishes some of those rivals with false countersignatures.
// A third nation loses its disks at the worst moment, and begins a new life.
// Such an Accord never comes to rest, so only the checks that are made as it runs apply.
type treachery struct {
	lender, witness *nation
	outdone         map[string]bool // the bodies of promised deeds whose rivals count
	withheld        map[string]bool // for the body of each deed that the lender has promised: it never pleads for that
	forged          []*msg.Signed   // the rivals that the lender has published without a quorum
	lossFrom        time.Duration
}

// firstTreacherousSeed and all above it give such runs.
const firstTreacherousSeed = 1_000_000_000_000

func (w *world) treacherous() bool { return w.Seed >= firstTreacherousSeed }

func (w *world) runTreacherously() {
	w.closing /= 3 // so that orders meet
	w.planDesks()
	lender, witness := w.twoNations()
	w.treachery = treachery{
		lender: w.nations[lender], witness: w.nations[witness], outdone: map[string]bool{}, withheld: map[string]bool{},
		lossFrom: w.between(opening, w.closing),
	}
	for _, n := range w.nations {
		w.every(time.Second/2, n.whileUp(n.checkForgeries))
	}
	w.plan(w.cutOff, opening)
	w.plan(w.cutOneWay, opening)
	w.plan(w.roughen, opening)
	w.plan(w.crashNation, opening)
	if w.chance(0.3) {
		w.after(w.between(opening, w.closing/2), func() { w.changeKey(pick(w, w.habit.greedy, pick(w, w.nations...)), 1) })
	}
	w.runUntil(w.closing + settling)
	for _, n := range w.nations {
		if n.compareWithTwin(); n.twin.Life().Mandate != 0 {
			w.Tally["new lives"]++
		}
	}
}

// betray follows each answer to an ask.
func (n *nation) betray(answer *msg.Answer) {
	t := &n.treachery
	for _, signed := range answer.Promised {
		if _, seen := t.withheld[string(signed.Body)]; n == t.lender && !seen {
			t.withheld[string(signed.Body)] = n.chance(0.4)
			n.pushRival(signed.Body)
		} else if n != t.lender && n.mayLoseDisks() && n.chance(0.3) {
			t.withheld[string(signed.Body)] = true
			n.loseDisks()
		}
	}
}

func (t *treachery) withholds(plea *msg.Plea) bool {
	return slices.ContainsFunc(plea.Deeds, func(body []byte) bool { return t.withheld[string(body)] })
}

// pushRival pleads, again and again, for a deed that differs from a promised one only in its receiver.
func (n *nation) pushRival(body []byte) {
	rival := new(msg.Deed)
	must(rival.UnmarshalVT(body))
	for promisedTo := rival.Receiver; rival.Receiver == promisedTo || int(rival.Receiver) == n.index; {
		rival.Receiver = int32(n.random.IntN(len(n.nations)))
	}
	panel, accomplice := n.ledger.Mandates().Panel(n.index), n.treachery.witness
	key, accomplices := n.anyKey(n.ledger.Mandates().Keys(n.index, int(rival.Satellite), rival.Id.Mandate)), accomplice.anyKey(panel.Keys(accomplice.index))
	plea := n.accord.Sign(key, &msg.Plea{Giver: rival.Id.Giver, Mandate: rival.Id.Mandate, Deeds: [][]byte{msg.Encode(rival)}})
	if rival.Id.Number%2 == 0 {
		stray := &msg.Deed{Id: rival.Id, Receiver: rival.Receiver, Satellite: rival.Satellite, Hour: n.hour() + n.charter.HorizonS/escrow.HourS - 1, EnergyJ: 1}
		n.publishForgery(n.accord.Sign(key, stray)) // where no true deed is likely to show it up
		n.publishForgery(n.accord.Sign(key, rival))
	}
	signatures := map[int][]byte{accomplice.index: panel.Countersign(accomplices, msg.Encode(rival))}
	counts := func() {
		signed := n.accord.Sign(key, rival)
		signed.Countersignatures, _ = panel.Pack(signatures)
		n.Tally["rivals of promised deeds countersigned"]++
		n.treachery.outdone[string(body)] = true
		for _, other := range n.nations {
			other.checkCredits(escrow.Slot{Satellite: int(rival.Satellite), Hour: rival.Hour})
		}
		n.checkOneChain(signed, rival.Id.Mandate)
		if receiver := n.nations[rival.Receiver]; n.chance(0.5) && !receiver.down {
			receiver.propose(&ledger.Command{Does: &ledger.Command_Fetched{Fetched: &ledger.Fetched{Deeds: []*msg.Signed{signed}}}}, nil)
		}
	}
	for wait := time.Duration(0); wait < hour; wait = 2*wait + 100*time.Millisecond {
		for _, i := range n.charter.Witnesses(n.index) {
			partner := n.nations[i]
			n.after(wait, partner.whileUp(func() {
				command, _, err := witness.OpenPlea(partner.ledger.Charter(), partner.ledger.Mandates(), plea)
				if err != nil || signatures[i] != nil {
					return
				}
				partner.propose(&ledger.Command{Does: &ledger.Command_Witness{Witness: command}}, func(r ledger.Result) {
					if r.Witnessed[0] && signatures[i] == nil {
						if signatures[i] = panel.Countersign(partner.anyKey(panel.Keys(i)), msg.Encode(rival)); len(signatures) == n.charter.Quorum() {
							counts()
						}
					}
				})
			}))
		}
	}
}

// strikeBorrower follows a grant on a fresh loan.
func (n *nation) strikeBorrower() {
	switch {
	case !n.treacherous():
	case n.mayLoseDisks() && n.chance(0.3):
		n.loseDisks()
	case n.chance(0.1):
		n.after(n.between(0, roundTrip), n.alive(n.changeLeader))
	case n.chance(0.03) && n.now < n.closing:
		rest := slices.DeleteFunc(n.random.Perm(len(n.nations)), func(i int) bool { return i == n.index })
		n.sever([]int{n.index}, rest, n.between(time.Second, hour/3))
	}
}

func (n *nation) mayLoseDisks() bool {
	t := &n.treachery
	return n.treacherous() && n.now >= t.lossFrom && n != t.lender && n != t.witness
}

// loseDisks leaves a nation only its copy, and has its partners vote it a new life.
func (n *nation) loseDisks() {
	n.treachery.lossFrom = math.MaxInt64
	n.after(0, n.alive(func() {
		n.crash()
		recoverBy := func(r *ledger.Recover) *ledger.Command {
			return &ledger.Command{Does: &ledger.Command_Recover{Recover: r}}
		}
		piece, _ := n.archive().Piece(n.index, 0, math.MaxUint64, math.MaxInt)
		number, key, backup := n.random.Uint64()|1, n.newKey(), store.NewMemory()
		n.load(backup).Apply(backup, &ledger.Batch{Now: n.record.Run.Began})
		must(ledger.MarkRestored(backup))
		n.load(backup).Apply(backup, &ledger.Batch{Now: n.clock(), Commands: []*ledger.Command{
			recoverBy(&ledger.Recover{Step: &ledger.Recover_Records{Records: piece}}),
			recoverBy(&ledger.Recover{Step: new(ledger.Recover_ReadFrom)}),
			recoverBy(&ledger.Recover{Step: &ledger.Recover_Ask{Ask: number}}),
			recoverBy(&ledger.Recover{Step: &ledger.Recover_Sealed{Sealed: number}}),
		}})
		n.restored, n.keys[string(public(key))] = n, key
		n.disk, n.twinDisk, n.mirrorDisk = backup, backup.Clone(), store.NewMemory()
		n.twin = n.load(n.twinDisk)
		n.start()
		n.Tally["nations that lost their disks"]++
		life := &msg.Motion{Kind: msg.Motion_GRANT, Nation: int32(n.index), Mandate: escrow.FirstMandate + 1, Key: public(key), Life: number}
		n.collectVotes(n.treachery.witness.twin.Governance().Propose(life, false, false), len(n.nations)-1)
	}))
}

// checkGrantedOnce wants no other nation's order to have a new grant's seconds.
func (n *nation) checkGrantedOnce(o *ledger.Order) {
	for _, other := range n.nations {
		if other != n && n.whole(n.index, other.index) && len(other.twin.Claimed(int(o.Satellite), o.Start/escrow.HourS).Time.Within(o.Window())) > 0 {
			n.fail("no_overlap", "at %v nation %d has granted order %d on seconds that nation %d has granted too", n.now, n.index, o.Serial, other.index)
		}
	}
}

// anyKey returns the private half of one of some keys, or nil if the nation has none.
func (n *nation) anyKey(keys []ed25519.PublicKey) ed25519.PrivateKey {
	for _, key := range keys {
		if private := n.keys[string(key)]; private != nil {
			return private
		}
	}
	return nil
}
