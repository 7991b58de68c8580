package ledger_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A station can hold back our true answers to a new boot, and replay a report of
// the old one instead. The answer to that counts towards ending safe mode too.
func TestAnAnswerToAnOldBootBringsTheNewOneItsRulings(t *testing.T) {
	w := newWorld(t)
	for n := range 2 {
		ballot, err := w.nations[n].Governance().Ballot(w.motion(msg.Motion_REVOKE, 2))
		w.must(err)
		w.must(w.vote(n, ballot))
	}
	w.must(w.hear(0, 1, false))
	segment := w.sign(0, w.nations[0].Draft(0, w.contact()))
	old := w.uplink(0, segment)
	if len(old.CertificatesHeld) != 1 {
		t.Fatalf("the first boot holds %v, and not just the revocation", old.CertificatesHeld)
	}

	w.downlink(0, old)
	w.reboot(onboard.Disk{})
	w.downlink(0, w.uplink(0, w.sign(0, w.nations[0].Draft(0, w.contact()))))
	w.downlink(0, old)
	if answer := w.nations[0].Answer(old, w.contact()).Segment; answer.Boot != w.boots || len(answer.Certificates) != 1 {
		t.Errorf("the answer is for boot %d and has %d certificates; want boot %d and the revocation", answer.Boot, len(answer.Certificates), w.boots)
	}
}

// A station still has a segment that the nation wrote after its backup was made.
func TestARestoredNationIsHeardThoughItsGenerationIsBehind(t *testing.T) {
	w := newWorld(t)
	backup := w.nations[0].store.Clone()
	w.reboot(w.disk)
	w.pass(0)
	kept := w.sign(0, w.nations[0].Draft(0, w.contact()))
	w.restore(0, backup)
	w.reboot(onboard.Disk{})
	w.uplink(0, kept)

	w.pass(0)
	if report := w.uplink(0, kept); !report.Heard {
		t.Errorf("after a whole contact the new boot has not heard the nation: %v", report)
	}
	w.compareTwins()
}

// heavyGift gives nation 0 some seconds whose proof is a chain of deeds.
func (w *world) heavyGift(deeds int) escrow.Run {
	hour := w.start/hourS + 1
	for range deeds {
		w.must(w.give(1, &ledger.Give{Hour: hour, EnergyJ: 1}).Err)
	}
	gifted := w.nations[1].Free(0, hour).Time[0]
	w.must(w.give(1, &ledger.Give{Hour: hour, Time: []*msg.Span{{Start: gifted.Start, End: gifted.End}}}).Err)
	w.must(w.hear(0, 1, false))
	return gifted
}

func (w *world) submitFrom(notBefore int64) {
	request := &ledger.Request{Id: fmt.Sprint(notBefore), NotBefore: notBefore, DurationS: 1}
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request}}}).Err)
}

// Nobody can refuse a gift, and an order takes it if nothing else is in its
// range. This proof fits the last contact before the window, but not a shorter one.
func TestAGiftWithAHugeProofDoesNotBlockTheLane(t *testing.T) {
	w := newWorld(t)
	gifted := w.heavyGift(43)
	request := &ledger.Request{Id: "on the gift", NotBefore: gifted.Start, NotAfter: gifted.Start + 1, DurationS: 1}
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request}}}).Err)
	w.submitFrom(w.nations[0].Free(0, gifted.Start/hourS).Time[3].Start)

	w.tick(0)
	w.downlink(0, w.uplink(0, w.sign(0, w.nations[0].Draft(0, ledger.Contact{Start: w.now, End: w.now + 150}))))
	if orders := w.orders(0); orders[0].Start != gifted.Start || orders[0].State != msg.State_SEALED || orders[1].State != msg.State_ON_BOARD {
		t.Errorf("the order for the gift is %v and the nation's own is %v; want them sealed and on board", orders[0], orders[1].State)
	}
}

func TestNoOrderIsGrantedOnAProofThatCannotGoUp(t *testing.T) {
	w := newWorld(t)
	gifted := w.heavyGift(200)
	// Only an order that has nothing else in its range would take the gift.
	if p := w.nations[0].Place(&ledger.Request{NotBefore: gifted.Start, NotAfter: gifted.Start + 1, DurationS: 1}, nil); p.Reason != msg.Reason_NO_PASS {
		t.Errorf("an order for the gift alone gets %+v", p)
	}
	w.submitFrom(gifted.Start)
	w.pass(0)
	if o := w.orders(0)[0]; o.State != msg.State_ON_BOARD {
		t.Errorf("after a whole contact the order is %v, and not on board with other seconds", o.State)
	}
}

// A fast uplink has room for more deeds than a satellite will decode, and it would
// throw away the whole segment, with the orders that need no deed at all.
func TestASegmentNeverHasMoreRecordsThanASatelliteWillDecode(t *testing.T) {
	const members = 24
	c, keys, err := charter.Reference(charter.Size{Nations: members, Stations: members, Satellites: 1})
	w := &world{t: t, charter: c, keys: keys, onOutcome: func(int, *ledger.Outcome) {}}
	w.must(err)
	c.UplinkBitS = 10_000_000
	w.accord, w.now = c.Fingerprint(), c.Start.Unix()
	batch := func(command *ledger.Command) *ledger.Batch {
		return &ledger.Batch{Now: w.now, Commands: []*ledger.Command{command}}
	}
	w.restore(0, store.NewMemory())
	w.tick(0)
	owner, hours := w.nations[0], []int64{w.now/hourS + 1, w.now/hourS + 2}
	for n := 1; n < members; n++ {
		saved, publish := store.NewMemory(), new(ledger.Publish)
		giver := w.load(n, saved)
		for _, hour := range hours {
			for i := range msg.MaxSegmentDeeds/len(hours)/(members-1) + 1 {
				give := &ledger.Give{Receiver: int32(1 + n%(members-1)), Hour: hour, EnergyJ: 1}
				if i == msg.MaxSegmentDeeds/len(hours)/(members-1) { // the last, which comes after all the others
					give.Receiver = 0
				}
				w.must(giver.Apply(saved, batch(&ledger.Command{Does: &ledger.Command_Give{Give: give}})).Results[0].Err)
			}
		}
		for _, deed := range giver.Unsigned() {
			publish.Signatures = append(publish.Signatures, &ledger.Signature{
				Deed: deed.Number, Signature: make([]byte, ed25519.SignatureSize), Countersignatures: make([]byte, c.Quorum()*(1+ed25519.SignatureSize)),
			})
		}
		giver.Apply(saved, batch(&ledger.Command{Does: &ledger.Command_Publish{Publish: publish}}))
		for after := uint64(0); after < uint64(len(publish.Signatures)); {
			chunk := authority(n).Publish(saved, c, keys.Nations[n], after, 0)
			w.must(owner.Apply(owner.store, batch(&ledger.Command{Does: &ledger.Command_Hear{Hear: &ledger.Hear{Nation: int32(n), Chunk: chunk, Checked: true}}})).Results[0].Err)
			after += uint64(len(chunk.Entries))
		}
	}
	for _, hour := range hours {
		if o := w.order(0, &ledger.Request{NotBefore: hour * hourS, NotAfter: (hour + 1) * hourS, DurationS: 1, EnergyJ: owner.FreeBudget(0, hour).EnergyJ}); o.Start == 0 {
			t.Fatalf("an order was %v %v", o.State, o.Reason)
		}
	}
	w.now += hourS / 2
	w.tick(0)

	segment, err := msg.DecodeSegment(w.sign(0, owner.Draft(0, w.contact())))
	if err != nil || len(segment.Commands) == 0 {
		t.Fatalf("the satellite would get %d commands: %v", len(segment.GetCommands()), err)
	}
}

func TestAnEmptySatelliteLearnsMoreRulingsThanASegmentHoldsBeforeItRunsAnything(t *testing.T) {
	w := newWorld(t)
	rule := func(motion *msg.Motion) {
		certificate := new(msg.Certificate)
		for voter := range 2 {
			ballot, err := w.nations[voter].Governance().Ballot(motion)
			w.must(err)
			certificate.Votes = append(certificate.Votes, w.accord.Sign(w.keys.Nations[voter], ballot))
		}
		w.forge(1, msg.Encode(&msg.Notice{About: &msg.Notice_Certificate{Certificate: certificate}}))
	}
	const rulings = msg.MaxSegmentCertificates + 2
	for i := range rulings - 1 {
		rule(&msg.Motion{Kind: msg.Motion_REVOKE, Nation: 1, Mandate: escrow.FirstMandate, Reason: fmt.Sprint(i)})
	}
	// Nation 2's own signature means nothing to the satellite before the very last.
	rule(w.motion(msg.Motion_GRANT, 2))
	nation := w.nations[2]
	w.must(w.hear(2, 1, false))
	if endless := (ledger.Contact{End: 100 * hourS}); !nation.Draft(0, endless).Segment.WithinCounts() {
		t.Error("with room for them all, it sends more certificates than a satellite will decode")
	}
	w.reboot(onboard.Disk{})

	// The twin sits this out, since it would check every certificate at every step.
	for trips, report := 0, w.uplink(2, nil); !report.Heard; trips++ {
		if trips > 30 {
			t.Fatalf("the satellite has %d of %d rulings, and has not heard the nation", len(report.CertificatesHeld), rulings)
		}
		downlink := &ledger.Command{Does: &ledger.Command_Downlink{Downlink: &ledger.Downlink{Report: report}}}
		nation.Apply(nation.store, &ledger.Batch{Now: w.now, Commands: []*ledger.Command{downlink}})
		report = w.uplink(2, w.sign(2, nation.Answer(report, w.contact())))
	}
	held := 0
	for key := range w.disk {
		if strings.HasPrefix(key, "certificate/") {
			held++
		}
	}
	if held != rulings {
		t.Errorf("the nation counts towards ending safe mode, with %d of %d rulings on board", held, rulings)
	}
}

// A booker looks at a satellite only when one of these says that it must.
func TestNoContactOpensUnannounced(t *testing.T) {
	w := newWorld(t)
	l, opened := w.nations[0], 0
	open, until, revision := l.Open(0), l.OpensMore(0), l.ContactsRevision()
	for step := range 600 {
		if step%50 == 25 {
			l.unreachable = [][]int32{{0}, {1}, nil}[step/50%3]
		}
		w.now += 47
		w.tick(0)
		if w.now >= until || l.ContactsRevision() != revision {
			open, until, revision = l.Open(0), l.OpensMore(0), l.ContactsRevision()
			opened++
		}
		for _, c := range l.Open(0) {
			if !slices.Contains(open, c) {
				t.Fatalf("at %s the contact at %s is open, which was not due before %s", w.clock(w.now), w.clock(c.Start), w.clock(until))
			}
		}
	}
	if opened < 20 || opened > 100 {
		t.Errorf("a booker would have looked %d times in 600 ticks", opened)
	}
}

func TestTheHourRewritesOnlySegmentsThatHaveAnOrderToAskAfter(t *testing.T) {
	w := newWorld(t)
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: &ledger.Request{
		Id: "unanswered", DurationS: 1, EnergyJ: 1, StorageMb: 1,
	}}}}).Err)
	w.tick(0)
	w.pass(0)
	w.wait(w.now + 4*hourS)
	var rewritten [2]int
	for range 24 {
		was := [2]uint64{w.nations[0].LaneRevision(0), w.nations[1].LaneRevision(0)}
		w.wait(w.now + hourS)
		for n := range was {
			if w.nations[n].LaneRevision(0) != was[n] {
				rewritten[n]++
			}
		}
	}
	if rewritten != [2]int{24, 1} {
		t.Errorf("in a day the segment with an overdue order was rewritten %d times, and an empty one %d", rewritten[0], rewritten[1])
	}
}

// A booker books the segment that it last signed on every new contact, until the revision changes.
func TestAHaltWithdrawsTheSegmentsThatWereWritten(t *testing.T) {
	w := newWorld(t)
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: &ledger.Request{
		Id: "perhaps-cancelled", DurationS: 1, EnergyJ: 1, StorageMb: 1,
	}}}}).Err)
	w.tick(0)
	l := w.nations[0]
	revision, before := l.LaneRevision(0), l.Draft(0, w.contact())
	lost := w.accord.Sign(w.keys.Nations[0], &msg.Head{Log: msg.Log_CLAIMS, Position: 1 << 20})
	w.do(0, &ledger.Command{Does: &ledger.Command_OwnHead{OwnHead: lost}})
	if after := l.Draft(0, w.contact()); len(before.Segment.Commands) != 1 || len(after.Segment.Commands) != 0 {
		t.Fatalf("the segment had %d commands before the halt, and %d after", len(before.Segment.Commands), len(after.Segment.Commands))
	}
	if l.LaneRevision(0) == revision {
		t.Error("the revision is the same, so the command would still be sent")
	}
}
