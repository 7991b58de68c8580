package ledger_test

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// The parts in a rumour.
const (
	bystander = iota
	liar
	honest
	accomplice
)

// A rumour is a world of four nations that hear each other's logs as leaders do, and one slot.
type rumour struct {
	*world
	*testing.T
	slot      escrow.Slot
	sceptic   ledger.Sceptic
	incidents []int // the nations that the bystander has blamed
}

func newRumour(t *testing.T) *rumour {
	c, keys, err := charter.Reference(charter.Size{Nations: 4, Stations: 4, Satellites: 1})
	if err != nil || keys.SignAll(c) != nil {
		t.Fatal("there is no charter: ", err)
	}
	r := &rumour{world: newWorldOf(t, c, keys), T: t}
	r.hearsay, r.slot = true, escrow.Slot{Hour: r.start/hourS + 2}
	r.onOutcome = func(n int, outcome *ledger.Outcome) {
		for _, incident := range outcome.Incidents {
			if n == bystander {
				r.incidents = append(r.incidents, incident.Nation)
			}
		}
	}
	t.Cleanup(r.compareTwins)
	return r
}

// lie returns the liar's first deed in the slot.
func (r *rumour) lie(receiver int, energyJ int64) *msg.Deed {
	return &msg.Deed{Id: &msg.DeedID{Giver: liar, Mandate: 1, Number: 1}, Receiver: int32(receiver), Hour: r.slot.Hour, EnergyJ: energyJ}
}

// forged signs a deed, but spoils its last countersignature.
func (r *rumour) forged(d *msg.Deed) *msg.Signed {
	signed := r.collude(int(d.Id.Giver), msg.Encode(d))
	signed.Countersignatures[len(signed.Countersignatures)-ed25519.SignatureSize] ^= 1
	return signed
}

// tell puts a notice in a nation's log, and has the bystander hear it.
func (r *rumour) tell(n int, notice *msg.Notice) {
	r.forge(n, msg.Encode(notice))
	r.must(r.hear(bystander, n, false))
}

func (r *rumour) publish(n int, deed *msg.Signed) {
	r.tell(n, &msg.Notice{About: &msg.Notice_Deed{Deed: deed}})
}

// confirm has the accomplice say that it has the liar's first deed, as the bystander has it.
func (r *rumour) confirm() {
	d := r.nations[bystander].Book().Deeds(0, r.slot.Hour)[0]
	arrival := &msg.Arrival{Giver: liar, Hour: d.Hour, Deed: d.ID.Number, Lineage: d.Lineage[:]}
	r.tell(accomplice, &msg.Notice{About: &msg.Notice_Heard{Heard: &msg.Heard{Arrivals: []*msg.Arrival{arrival}}}})
}

// seconds does what the bystander's leader does in some seconds, and returns how many slots it checked.
func (r *rumour) seconds(count int) (checked int) {
	l := r.nations[bystander]
	for range count {
		found := ledger.Inspect(l.Ledger, l.store, r.sceptic.Look(l.Ledger)...).Hearsay()
		r.must(r.do(bystander, &ledger.Command{Does: &ledger.Command_Fetched{Fetched: &ledger.Fetched{Inspected: found}}}).Err)
		r.fetchUnseen(bystander, honest)
		checked += len(found)
	}
	return checked
}

// wantGainsJ compares what deeds have brought a nation, by the bystander's book and by its store.
func (r *rumour) wantGainsJ(n int, wantJ int64) {
	r.Helper()
	for _, l := range []*ledger.Ledger{r.nations[bystander].Ledger, r.load(bystander, r.nations[bystander].store)} {
		if gotJ := l.Book().Balance(0, r.slot.Hour, n).EnergyJ - r.charter.Share(0, n).EnergyJ; gotJ != wantJ {
			r.Errorf("nation %d seems to have gained %d J, not %d", n, gotJ, wantJ)
		}
	}
}

func (r *rumour) hasHearsay() bool {
	return slices.ContainsFunc(r.nations[bystander].Book().Deeds(0, r.slot.Hour), func(d *escrow.Deed) bool { return d.Hearsay })
}

func TestADeedThatItsReceiverConfirmsIsNeverCheckedByABystander(t *testing.T) {
	for _, wordFirst := range []bool{false, true} {
		r := newRumour(t)
		for _, id := range []string{"first", "second"} {
			r.must(r.give(liar, &ledger.Give{Id: id, Receiver: honest, Hour: r.slot.Hour, EnergyJ: 1000}).Err)
			r.must(r.hear(honest, liar, false))
			logs := []int{liar, honest}
			if wordFirst {
				slices.Reverse(logs)
			}
			for _, n := range logs {
				r.must(r.hear(bystander, n, false))
			}
		}
		r.restore(bystander, r.nations[bystander].store)
		if checked := r.seconds(10); checked > 0 || !r.hasHearsay() {
			t.Errorf("it has checked %d slots, and has hearsay: %t", checked, r.hasHearsay())
		}
		r.wantGainsJ(honest, 2000)
	}
}

func TestADeedToAPartnerOfWire13IsCheckedAndKept(t *testing.T) {
	r := newRumour(t)
	r.publish(liar, r.collude(liar, msg.Encode(r.lie(honest, 1000))))
	arrival := &msg.Arrival{Giver: liar, Hour: r.slot.Hour, Deed: 1} // with no lineage
	r.tell(honest, &msg.Notice{About: &msg.Notice_Heard{Heard: &msg.Heard{Arrivals: []*msg.Arrival{arrival}}}})
	if checked := r.seconds(1); checked != 1 || r.hasHearsay() || r.incidents != nil {
		t.Errorf("it has checked %d slots, has hearsay: %t, and blames %v", checked, r.hasHearsay(), r.incidents)
	}
	r.wantGainsJ(honest, 1000)
}

// Apply would have to check the slot itself, if the leader took a deed for hearsay that the book then refused.
func TestSeveralDeedsOfOneSlotInAChunkAreHearsayOnlyIfAllFit(t *testing.T) {
	for _, fits := range []bool{true, false} {
		r := newRumour(t)
		r.must(r.give(honest, &ledger.Give{Id: "earlier", Receiver: accomplice, Hour: r.slot.Hour, EnergyJ: 7}).Err)
		r.must(r.hear(bystander, honest, false))
		first, second := r.lie(honest, r.charter.Share(0, liar).EnergyJ-1), r.lie(honest, 2)
		if second.Id.Number, second.After = 2, first.Id; fits {
			second.EnergyJ = 1
		}
		l, hear := r.nations[bystander], new(ledger.Hear)
		ledger.InspectChunk(l.Ledger, l.store, liar, []*msg.Signed{r.collude(liar, msg.Encode(first)), nil, r.collude(liar, msg.Encode(second))}).Complete(hear)
		if fits != slices.Equal(hear.Unchecked, []int32{0, 2}) || fits != (len(hear.Inspected) == 0) || !fits && hear.Unchecked != nil {
			t.Errorf("both fit: %t; the leader finds %v", fits, hear)
		}
		r.wantGainsJ(honest, -7)
	}
}

func TestAForgerIsFoundOutAndNeverBelievedAgain(t *testing.T) {
	r := newRumour(t)
	deed := r.forged(r.lie(honest, 1000))
	r.publish(liar, deed)
	r.wantGainsJ(honest, 1000)
	r.restore(bystander, r.nations[bystander].store)
	r.seconds(6)
	r.wantGainsJ(honest, 0)
	if r.timesListed(bystander, deed) > 0 || !slices.Equal(r.incidents, []int{liar}) {
		t.Errorf("it is listed %d times, and the blame is on %v", r.timesListed(bystander, deed), r.incidents)
	}
	r.publish(liar, deed)
	r.wantGainsJ(honest, 0)
}

// Its receiver would not take it, so no word confirms it.
func TestAPaddedDeedIsDroppedLikeAForgery(t *testing.T) {
	r := newRumour(t)
	const unknownField = "\xf8\x07\x01"
	r.publish(liar, r.collude(liar, append(msg.Encode(r.lie(honest, 1000)), unknownField...)))
	r.must(r.hear(honest, liar, false))
	r.must(r.hear(bystander, honest, false))
	r.wantGainsJ(honest, 1000)
	r.seconds(6)
	r.wantGainsJ(honest, 0)
}

func TestAForgersOtherHearsayIsCheckedThoughItsAccompliceConfirmsIt(t *testing.T) {
	r := newRumour(t)
	r.publish(liar, r.forged(r.lie(accomplice, 1000)))
	r.confirm()
	if r.seconds(10) > 0 {
		t.Fatal("the word of both parties was doubted")
	}
	elsewhere := r.lie(honest, 1000)
	elsewhere.Id.Number, elsewhere.Hour = 2, r.slot.Hour+1
	r.publish(liar, r.forged(elsewhere))
	r.seconds(7)
	r.wantGainsJ(accomplice, 0)
}

// The accomplice passes on what the liar never gave it, by a deed that witnesses do countersign.
func TestNoQuotaOfANationsOwnRestsOnHearsay(t *testing.T) {
	for _, how := range []string{"by the log", "with no inspection", "by a fetch", "before the forgery", "after a leap of the time"} {
		t.Run(how, func(t *testing.T) {
			r := newRumour(t)
			lie := r.lie(accomplice, 1000)
			onward := r.collude(accomplice, msg.Encode(&msg.Deed{
				Id: &msg.DeedID{Giver: accomplice, Mandate: 1, Number: 1}, Hour: r.slot.Hour, EnergyJ: 1000, PassedOnJ: 1000, FundedBy: []*msg.DeedID{lie.Id},
			}))
			if how == "before the forgery" {
				r.publish(accomplice, onward)
			}
			if r.publish(liar, r.forged(lie)); how != "before the forgery" {
				r.confirm()
			}
			switch how {
			case "by the log", "with no inspection":
				r.hearsay = how == "by the log"
				r.publish(accomplice, onward)
			case "by a fetch":
				r.handDeeds(bystander, onward)
			case "after a leap of the time":
				r.leap(bystander, 6*hourS)
				r.publish(accomplice, onward)
				r.must(r.setTime(bystander))
			}
			r.wantGainsJ(bystander, 0)
			r.handDeeds(bystander, r.collude(liar, msg.Encode(lie)))
			r.wantGainsJ(bystander, 1000)
		})
	}
}

// The honest nation has the liar's true deed from its witnesses, and the liar's log has another under that number.
func TestAForgeryHidesNoTrueDeed(t *testing.T) {
	for _, receiver := range []int{honest, accomplice} {
		r := newRumour(t)
		r.handDeeds(honest, r.collude(liar, msg.Encode(r.lie(honest, 1000))))
		if r.publish(liar, r.forged(r.lie(receiver, 1))); receiver == accomplice {
			r.confirm()
		}
		r.must(r.hear(bystander, honest, false))
		r.seconds(1)
		r.wantGainsJ(honest, 1000)
		r.wantGainsJ(accomplice, 0)
	}
}

// The liar's log has a true deed with a false signature, which no satellite would take.
func TestALoanThatRestsOnASpoiltCopyIsCreditedWithAGoodOne(t *testing.T) {
	r := newRumour(t)
	r.handDeeds(honest, r.collude(liar, msg.Encode(r.lie(honest, 1000))))
	r.publish(liar, r.forged(r.lie(honest, 1000)))
	r.must(r.hear(bystander, honest, false))
	allJ := r.charter.Share(0, honest).EnergyJ + 1000
	r.must(r.give(honest, &ledger.Give{Id: "onward", Receiver: bystander, Hour: r.slot.Hour, EnergyJ: allJ}).Err)
	r.must(r.hear(bystander, honest, false))
	r.wantGainsJ(bystander, 0)
	r.seconds(1)
	r.wantGainsJ(bystander, allJ)
	for _, d := range r.nations[bystander].Book().Deeds(0, r.slot.Hour) {
		if _, err := r.nations[bystander].Book().Open(d.Signed); err != nil {
			t.Error(err)
		}
	}
}

func TestANationKeepsItsOwnDeedsWhenItDropsAForgeryBesideThem(t *testing.T) {
	r := newRumour(t)
	r.publish(liar, r.forged(r.lie(honest, 1000)))
	r.must(r.do(bystander, &ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Id: "own", Receiver: accomplice, Hour: r.slot.Hour, EnergyJ: 7}}}).Err)
	r.seconds(6)
	r.plead(bystander)
	r.wantGainsJ(honest, 0)
	r.wantGainsJ(bystander, -7)
	if own := r.nations[bystander].Book().Deeds(0, r.slot.Hour); len(own) != 1 || own[0].Pending() {
		t.Errorf("the book has %v", own)
	}
}

func TestAForgeryIsNotKeptForTheRecordByANationThatWasDownUntilItsHourWasOver(t *testing.T) {
	r := newRumour(t)
	deed := r.forged(r.lie(honest, 1000))
	r.publish(liar, deed)
	if r.wait((r.slot.Hour + 3) * hourS); r.timesListed(bystander, deed) > 0 {
		t.Error("it is listed")
	}
}

func TestHearsayThatCameAfterTheProposersCheckIsCheckedInApply(t *testing.T) {
	r := newRumour(t)
	r.must(r.give(honest, &ledger.Give{Id: "true", Receiver: accomplice, Hour: r.slot.Hour, EnergyJ: 7}).Err)
	r.must(r.hear(bystander, honest, false))
	l := r.nations[bystander]
	found := ledger.Inspect(l.Ledger, l.store, r.slot).Hearsay()
	r.publish(liar, r.forged(r.lie(honest, 1000)))
	r.must(r.do(bystander, &ledger.Command{Does: &ledger.Command_Fetched{Fetched: &ledger.Fetched{Inspected: found}}}).Err)
	r.wantGainsJ(honest, -7)
}

func TestTheGroundsOfAWaitingDeedAreAskedOfItsReceiverOnceThatHasIt(t *testing.T) {
	r := newRumour(t)
	first := r.lie(accomplice, 1000)
	onward := r.collude(accomplice, msg.Encode(&msg.Deed{
		Id: &msg.DeedID{Giver: accomplice, Mandate: 1, Number: 1}, Receiver: honest, Hour: r.slot.Hour, EnergyJ: 1000, FundedBy: []*msg.DeedID{first.Id},
	}))
	r.handDeeds(honest, r.collude(liar, msg.Encode(first)), onward)
	r.publish(accomplice, onward)
	r.must(r.hear(bystander, honest, false))
	if lacks := r.nations[bystander].Lacking(); !slices.Contains(lacks, ledger.Lack{Slot: r.slot, Giver: honest}) {
		t.Errorf("it asks only for %v", lacks)
	}
}
