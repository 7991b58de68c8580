package ledger_test

import (
	"errors"
	"slices"
	"testing"

	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A deed waits for its signature while no leader has its mandate's key, or the nation is down.
func TestReplicasAgreeOnADeedThatWaitedPastTheRetention(t *testing.T) {
	w := newWorld(t)
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{RetentionS: dayS}}}).Err)
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Id: "gift", Receiver: 1, Hour: w.now / hourS, EnergyJ: 1}}}).Err)
	w.wait(w.now + dayS + 2*hourS)
	w.give(0, &ledger.Give{Id: "next", Receiver: 1, Hour: w.now / hourS, EnergyJ: 1}) // which signs all that wait
	_, running := authority(0).End(w.nations[0].store)
	if _, restarted := authority(0).End(w.nations[0].twin); string(running) != string(restarted) {
		t.Errorf("the nation's log ends in %.4x at a replica that kept running, and in %.4x at one that restarted", running, restarted)
	}
}

// Nation 0 has a second mandate on satellite 0 alone. It gives there, and then gets a leader without that key.
func TestAMissingKeyHoldsUpNoOtherMandatesDeeds(t *testing.T) {
	w := newWorldOfTwoSatellites(t)
	hour, grant := w.start/hourS+2, w.motion(msg.Motion_GRANT, 0)
	grant.Satellites = []int32{0}
	w.carry(grant)
	hold := func(keys ...[]byte) { w.nations[0].keys = keys; w.tick(0) }
	gainedJ := func(satellite int) int64 {
		w.spreadNews()
		return escrow.Minus(w.nations[1].Book().Balance(satellite, hour, 1), w.charter.Share(satellite, 1)).EnergyJ
	}
	hold(grant.Key)
	stuck := w.do(0, &ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: 5}}})
	w.must(stuck.Err)
	hold()

	w.must(w.give(0, &ledger.Give{Receiver: 1, Satellite: 1, Hour: hour, EnergyJ: 7}).Err)
	if first, second := gainedJ(0), gainedJ(1); first != 0 || second != 7 || !w.nations[0].InTransit(stuck.Deed) {
		t.Fatalf("without the key, %d of 5 J and %d of 7 J came; the first deed is in transit: %t", first, second, w.nations[0].InTransit(stuck.Deed))
	}

	hold(grant.Key)
	w.give(0, new(ledger.Give)) // which gives nothing, and signs what waits
	if first, seen := gainedJ(0), w.nations[1].LastDeed(0); first != 5 || seen != 2 {
		t.Errorf("with the key, %d of 5 J came, and the receiver would vote that it has seen %d of 2 deeds", first, seen)
	}
	w.compareTwins()
}

// The key of mandate 2 is lost for good while a deed waits for it, and mandate 3 has the charter's key.
func TestNoDeedComesAfterOneThatCannotBeSigned(t *testing.T) {
	w := newWorld(t)
	hour, grant := w.start/hourS+2, w.motion(msg.Motion_GRANT, 0)
	w.carry(grant)
	w.nations[0].keys = [][]byte{grant.Key}
	w.tick(0)
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: 5}}}).Err)
	w.nations[0].keys = nil
	w.tick(0)
	w.carry(&msg.Motion{Kind: msg.Motion_GRANT, Mandate: grant.Mandate + 1, Key: w.charter.Nations[0].Key})

	if err := w.give(0, &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: 7}).Err; !errors.Is(err, ledger.ErrNoKey) {
		t.Errorf("a gift of the same hour, which would wait for ever: %v", err)
	}
	w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: hour + 1, EnergyJ: 7}).Err)
	w.spreadNews()
	if gainedJ := w.nations[1].Book().Balance(0, hour+1, 1).EnergyJ - w.charter.Share(0, 1).EnergyJ; gainedJ != 7 {
		t.Errorf("%d of 7 J of the next hour came", gainedJ)
	}
	w.compareTwins()
}

// The receiver has the later deed of another mandate, and says so, before the earlier one is signed.
func TestAnOvertakenDeedIsInTransitUntilItArrives(t *testing.T) {
	w := newWorldOfTwoSatellites(t)
	hour, grant := w.start/hourS+2, w.motion(msg.Motion_GRANT, 0)
	grant.Satellites = []int32{0}
	w.carry(grant)
	hold := func(keys ...[]byte) { w.nations[0].keys = keys; w.tick(0) }
	hold(grant.Key)
	overtaken := w.do(0, &ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: 5}}})
	w.must(overtaken.Err)
	hold()
	later := w.give(0, &ledger.Give{Receiver: 1, Satellite: 1, Hour: hour, EnergyJ: 7})
	w.must(later.Err)
	w.spreadNews()

	hold(grant.Key)
	w.give(0, new(ledger.Give)) // which gives nothing, and signs what waits
	w.must(w.hear(2, 0, false))
	for _, n := range []int{0, 2} {
		if l := w.nations[n]; !l.InTransit(overtaken.Deed) || l.InTransit(later.Deed) {
			t.Errorf("nation %d shows as in transit the deed that has not come: %t, and the one that has: %t", n, l.InTransit(overtaken.Deed), l.InTransit(later.Deed))
		}
	}
	w.spreadNews()
	for n, nation := range w.nations {
		if nation.InTransit(overtaken.Deed) || w.load(n, nation.store).InTransit(overtaken.Deed) {
			t.Errorf("it has come, and nation %d shows it as in transit", n)
		}
	}
	w.compareTwins()
}

func newWorldOfTwoSatellites(t *testing.T) *world {
	c, keys, err := charter.Reference(charter.Size{Nations: nations, Stations: nations, Satellites: 2})
	if err != nil || keys.SignAll(c) != nil {
		t.Fatal("there is no charter: ", err)
	}
	return newWorldOf(t, c, keys)
}

// A replica plans its loans on a ledger that may be behind, so only the commit can keep a bar.
func TestNoLoanIsCommittedAfterABar(t *testing.T) {
	w := newWorldOfTwoSatellites(t)
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{RefusedPartners: []int32{2}, RefusedSatellites: []int32{1}}}}).Err)
	for _, c := range []struct {
		id                  string
		receiver, satellite int32
		want                error
	}{{"", 2, 0, ledger.ErrBarred}, {"", 1, 1, ledger.ErrBarred}, {"", 1, 0, nil}, {"by hand", 2, 1, nil}} {
		if err := w.give(0, &ledger.Give{Id: c.id, Receiver: c.receiver, Satellite: c.satellite, Hour: w.now/hourS + 2, EnergyJ: 1}).Err; !errors.Is(err, c.want) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func (w *world) debit(n int, hour int64) *escrow.Deed {
	result := w.do(n, &ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Id: "gift", Receiver: 0, Hour: hour, EnergyJ: 1}}})
	w.must(result.Err)
	return result.Deed
}

func TestADeedIsPublishedHoweverLongItsWitnessesWereAway(t *testing.T) {
	w := newWorld(t)
	d := w.debit(2, w.now/hourS+1)
	w.now += 3 * dayS
	for n := range w.nations {
		w.tick(n)
	}
	w.plead(2)
	w.spreadNews()
	if giver := w.nations[2]; len(giver.Pending()) > 0 || w.archive(2).InTransit(d) {
		t.Errorf("with all its witnesses in reach, the giver has %d deeds pending, and this one is in transit: %t", len(giver.Pending()), w.archive(2).InTransit(d))
	}
	w.compareTwins()
}

// A plea holds only so many, and those of past hours may stay unsigned for as long as they are kept.
func TestStalledDeedsOfPastHoursArePleadedForLast(t *testing.T) {
	w := newWorld(t)
	hour := w.now / hourS
	for _, ahead := range []int64{1, 9, 8} {
		w.must(w.do(2, &ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Hour: hour + ahead, EnergyJ: 1}}}).Err)
	}
	w.do(2, &ledger.Command{Does: &ledger.Command_Publish{Publish: &ledger.Publish{Stalled: []uint64{1, 2}}}})
	w.now += 3 * hourS
	w.do(2, &ledger.Command{Does: &ledger.Command_Tick{Tick: new(ledger.Tick)}})
	var numbers []uint64
	for _, u := range w.nations[2].Unsigned() {
		numbers = append(numbers, u.Number)
	}
	if !slices.Equal(numbers, []uint64{3, 2, 1}) {
		t.Errorf("they are pleaded for in the order %v", numbers)
	}
}

func TestTheLedgerItselfKeepsARetentionThatAPolicyLeavesOut(t *testing.T) {
	w := newWorld(t)
	for _, policy := range []*ledger.Policy{{RetentionS: 90 * dayS}, {ReservePercent: 40}} {
		w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Policy{Policy: policy}}).Err)
	}
	if p := w.nations[0].Policy(); p.RetentionS != 90*dayS || p.ReservePercent != 40 {
		t.Errorf("the policy is %v", p)
	}
}

func TestAGiftThatNoWitnessSignsInTimeIsOfUseToOneOfItsParties(t *testing.T) {
	if knownbug.Open(t, 129, `in its hour, the nations hold all but 1 J`) {
		return
	}
	w := newWorld(t)
	hour := w.debit(2, w.now/hourS+1).Hour
	w.now = hour * hourS
	lackingJ := w.charter.Satellites[0].Budget.EnergyJ
	for n, nation := range w.nations {
		w.do(n, &ledger.Command{Does: &ledger.Command_Tick{Tick: new(ledger.Tick)}})
		lackingJ -= nation.Book().Balance(0, hour, n).EnergyJ
	}
	if lackingJ != 0 {
		t.Errorf("in its hour, the nations hold all but %d J", lackingJ)
	}
}

// A borrower that is turned down waits until it has seen the lender's newest deed in the hour.
func TestALateDeedOfAPartialMandateDoesNotLowerTheCount(t *testing.T) {
	for _, revoked := range []bool{false, true} {
		w := newWorldOfTwoSatellites(t)
		hour, second, third := w.start/hourS+2, w.motion(msg.Motion_GRANT, 0), w.motion(msg.Motion_GRANT, 0)
		second.Satellites, third.Satellites, third.Mandate = []int32{0}, []int32{1}, 3
		hold := func(keys ...[]byte) { w.nations[0].keys = keys; w.tick(0) }
		w.carry(second)
		hold(second.Key)
		w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: 5}}}).Err)
		hold()
		w.must(w.give(0, &ledger.Give{Receiver: 1, Satellite: 1, Hour: hour, EnergyJ: 7}).Err)
		w.spreadNews()
		if revoked {
			revoke := w.motion(msg.Motion_REVOKE, 0)
			revoke.Satellites, third.Continues = []int32{1}, []uint32{3}
			w.carry(revoke)
		}
		w.carry(third)
		hold(second.Key)
		w.spreadNews()
		if pending, seen := len(w.nations[0].Pending()), w.nations[1].LastDeed(0); pending > 0 || seen != 2 {
			t.Errorf("revoked: %t; %d deeds are pending, and the receiver has seen %d of 2", revoked, pending, seen)
		}
		w.compareTwins()
	}
}

func TestAThiefsNumbersDoNotCountAfterAReinstatementOnSomeSatellites(t *testing.T) {
	w := newWorldOfTwoSatellites(t)
	hour, grant := w.start/hourS+2, w.motion(msg.Motion_GRANT, 0)
	stolen := w.bestOf(&msg.Deed{Id: &msg.DeedID{Mandate: escrow.FirstMandate, Number: 1000}, Receiver: 2, Satellite: 1, Hour: hour, EnergyJ: 1})
	w.forge(0, msg.Encode(&msg.Notice{About: &msg.Notice_Deed{Deed: stolen}}))
	w.spreadNews()
	before := w.nations[1].LastDeed(0)
	grant.Satellites = []int32{0}
	w.carry(w.motion(msg.Motion_REVOKE, 0))
	w.carry(grant)
	w.fetchKey()
	w.spreadNews()
	w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: 1}).Err)
	w.spreadNews()
	if after := w.nations[1].LastDeed(0); before != 1000 || after != 1 {
		t.Errorf("the count went from %d to %d, want from 1000 to 1", before, after)
	}
}
