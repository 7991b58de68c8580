package ledger_test

import (
	"crypto/sha256"
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// newEarmarkWorld has nations that know each other's releases. Nation 0 lends, 1 borrows and 2 is the witness that matters.
func newEarmarkWorld(t *testing.T) (w *world, hour int64) {
	w = newWorld(t)
	w.spreadNews()
	return w, w.start/hourS + 2
}

func opening(hour int64) *msg.Earmark { return &msg.Earmark{Hour: hour, Open: true} }

// say brings a witness a word that is signed with the borrower's present voice, and returns the yeses.
func (w *world) say(borrower, witness int, number uint64, earmarks ...*msg.Earmark) []*msg.Yes {
	voice, keys := w.nations[witness].Mandates().Voice(borrower)
	signed := w.accord.Sign(w.private(borrower, keys[0]), &msg.Word{
		Borrower: int32(borrower), Witness: int32(witness), Id: &msg.WordID{Voice: voice, Epoch: 1, Number: number}, Earmarks: earmarks,
	})
	word, err := ledger.OpenWord(w.charter, w.nations[witness].Mandates(), borrower, witness, signed)
	w.must(err)
	w.do(witness, &ledger.Command{Does: &ledger.Command_Word{Word: word}})
	return w.nations[witness].Yeses(borrower).Yeses
}

// earmarked leaves a witness the earmarks that it began for a word under ledger 42.
func (w *world) earmarked(borrower, witness int, number uint64, earmarks ...*msg.Earmark) {
	all := &ledger.Earmarked{Word: &msg.WordID{Epoch: 1, Number: number}}
	for _, e := range earmarks {
		all.Earmarks = append(all.Earmarks, &ledger.Standing{Earmark: e, Mandate: escrow.FirstMandate, Since: w.now})
	}
	ledger.PutEarmarks(w.nations[witness].store, borrower, all)
	w.restore(witness, w.nations[witness].store)
}

// loanOf is nation 0's deed with some number, which comes right after the one before.
func loanOf(number uint64, receiver int32, hour int64) *msg.Deed {
	d := &msg.Deed{Id: &msg.DeedID{Mandate: escrow.FirstMandate, Number: number}, Receiver: receiver, Hour: hour, EnergyJ: 1}
	if number > 1 {
		d.After = &msg.DeedID{Mandate: escrow.FirstMandate, Number: number - 1}
	}
	return d
}

func digestOf(d *msg.Deed) []byte {
	sum := sha256.Sum256(msg.Encode(d))
	return sum[:]
}

func (w *world) expectSigned(when string, d *msg.Deed, want bool) {
	if signed := w.countersign(2, w.pleaFor(d)) != nil; signed != want {
		w.t.Fatalf("%s, the witness signs deed %d to nation %d: %t", when, d.Id.Number, d.Receiver, signed)
	}
}

func TestAnEarmarkBarsDeedsToOthersUntilItsBorrowerSaysOtherwise(t *testing.T) {
	w, hour := newEarmarkWorld(t)
	own, second, third := loanOf(1, 1, hour), loanOf(2, 2, hour), loanOf(3, 2, hour)
	w.earmarked(1, 2, 2, opening(hour))
	w.expectSigned("under the earmark", own, true)
	w.expectSigned("after the holder's deed", second, false)
	w.expectSigned("in another hour", loanOf(1, 2, hour+1), true)
	plea, _, _ := ledger.OpenPlea(w.charter, w.nations[2].Mandates(), w.pleaFor(second))
	if holders := w.nations[2].Holders(plea, []bool{false}); !slices.Equal(holders, []int32{1}) {
		t.Errorf("the witness blames %v", holders)
	}
	w.say(1, 2, 1)
	w.wait(w.now + hourS)
	w.expectSigned("after an older word, and an hour", second, false)
	w.say(1, 2, 3, &msg.Earmark{Hour: hour, Passes: [][]byte{digestOf(second)}})
	w.expectSigned("once it may pass", second, true)
	w.expectSigned("behind one that passed", third, false)
	w.say(1, 2, 4)
	w.say(1, 2, 2, opening(hour))
	w.expectSigned("after the release, and a late copy of the opening", third, true)
	w.compareTwins()
}

// A borrower of the last release asks for an earmark, and falls silent.
func TestNoThirdNationCanHoldUpADeed(t *testing.T) {
	w, hour := newEarmarkWorld(t)
	if yeses := w.say(1, 2, 1, opening(hour)); len(yeses) > 0 {
		t.Errorf("the witness says %v", yeses)
	}
	w.expectSigned("after another nation's word", loanOf(1, 2, hour), true)
	w.earmarked(1, 2, 2, opening(hour+1))
	if yeses := w.say(1, 2, 3, opening(hour), opening(hour+1)); len(yeses) > 0 {
		t.Errorf("of an earmark that stands, the witness says %v", yeses)
	}
	w.expectSigned("beside an earmark that stands", loanOf(2, 2, hour), true)
	w.compareTwins()
}

func TestAnEarmarkEndsWithTheRecordOfItsHour(t *testing.T) {
	w, hour := newEarmarkWorld(t)
	w.earmarked(1, 2, 1, opening(hour), opening(hour+ledger.MaxEarmarks))
	w.must(w.do(2, &ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{RetentionS: dayS}}}).Err)
	for range 30 + ledger.MaxEarmarks {
		w.wait(w.now + hourS)
	}
	for range w.nations[2].Earmarks() {
		t.Fatal("an earmark outlasts the record of its hour")
	}
	w.compareTwins()
}

func TestAWordNeedsItsBorrowersKeyAndAGoodForm(t *testing.T) {
	w, hour := newEarmarkWorld(t)
	word := func(signer int, change func(*msg.Word)) *msg.Signed {
		word := &msg.Word{Borrower: 1, Witness: 2, Id: &msg.WordID{Number: 1}, Earmarks: []*msg.Earmark{opening(hour)}}
		change(word)
		return w.accord.Sign(w.keys.Nations[signer], word)
	}
	for name, signed := range map[string]*msg.Signed{
		"nothing":          nil,
		"another's key":    word(0, func(*msg.Word) {}),
		"another's name":   word(1, func(w *msg.Word) { w.Borrower = 0 }),
		"another witness":  word(1, func(w *msg.Word) { w.Witness = 1 }),
		"no number":        word(1, func(w *msg.Word) { w.Id = nil }),
		"another voice":    word(1, func(w *msg.Word) { w.Id.Voice = 2 }),
		"one slot twice":   word(1, func(w *msg.Word) { w.Earmarks = append(w.Earmarks, opening(hour)) }),
		"no such lender":   word(1, func(w *msg.Word) { w.Earmarks[0].Lender = nations }),
		"no such hour":     word(1, func(w *msg.Word) { w.Earmarks[0].Hour = -1 }),
		"no such vehicle":  word(1, func(w *msg.Word) { w.Earmarks[0].Satellite = 1 }),
		"a digest too big": word(1, func(w *msg.Word) { w.Earmarks[0].Passes = [][]byte{make([]byte, 1000)} }),
	} {
		if _, err := ledger.OpenWord(w.charter, w.nations[2].Mandates(), 1, 2, signed); err == nil {
			t.Errorf("a witness takes a word with %s", name)
		}
	}
}

func TestEarmarksOutliveARevocationAndOnlyTheNewKeyReleasesThem(t *testing.T) {
	w, hour := newEarmarkWorld(t)
	toOther := &msg.Deed{Id: &msg.DeedID{Giver: 1, Mandate: escrow.FirstMandate, Number: 1}, Receiver: 2, Hour: hour, EnergyJ: 1}
	w.earmarked(0, 2, 1000, &msg.Earmark{Lender: 1, Hour: hour, Open: true})
	w.replaceKey()
	w.do(2, &ledger.Command{Does: &ledger.Command_Word{Word: &msg.Word{Witness: 2, Id: &msg.WordID{Epoch: 9}}}})
	w.expectSigned("after a release by the old key", toOther, false)
	w.say(0, 2, 1)
	w.expectSigned("after one by the new key", toOther, true)
}

// The old key may have promised the hour, and the reinstated ledger may know nothing of that.
func TestAReinstatedLenderKeepsOffAnEarmarkedHourUntilItIsReleased(t *testing.T) {
	w, hour := newEarmarkWorld(t)
	w.earmarked(1, 2, 1, opening(hour), opening(hour+1))
	w.expectSigned("for a thief", loanOf(1, 1, hour+1), true)
	w.reinstate()
	w.say(1, 2, 2, opening(hour), opening(hour+1), opening(hour+2))
	w.spreadNews()
	if o := w.orderExactly(0, "earmarked", w.dealtBlock(0, hour), 0); o.Reason != msg.Reason_UNCLEARED || !o.Retryable() {
		t.Errorf("an order there is %v", o)
	}
	w.say(1, 2, 3, opening(hour+2))
	w.spreadNews()
	w.expectOrder("released", hour, msg.Reason_NO_REASON)
	w.expectOrder("released, with the thief's deed", hour+1, msg.Reason_UNCLEARED)
	w.expectOrder("asked for under the new mandate", hour+2, msg.Reason_NO_REASON)
	w.compareTwins()
}

// A replica that restarts must know the same of a partner's release as one that doesn't.
func TestTheReleaseThatADisownedLogNamedIsForgottenInMemoryToo(t *testing.T) {
	w, _ := newEarmarkWorld(t)
	w.must(w.hearThief(1, &msg.Notice{About: &msg.Notice_Wire{Wire: ledger.EarmarksWire}}))
	forgotten := false
	w.onOutcome = func(n int, _ *ledger.Outcome) {
		saved := ledger.WireOf(w.nations[n].store, 0)
		if forgotten = forgotten || saved < ledger.EarmarksWire; w.nations[n].Reads(0) != saved {
			t.Fatalf("nation %d has wire %d on its disk, and %d in memory", n, saved, w.nations[n].Reads(0))
		}
	}
	if w.disown(); !forgotten {
		t.Error("no log was disowned")
	}
}
