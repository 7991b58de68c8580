package amend

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const now = 1000

type accord struct {
	*testing.T
	founding *charter.Charter
	keys     []ed25519.PrivateKey
}

func found(t *testing.T, nations int) accord {
	c, keys, err := charter.Reference(charter.Size{Nations: nations, Stations: nations, Satellites: 4})
	if err != nil {
		t.Fatal(err)
	}
	return accord{t, c, keys.Nations}
}

func retirement(satellite int) *msg.Amendment {
	return &msg.Amendment{Lapses: now + LifeS, Subject: &msg.Amendment_RetireSatellite{RetireSatellite: &msg.RetireSatellite{Satellite: int32(satellite)}}}
}

func (a accord) assent(step msg.Assent_Step, nation int, text *msg.Amendment, edition, ballot uint32) *msg.Signed {
	id := ID(text)
	return msg.Accord(a.founding.Fingerprint()).Sign(a.keys[nation], &msg.Assent{Step: step, Nation: int32(nation), Amendment: id[:], Edition: edition, Ballot: ballot})
}

func (a accord) signature(nation int, text *msg.Amendment) *msg.Minutes {
	return &msg.Minutes{Amendments: []*msg.Amendment{text}, Assents: []*msg.Signed{a.assent(msg.Assent_SIGN, nation, text, 0, 0)}}
}

func anyone(int) bool { return true }

// A member is an honest nation.
type member struct {
	self    int
	charter *charter.Charter
	council *Council
}

func (m *member) minutes() *msg.Minutes { return m.council.Minutes(m.self, math.MaxInt) }

func (m *member) take(minutes *msg.Minutes) {
	m.adopt(minutes.Rulings...)
	m.council.Take(minutes, now, anyone)
	if ruling := m.council.Ruling(); ruling != nil {
		m.adopt(ruling)
	}
}

func (m *member) adopt(rulings ...[]byte) {
	if next, _ := Follow(m.charter, rulings...); next != m.charter {
		m.charter, m.council = next, NewCouncil(next, m.minutes())
	}
}

func (m *member) hear(from *member) {
	minutes := from.minutes()
	minutes.Rulings = Since(from.charter, m.charter.Edition(), math.MaxInt)
	m.take(minutes)
}

func (a accord) step(m *member, moveOn bool) {
	if next := m.council.Next(m.self, now, moveOn, nil); next != nil {
		m.take(&msg.Minutes{Assents: []*msg.Signed{msg.Accord(a.founding.Fingerprint()).Sign(a.keys[m.self], next)}})
	}
}

// Three honest nations hear of two texts in any order, restart, and leave ballots at random. The fourth
// assents to anything before anyone, and makes a ruling of whatever COMMITs it has seen. It then falls silent.
func TestNationsAgreeOnOneSequenceAndNoSplitBlocksThem(t *testing.T) {
	const liar, seeds = 3, 150
	a, texts, splits := found(t, 4), []*msg.Amendment{retirement(0), retirement(1)}, 0
	for seed := range uint64(seeds) {
		random := rand.New(rand.NewPCG(seed, 0))
		var honest []*member
		for nation := range liar {
			honest = append(honest, &member{nation, a.founding, NewCouncil(a.founding, nil)})
		}
		for _, m := range honest {
			for nation := range liar {
				m.take(a.signature(nation, texts[m.self%2]))
			}
		}
		// commits has, for the first edition, each text's honest COMMITs by ballot.
		commits, split := map[string]map[int32]bool{}, false
		for range 60 {
			m := honest[random.IntN(liar)]
			switch random.IntN(6) {
			case 0:
				m.hear(honest[random.IntN(liar)])
			case 1:
				m.council = NewCouncil(m.charter, m.minutes())
			case 2:
				step, text := msg.Assent_Step(1+random.IntN(2)), texts[random.IntN(2)]
				m.take(&msg.Minutes{Assents: []*msg.Signed{a.assent(step, liar, text, uint32(m.charter.Edition())+1, m.council.Ballot(m.self))}})
			case 3: // only the ballots get through
				from := honest[random.IntN(liar)].council
				for _, prepare := range from.prepares {
					m.take(&msg.Minutes{Assents: []*msg.Signed{prepare.signed}})
				}
			default:
				if next := m.council.Next(m.self, now, true, nil); next != nil && next.Step == msg.Assent_COMMIT && next.Edition == 1 {
					key := fmt.Sprintf("%x %d", next.Amendment, next.Ballot)
					if commits[key] == nil {
						commits[key] = map[int32]bool{}
					}
					commits[key][next.Nation] = true
				}
				a.step(m, true)
			}
			split = split || m.council.Ballot(m.self) > 1
		}
		if split {
			splits++
		}
		for round := 0; round < 24; round++ {
			for _, m := range honest {
				for _, from := range honest {
					m.hear(from)
				}
				a.step(m, round%4 == 3)
			}
		}
		for _, m := range honest {
			if !slices.EqualFunc(m.charter.Rulings, honest[0].charter.Rulings, func(x, y charter.Ruling) bool { return x.Amendment == y.Amendment }) || m.charter.Edition() != 2 {
				t.Fatalf("seed %d: nation %d has %d rulings, or others than nation 0", seed, m.self, m.charter.Edition())
			}
		}
		for key, nations := range commits {
			if first := honest[0].charter.Rulings[0].Amendment; len(nations) >= 2 && key[:64] != fmt.Sprintf("%x", first) {
				t.Fatalf("seed %d: the liar could have made another first ruling", seed)
			}
		}
	}
	if splits < seeds/4 {
		t.Errorf("only %d of %d seeds split a ballot", splits, seeds)
	}
}

func TestANationThatHasSeenAQuorumPreparesNoOtherText(t *testing.T) {
	a, first, second := found(t, 4), retirement(0), retirement(1)
	first.Lapses-- // it would be chosen
	m := &member{0, a.founding, NewCouncil(a.founding, nil)}
	for nation := range 3 {
		m.take(a.signature(nation, first))
		m.take(a.signature(nation, second))
	}
	for nation := 1; nation < 4; nation++ {
		m.take(&msg.Minutes{Assents: []*msg.Signed{a.assent(msg.Assent_PREPARE, nation, second, 1, 1)}})
	}
	for nation := 1; nation < 3; nation++ {
		m.take(&msg.Minutes{Assents: []*msg.Signed{a.assent(msg.Assent_PREPARE, nation, first, 1, 2)}})
	}
	a.step(m, false)
	m.council = NewCouncil(m.charter, m.minutes())
	if next := m.council.Next(0, now, false, nil); next.GetStep() != msg.Assent_PREPARE || next.Ballot != 2 || msg.Digest(next.Amendment) != ID(second) {
		t.Errorf("after its COMMIT and a restart it would say %v", next)
	}
}

func TestALiarNeitherFloodsNorUsesUpTheBallots(t *testing.T) {
	a, wanted := found(t, 4), retirement(0)
	c := NewCouncil(a.founding, nil)
	for nation := range 3 {
		c.Take(a.signature(nation, wanted), now, anyone)
	}
	var flood []*msg.Minutes
	for i := range 3 * MaxSigned {
		junk := retirement(1)
		junk.Reason = fmt.Sprint(i)
		flood = append(flood, a.signature(3, junk))
		c.Take(flood[i], now, anyone)
	}
	c.Take(&msg.Minutes{Assents: []*msg.Signed{a.assent(msg.Assent_PREPARE, 3, wanted, 1, math.MaxUint32)}}, now, anyone)
	if next := c.Next(0, now, true, nil); len(c.Proposals()) != MaxSigned+1 || next.GetBallot() != 1 || msg.Digest(next.Amendment) != ID(wanted) {
		t.Errorf("it keeps %d texts, and would say %v", len(c.Proposals()), next)
	}
	forged, eternal := a.signature(3, retirement(2)), retirement(2)
	forged.Assents[0].Signature[0]++
	eternal.Lapses += LifeS
	for i, m := range append(flood, forged, a.signature(3, eternal), a.signature(3, retirement(9))) {
		if c.Take(m, now, anyone) != nil {
			t.Errorf("minutes %d were news", i)
		}
	}
}

func TestARulingNeedsAQuorumOfThePresentKeys(t *testing.T) {
	a := found(t, 4)
	public, private := charter.NewKey()
	replace := &msg.Amendment{Subject: &msg.Amendment_ReplaceKey{ReplaceKey: &msg.ReplaceKey{Nation: 0, Key: public, Mandate: 2}}}
	first := Enact(a.founding, replace, a.keys)
	c, err := Adopt(a.founding, first)
	if err != nil || c.Fingerprint() != a.founding.Fingerprint() || !c.Nations[0].FirstKey().Equal(a.founding.Nations[0].Key) {
		t.Fatalf("replacing a key: %v", err)
	}
	text, keys := retirement(0), []ed25519.PrivateKey{private, a.keys[1], a.keys[2]}
	ruling := func(assents ...*msg.Signed) []byte { return msg.Encode(&msg.Ruling{Amendment: text, Assents: assents}) }
	commit := func(nation int, ballot uint32) *msg.Signed {
		return a.assent(msg.Assent_COMMIT, nation, text, 2, ballot)
	}
	admitStale := &msg.Amendment{Subject: &msg.Amendment_AdmitNation{AdmitNation: &msg.AdmitNation{
		Name: "Havnor", Key: a.founding.Stations[0].Key, Replicas: []*msg.AdmitNation_Replica{{Key: a.founding.Stations[1].Key}},
	}}}
	backAgain := &msg.Amendment{Subject: &msg.Amendment_ReplaceKey{ReplaceKey: &msg.ReplaceKey{
		Succession: &msg.Succession{Electorate: 1}, Key: a.founding.Nations[0].Key, Mandate: 3,
	}}}
	for name, bad := range map[string][]byte{
		"the replaced key":      Enact(c, text, a.keys[:3]),
		"two of four":           Enact(c, text, keys[:2]),
		"one nation twice":      ruling(commit(1, 1), commit(2, 1), commit(2, 1)),
		"two ballots":           ruling(commit(1, 1), commit(2, 1), commit(3, 2)),
		"a PREPARE":             ruling(commit(1, 1), commit(2, 1), a.assent(msg.Assent_PREPARE, 3, text, 2, 1)),
		"another text":          ruling(commit(1, 1), commit(2, 1), a.assent(msg.Assent_COMMIT, 3, retirement(1), 2, 1)),
		"the same text again":   Enact(c, replace, keys),
		"an earlier electorate": Enact(c, admitStale, keys),
		"the old key back":      Enact(c, backAgain, keys),
	} {
		if next, err := Adopt(c, bad); err == nil || next != c {
			t.Errorf("a ruling with %s was adopted", name)
		}
	}
	second := Enact(c, text, keys)
	if _, err := Adopt(a.founding, second); !errors.Is(err, ErrNotYet) {
		t.Errorf("out of turn: %v", err)
	}
	if last, err := Follow(a.founding, first, first, second); err != nil || !last.Satellites[0].Retired || c.Satellites[0].Retired {
		t.Errorf("in turn: %v", err)
	}
}

func TestAnAddedSatelliteHasItsOwnDealAndTheFoundersKeepTheirs(t *testing.T) {
	a := found(t, 3)
	nationKey, _ := charter.NewKey()
	replicaKey, _ := charter.NewKey()
	c, err := Adopt(a.founding, Enact(a.founding, &msg.Amendment{Subject: &msg.Amendment_AdmitNation{AdmitNation: &msg.AdmitNation{
		Name: "Havnor", Key: nationKey, Replicas: []*msg.AdmitNation_Replica{{Key: replicaKey}},
	}}}, a.keys))
	for _, shares := range [][]int64{{0, 1, 0, 3}, {0, 0, 5}} {
		s := c.Satellites[0]
		s.Name, s.Shares = fmt.Sprint("Tern ", shares), shares
		if s.Key, _ = charter.NewKey(); err == nil {
			c, err = Adopt(c, Enact(c, &msg.Amendment{Subject: &msg.Amendment_AddSatellite{AddSatellite: PackSatellite(s)}}, a.keys))
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	const day = 24 * 3600
	if !slices.Equal(slices.Collect(c.Deal(0, 0, day)), slices.Collect(a.founding.Deal(0, 0, day))) || c.Share(0, 1, 0) != a.founding.Share(0, 1, 0) {
		t.Error("the founding deal has changed")
	}
	for satellite, percents := range map[int][4]int64{0: {33, 33, 33, 0}, 4: {0, 25, 0, 75}, 5: {0, 0, 100, 0}} {
		for nation, want := range percents {
			var seconds int64
			for block := range c.Dealt(satellite, nation, 0, day) {
				seconds += block.End - block.Start
			}
			if energy := c.Share(satellite, nation, 0).EnergyJ; seconds*100/day != want || energy*100/c.Satellites[satellite].Budget.EnergyJ != want {
				t.Errorf("nation %d has %d s a day and %d J of satellite %d, want %d%%", nation, seconds, energy, satellite, want)
			}
		}
	}
}

// News is committed, and orders wait while each text in it is checked against the whole charter.
func TestOnePollBringsNoMoreOfANationsSignaturesThanAreKept(t *testing.T) {
	a, flood := found(t, 4), new(msg.Minutes)
	for i := range 3 * MaxSigned {
		junk := retirement(1)
		junk.Lapses += int64(i)
		flood.Amendments, flood.Assents = append(flood.Amendments, junk), append(flood.Assents, a.assent(msg.Assent_SIGN, 3, junk, 0, 0))
	}
	wanted := a.signature(1, retirement(0))
	flood.Amendments, flood.Assents = append(flood.Amendments, wanted.Amendments...), append(flood.Assents, wanted.Assents...)
	c := NewCouncil(a.founding, nil)
	if news := c.Take(flood, now, anyone); len(news.Amendments) > MaxSigned+1 || c.Proposal(ID(retirement(0))) == nil {
		t.Errorf("%d texts are news, and the honest one is %v", len(news.Amendments), c.Proposal(ID(retirement(0))))
	}
}

func launch(c *charter.Charter) (s charter.Satellite) {
	s = c.Satellites[0]
	s.Name, s.Shares = "Tern", []int64{1}
	s.Key, _ = charter.NewKey()
	return s
}

func adding(s charter.Satellite) *msg.Amendment {
	return &msg.Amendment{Subject: &msg.Amendment_AddSatellite{AddSatellite: PackSatellite(s)}}
}

// A liar can have each of its new texts checked, within a command.
func TestCheckingATextIndexesNoFleet(t *testing.T) {
	c, _, err := charter.Reference(charter.Size{Satellites: 2400})
	if err != nil {
		t.Fatal(err)
	}
	s := launch(c)
	text := adding(s)
	if allocations := testing.AllocsPerRun(3, func() { err = Check(c, text) }); err != nil || allocations > 200 {
		t.Errorf("%v allocations, and %v", allocations, err)
	}
	namesake, sameKey := s, s
	namesake.Name, sameKey.Key = strings.ToUpper(c.Satellites[77].Name), c.Nations[2].Key
	if Check(c, adding(namesake)) == nil || Check(c, adding(sameKey)) == nil {
		t.Error("a name or a key that is in use was let through")
	}
}

// Processors may round differently, so all who take a ruling must do so without flying its orbit.
func TestOnlyASignerFliesAnOrbit(t *testing.T) {
	c := found(t, 3).founding
	s := launch(c)
	s.Orbit.Eccentricity = 0.5 // through the Earth
	s.Orbit.AnomalyDeg = 0
	if checked, flown := Check(c, adding(s)), CheckOrbit(adding(s)); checked != nil || flown == nil {
		t.Errorf("checked: %v; flown: %v", checked, flown)
	}
	if s.Orbit.Eccentricity = math.NaN(); Check(c, adding(s)) == nil {
		t.Error("elements out of range were let through")
	}
}

func BenchmarkCheckANewSatellite(b *testing.B) {
	c, _, _ := charter.Reference(charter.Size{Nations: 32, Satellites: 2400})
	for text := adding(launch(c)); b.Loop(); {
		_ = Check(c, text)
	}
}

func TestPacingALiarHoldsUpNobodyElse(t *testing.T) {
	a, flood := found(t, 4), new(msg.Minutes)
	for nation, texts := range map[int][]*msg.Amendment{3: {retirement(0), retirement(1), retirement(2)}, 1: {retirement(2)}} {
		for _, text := range texts {
			flood.Amendments, flood.Assents = append(flood.Amendments, text), append(flood.Assents, a.assent(msg.Assent_SIGN, nation, text, 0, 0))
		}
	}
	flood.Assents = append(flood.Assents, a.assent(msg.Assent_PREPARE, 3, retirement(2), 1, 1))
	news, c := NewCouncil(a.founding, nil).Take(flood, now, anyone), NewCouncil(a.founding, nil)
	RateLimit(news, func(nation int) bool { return nation != 3 })
	if c.Take(news, now, anyone); len(news.Amendments) != 1 || len(c.Proposals()) != 1 || c.Ballot(3) != 1 {
		t.Errorf("%d texts are let through, %d are open, and the liar is in ballot %d", len(news.Amendments), len(c.Proposals()), c.Ballot(3))
	}
}
