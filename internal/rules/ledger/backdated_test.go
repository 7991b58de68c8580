package ledger_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// reinstated has nation 0 lose its mandate, gain the next and put an order on board.
// The thief of its old key then signs that order's second away, under an old number.
func reinstated(t *testing.T) (w *world, backdated *msg.Signed) {
	w = newWorld(t)
	w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: w.start / hourS, EnergyJ: 1}).Err)
	w.must(w.hear(1, 0, false))
	w.carry(w.motion(msg.Motion_REVOKE, 1, 0))
	w.carry(w.motion(msg.Motion_GRANT, 1, 0))
	w.nations[0].keys = [][]byte{w.motion(msg.Motion_GRANT, 1, 0).Key}
	w.tick(0)
	o := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 1})
	w.pass(0)
	return w, w.accord.Sign(w.keys.Nations[0], &msg.Deed{
		Id: &msg.DeedID{Giver: 0, Mandate: escrow.FirstMandate, Number: 1}, Receiver: 2, Hour: o.Start / hourS,
		Time: []*msg.Seconds{{OffsetS: uint32(o.Start % hourS), LengthS: 1, Epoch: 1}},
	})
}

func TestARevokedKeyCannotPutABackdatedDeedOnBoard(t *testing.T) {
	w, backdated := reinstated(t)
	w.uplink(0, w.accord.Sign(w.keys.Nations[0], &msg.Segment{Nation: 0, Mandate: escrow.FirstMandate, Deeds: []*msg.Signed{backdated}}))
	w.wait(w.start + 2*hourS)
	w.pass(0)
	if o := w.orders(0)[0]; o.State != msg.State_EXECUTED {
		t.Errorf("the new mandate's order is %v %v", o.State, o.Reason)
	}
}

// smuggle has nation 2, which is in good standing, put a deed on board with an order for its second.
func (w *world) smuggle(deed *msg.Signed, more *msg.Segment) {
	d, err := w.nations[2].Book().Parse(deed)
	w.must(err)
	more.Nation, more.Mandate, more.Boot, more.Written, more.Deeds = 2, escrow.FirstMandate, w.boots, w.now, []*msg.Signed{deed}
	more.Commands = []*msg.Command{{
		Order: 1, Mandate: escrow.FirstMandate, Start: d.Time[0].Start, DurationS: 1, Epochs: []*msg.Stretch{{LengthS: 1, Epoch: 1}},
	}}
	w.uplink(2, w.accord.Sign(w.keys.Nations[2], more))
}

// runOut lets two hours pass, and returns the nations whose orders ran.
func (w *world) runOut() (ran []int) {
	w.onEntry = func(e onboard.Entry) {
		if e.Event == onboard.Executed {
			ran = append(ran, e.Nation)
		}
	}
	w.wait(w.start + 2*hourS)
	w.compareTwins()
	return ran
}

func TestAnAccompliceCannotMakeABackdatedDeedCount(t *testing.T) {
	for name, attack := range map[string]func(*world, *msg.Signed){
		"by carrying it up": func(w *world, deed *msg.Signed) { w.smuggle(deed, new(msg.Segment)) },
		"after a restart": func(w *world, deed *msg.Signed) {
			w.reboot(w.disk)
			w.pass(0)
			w.smuggle(deed, new(msg.Segment))
		},
		"by being the first to reach an empty satellite": func(w *world, deed *msg.Signed) {
			w.reboot(onboard.Disk{})
			w.smuggle(deed, new(msg.Segment))
			w.pass(0)
		},
		"by voting again, with an inventory that names it": func(w *world, deed *msg.Signed) {
			book := escrow.NewBook(w.charter, escrow.NewMandates(w.charter))
			d, _ := book.Parse(deed)
			_, _ = book.Add(d)
			segment := new(msg.Segment)
			for _, ruling := range w.nations[2].Mandates().Concerning(0) {
				inventory, honest := book.Inventory(ruling.Motion), ruling.Votes()[0]
				lie := &msg.Vote{Motion: ruling.Motion, Voter: 2, LastDeedSeen: 1, LastHour: honest.LastHour, Inventory: inventory.Root[:]}
				votes := []*msg.Signed{ruling.Certificate.Votes[0], w.accord.Sign(w.keys.Nations[2], lie)}
				segment.Certificates, segment.Branches = append(segment.Certificates, &msg.Certificate{Votes: votes}), inventory.Branches
			}
			w.reboot(onboard.Disk{})
			w.smuggle(deed, segment)
			w.pass(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, backdated := reinstated(t)
			attack(w, backdated)
			if ran := w.runOut(); !slices.Equal(ran, []int{0}) {
				t.Errorf("the orders of nations %v ran, want only the new mandate's", ran)
			}
		})
	}
}

// lent has nation 0 lend nation 1 a second, and its thief sign the same second and number to nation 2.
func lent(t *testing.T) (w *world, second int64, forged *msg.Signed) {
	w = newWorld(t)
	second = w.nations[0].Book().Held(0, w.start/hourS+1, 0)[0].Start
	w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: second / hourS, Time: []*msg.Span{{Start: second, End: second + 1}}}).Err)
	w.asked(1, 0, second/hourS)
	return w, second, w.accord.Sign(w.keys.Nations[0], &msg.Deed{
		Id: &msg.DeedID{Giver: 0, Mandate: escrow.FirstMandate, Number: 1}, Receiver: 2, Hour: second / hourS,
		Time: []*msg.Seconds{{OffsetS: uint32(second % hourS), LengthS: 1, Epoch: 1}},
	})
}

func (w *world) orderSecond(n int, second int64) {
	if o := w.order(n, &ledger.Request{NotBefore: second, NotAfter: second + 1, DurationS: 1}); o.Start != second {
		w.t.Fatalf("nation %d's order is %v %v", n, o.State, o.Reason)
	}
}

func TestAForgedDeedDoesNotKeepOutTheTrueOneWithItsNumber(t *testing.T) {
	w, second, forged := lent(t)
	w.must(w.hear(1, 0, false))
	w.smuggle(forged, new(msg.Segment))
	w.order(1, &ledger.Request{DurationS: 1})
	w.pass(1) // the satellite reports that it has a deed of that number
	w.carry(w.motion(msg.Motion_REVOKE, 1, 0))
	w.pass(1)
	w.orderSecond(1, second)
	w.pass(1)
	if o := w.orders(1)[1]; o.State != msg.State_ON_BOARD {
		t.Fatalf("the true borrower's order is %v %v", o.State, o.Reason)
	}
	w.wait(w.start + hourS/2)
	w.reboot(w.disk)
	w.pass(1)
	w.pass(2)
	if ran := w.runOut(); !slices.Equal(ran, []int{1}) {
		t.Errorf("the orders of nations %v ran, want only the true borrower's", ran)
	}
}

func TestALedgerThatWasNoVoterStrikesTheDeedThatItWasFed(t *testing.T) {
	w, second, forged := lent(t)
	w.do(2, &ledger.Command{Does: &ledger.Command_Settle{Settle: &ledger.Settle{Deeds: []*msg.Signed{forged}}}})
	w.orderSecond(2, second)
	w.must(w.hear(1, 0, false))
	motion := w.motion(msg.Motion_REVOKE, 0, 0)
	w.voteFor(0, motion)
	w.voteFor(1, motion)

	w.poll(2, 0)
	w.poll(2, 1)
	if !w.revokes(2, 0) {
		t.Fatal("the motion waits for the inventories")
	}
	w.must(w.hear(2, 1, false)) // the voters agree, so either's inventory is the other's too
	if held := w.nations[2].Book().Held(0, second/hourS, 2).Within(escrow.Run{Start: second, End: second + 1}); len(held) > 0 {
		t.Error("it still believes that it holds the second")
	}
	w.leap(2, yearS)
	w.must(w.setTime(2))
	if held := w.nations[2].Book().Held(0, second/hourS, 2).Within(escrow.Run{Start: second, End: second + 1}); len(held) > 0 {
		t.Error("after a leap that was undone, it believes so again")
	}
	w.compareTwins()
}

func TestAVoteHonoursAnEarlyDeedAndShowsItToLaterVoters(t *testing.T) {
	for name, secondVoterHears := range map[string]bool{"alone": false, "with the next voter": true} {
		t.Run(name, func(t *testing.T) {
			w, second, _ := lent(t)
			w.bringEarly(1, 0, second/hourS)
			w.orderSecond(1, second)
			motion := w.motion(msg.Motion_REVOKE, 1, 0)
			w.voteFor(1, motion)
			if secondVoterHears {
				w.must(w.hear(2, 1, false))
			}
			w.carry(motion)
			votes := w.nations[1].Motions()[0].Ruling.Votes()
			if agree := bytes.Equal(votes[0].Inventory, votes[1].Inventory); agree != secondVoterHears {
				t.Errorf("the two voters name the same deeds: %v", agree)
			}
			w.pass(1)
			if ran := w.runOut(); !slices.Equal(ran, []int{1}) {
				t.Errorf("the orders of nations %v ran, want the borrower's", ran)
			}
		})
	}
}

func TestACertificateWithoutItsInventoriesEndsNoBorrowersOrder(t *testing.T) {
	w, second, _ := lent(t)
	w.must(w.hear(1, 0, false))
	w.orderSecond(1, second)
	w.pass(1)
	w.carry(w.motion(msg.Motion_REVOKE, 1, 0))
	bare := w.nations[2].Draft(0, w.contact())
	bare.Segment.Branches = nil
	if report := w.uplink(2, w.sign(2, bare)); len(report.CertificatesHeld) != 1 || len(report.BranchesLacking) != 1 {
		t.Fatalf("the satellite reports %v, want the ruling and the one root that it lacks", report)
	}
	if ran := w.runOut(); !slices.Equal(ran, []int{1}) {
		t.Errorf("the orders of nations %v ran, want the borrower's", ran)
	}
}

func TestALargeInventoryGoesUpInPartsAndIsForgottenWithItsHours(t *testing.T) {
	w := newWorld(t)
	for hour := range int64(10) {
		for range 20 {
			w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: w.start/hourS + 1 + hour, EnergyJ: 1}).Err)
		}
	}
	w.must(w.hear(1, 0, false))
	w.carry(w.motion(msg.Motion_REVOKE, 1, 0))
	onBoard := func() (branches int) {
		for key := range w.disk {
			if strings.HasPrefix(key, "branch/") {
				branches++
			}
		}
		return branches
	}
	sent, passes := 0, 0
	for ; len(w.nations[1].Draft(0, w.contact()).Segment.Branches) > 0 && passes < 10; passes++ {
		sent += len(w.nations[1].Draft(0, w.contact()).Segment.Branches)
		w.pass(1)
	}
	if want := 4 + 10; passes < 2 || sent != want || onBoard() != want {
		t.Errorf("%d passes brought %d branches and left %d on board, want several to bring each of %d once", passes, sent, onBoard(), want)
	}

	root := msg.Digest(w.nations[1].Motions()[0].Ruling.Votes()[0].Inventory)
	w.wait(w.start + 5*dayS)
	w.pass(1)
	w.wait(w.now + hourS)
	w.pass(1)
	if kept := (ledger.Archive{Reader: w.nations[2].store}).Branch(root); kept != nil || onBoard() > 0 {
		t.Errorf("five days later a ledger has the root %v, and the satellite %d branches", kept, onBoard())
	}
	w.compareTwins()
}

func TestAPartnersBranchesFillOnlyItsOwnRoom(t *testing.T) {
	w := newWorld(t)
	l, junk := w.nations[0], func(i int) *msg.Branch {
		return &msg.Branch{Digests: binary.BigEndian.AppendUint64(make([]byte, 60<<10-8), uint64(i))}
	}
	enough := l.Book().InventoryBudget()/junk(0).SizeVT() + 1
	publish := func(n int, branch *msg.Branch) {
		w.forge(n, msg.Encode(&msg.Notice{About: &msg.Notice_Inventory{Inventory: &msg.Inventory{Branches: []*msg.Branch{branch}}}}))
	}
	for i := range enough + 1 {
		publish(2, junk(i))
	}
	publish(1, junk(-1))
	w.must(cmp.Or(w.hear(0, 2, false), w.hear(0, 1, false)))
	for i, want := range map[int]bool{0: true, enough: false, -1: true} {
		if kept := (ledger.Archive{Reader: l.store}).Branch(msg.DigestOf(junk(i))) != nil; kept != want {
			t.Errorf("branch %d is kept: %v", i, kept)
		}
	}
}

func TestAWrongTimeThatIsSetBackLosesNoInventory(t *testing.T) {
	w, second, forged := lent(t)
	w.do(2, &ledger.Command{Does: &ledger.Command_Settle{Settle: &ledger.Settle{Deeds: []*msg.Signed{forged}}}})
	w.must(w.hear(1, 0, false))
	for n := range 2 {
		w.voteFor(n, w.motion(msg.Motion_REVOKE, 0, 0))
		w.must(w.hear(2, n, false))
	}
	w.leap(2, yearS)
	w.must(w.setTime(2))
	if deeds := w.nations[2].Book().Deeds(0, second/hourS); len(deeds) != 1 || deeds[0].Standing != escrow.Void {
		t.Errorf("the ledger has %d deeds, and the forged one is %v", len(deeds), deeds[0].Standing)
	}
	w.compareTwins()
}

func TestAVoteShowsNoDeedThatItsMotionLeavesAlone(t *testing.T) {
	w, second, _ := lent(t)
	w.bringEarly(1, 0, second/hourS)
	w.voteFor(1, &msg.Motion{Kind: msg.Motion_APPOINT, Nation: 0, Mandate: 2, Satellites: []int32{0}})
	w.must(w.hear(2, 1, false))
	if deeds := w.nations[2].Book().Deeds(0, second/hourS); len(deeds) > 0 {
		t.Errorf("a bystander has committed %d deeds", len(deeds))
	}
}
