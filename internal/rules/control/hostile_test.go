package control

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// trim adds an entry to the nation's log of claims and drops all of it, so that readers are sent a checkpoint.
func (m *member) trim() {
	log := chain.Log{Nation: m.nation, Kind: msg.Log_CLAIMS}
	log.Append(m.saved, msg.Encode(new(msg.Claims)))
	log.Retain(m.saved, m.mission, 0)
}

func TestACheckpointTakesBackNoLoanThatVotersHadSeen(t *testing.T) {
	a, m := fourMembers(t)
	m[1].gift(0, 0, 5)
	for _, n := range []int{0, 2, 3} {
		m[n].hear(m[1])
	}
	m[1].trim()
	for _, n := range []int{0, 2, 3} {
		m[n].hear(m[1])
	}
	a.revoke(&msg.Motion{Nation: 1, Mandate: 1}, 0, 2, 3, 1)
	for _, vote := range m[0].ledger.Mandates().Concerning(1)[0].Votes() {
		if own := m[0].ledger.Mandates().Concerning(1)[0].Votes()[0]; vote.LastDeedSeen != 1 || string(vote.Inventory) != string(own.Inventory) {
			t.Errorf("nation %d votes without the loan", vote.Voter)
		}
	}
}

// A nation can sign checkpoints faster than a vote can read its deeds.
func TestCheckpointsCannotHoldUpAVote(t *testing.T) {
	_, m := fourMembers(t)
	m[1].gift(2, 0, 1)
	m[0].hear(m[1])
	if !m[0].ReadDeeds(1, func(uint64) { m[1].trim(); m[0].hear(m[1]) }) {
		t.Error("the reading has to begin again")
	}
}

func TestDeedsAreCountedOnAcrossACheckpointButNeverBack(t *testing.T) {
	_, m := fourMembers(t)
	for _, number := range []uint64{1, 7, 3} {
		m[1].publish(m[1].signDeed(&msg.Deed{Id: &msg.DeedID{Number: number}, Satellite: int32(number / 7), EnergyJ: 5}))
		m[0].hear(m[1])
		m[1].trim()
		m[0].hear(m[1])
	}
	if last := m[0].LastDeed(1); last != 7 || m[0].ledger.Collected(1) != 7 || len(m[0].incidents) != 1 {
		t.Errorf("the count stands at %d, and the incidents are %v", last, m[0].incidents)
	}
}

// Whoever got the second on board first would end the orders of the first one's receiver.
func TestAVoteNamesOnlyTheFirstOfTwoDeedsForOnePlace(t *testing.T) {
	a, m := fourMembers(t)
	first := m[1].signDeed(&msg.Deed{Id: &msg.DeedID{Number: 1}, Receiver: 0, EnergyJ: 60_000})
	second := m[1].signDeed(&msg.Deed{Id: &msg.DeedID{Number: 2}, Receiver: 3, EnergyJ: 60_000})
	m[1].publish(first, &msg.Signed{Body: second.Body}) // to be signed once it is revoked
	for _, n := range []int{0, 2, 3} {
		m[n].hear(m[1])
	}
	a.revoke(&msg.Motion{Nation: 1, Mandate: 1}, 0, 2, 3)
	book := escrow.NewBook(a.charter, m[2].ledger.Mandates())
	for i, signed := range []*msg.Signed{first, second} {
		d, err := book.Open(signed)
		if a.must(err); book.Struck(d) != (i == 1) {
			t.Errorf("deed %d is struck: %v", i+1, book.Struck(d))
		}
	}
}

// A flood is a mirror in which nation 1 has filled every slot with deeds, and nation 2 has one in each.
type flood struct{ reads int }

func (*flood) DeedsRevision() uint64 { return 1 }

func (f *flood) DeedsIn(slot escrow.Slot, after []uint64) (deeds []mirror.Deed) {
	f.reads++
	add := func(d *msg.Deed) {
		if d.Satellite, d.Hour = int32(slot.Satellite), slot.Hour; d.Id.Number > after[d.Id.Giver] {
			deeds = append(deeds, mirror.Deed{Giver: int(d.Id.Giver), Number: d.Id.Number, Slot: slot, Signed: &msg.Signed{Body: msg.Encode(d)}})
		}
	}
	var seconds []*msg.Seconds
	for offset := range uint32(1800) {
		seconds = append(seconds, &msg.Seconds{OffsetS: 2 * offset, LengthS: 1, Epoch: 1})
	}
	for number := range uint64(12) {
		add(&msg.Deed{Id: &msg.DeedID{Giver: 1, Mandate: 1, Number: 2 + number}, After: &msg.DeedID{Giver: 1, Mandate: 1, Number: 1}, Receiver: 3, Time: seconds})
	}
	add(&msg.Deed{Id: &msg.DeedID{Giver: 2, Mandate: 1, Number: 1}, Receiver: 3, EnergyJ: 5})
	return deeds
}

// Orders wait while holdings are worked out, so a partner must not be able to have that done over and over.
func TestAFloodOfDeedsIsJudgedOnceAndNoFurtherThanItsBudget(t *testing.T) {
	a := newAccord(t, charter.Size{Nations: 4, Stations: 8, Satellites: 160}, 0)
	m, news, judged := a.member(0, store.NewMemory()), new(flood), 0
	for range 2 {
		judged = 0
		for satellite := range 80 {
			m.holdings.Read(m.ledger, news, escrow.Slot{Satellite: satellite, Hour: a.hour(4)}, func(b *escrow.Book) {
				for _, d := range b.Deeds(satellite, a.hour(4)) {
					judged += d.Weight()
				}
				if gained := b.Balance(satellite, a.hour(4), 3).EnergyJ - a.charter.Share(satellite, 3, 0).EnergyJ; gained != 5 {
					t.Fatalf("on satellite %d, an honest giver's deed has brought %d J", satellite, gained)
				}
			})
		}
	}
	if budget := m.ledger.Book().WeightBudget(); news.reads != 80 || judged > budget+budget/20 {
		t.Errorf("80 slots took %d readings, and have %d bytes of deeds where the budget is %d", news.reads, judged, budget)
	}
}

// A new pilot copies its predecessor's blackouts into a notice that may be longer, and its ledger must be able to read that.
func TestNoNoticeIsTooLongForTheNextPilotToTakeOver(t *testing.T) {
	padded := &msg.Blackout{Start: 1, End: pilot.Forever}
	padded.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 15, protowire.BytesType), make([]byte, 817)))
	longest := &msg.Blackout{Start: pilot.Forever / 2, End: pilot.Forever, Reason: strings.Repeat("x", pilot.MaxReasonBytes)}
	for name, blackouts := range map[string][]*msg.Blackout{"padded": {padded}, "longest": slices.Repeat([]*msg.Blackout{longest}, pilot.MaxBlackouts)} {
		t.Run(name, func(t *testing.T) {
			a, m := fourMembers(t)
			look := func(read func(*ledger.Ledger)) { read(m[1].ledger) }
			notice := a.signed(0, &msg.FlightNotice{Appointment: 1, Number: 1, Blackouts: blackouts})
			if notice.WireBytes() > pilot.MaxBytes {
				t.Fatalf("the notice has %d bytes", notice.WireBytes())
			}
			if command, _ := FilterNews(a.charter, look, []*msg.FlightNews{{Notice: notice}}); command != nil {
				m[1].commit(command)
			}
			a.revoke(&msg.Motion{Kind: msg.Motion_APPOINT, Nation: 1, Mandate: 2}, 1, 2, 3)
			elements := m[1].ledger.Sky().Elements(0)
			elements.Drag += 1e-6
			m[1].commit(JudgeLoads(a.charter, m[1].ledger.Sky(), 0, a.mission, []OrbitLoad{{Elements: elements}}, true))
			updater := &orbitUpdater{Leader: NewLeader(LeaderConfig{Charter: a.charter, Nation: 1, Key: m[1].key, Look: look})}
			m[1].commit(updater.Step(0, ledger.Result{}).Propose)
			if n := m[1].ledger.Flight(0).Notice; n.Pilot != 1 || n.Elements == nil || m[1].ledger.UnsignedNotice(0) != nil {
				t.Errorf("the notice is %v", n)
			}
		})
	}
}
