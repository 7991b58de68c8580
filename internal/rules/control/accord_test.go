package control

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/antenna"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const (
	hourS     = escrow.HourS
	roundTrip = 80 * time.Millisecond
	// scheduledHours is how far the timetables reach.
	scheduledHours = 12
)

// An accord is some nations' ledgers and Brokers. Commits take no time, and every mirror is
// exact. Mission time stands still, and no log is read, unless a test says so.
type accord struct {
	t       testing.TB
	charter *charter.Charter
	keys    *charter.Keyring
	members []*member

	now     time.Duration
	mission int64
	cut     map[int]bool          // the nations that nobody hears
	lateBy  map[int]time.Duration // what each lender adds to a round trip
	lost    map[link]bool         // nothing crosses these
	letters []posted              // on their way
	asks    []posted              // all that were sent
	// reply answers an ask. If it returns nil, no answer arrives.
	reply func(posted) *msg.Answer
}

type link struct{ from, to int }

type posted struct {
	OutgoingAsk
	borrower int
	due      time.Duration
}

type member struct {
	*accord
	nation int
	saved  *store.Memory
	ledger *ledger.Ledger
	// Its mirror's claims are not read: Used and Claimed are exact.
	*mirror.Mirror
	mirrored  *store.Memory
	holdings  lending.Holdings
	incidents []ledger.Incident
	broker    *Broker
	told      map[string]ledger.Result // by order
}

// newAccord founds one, and starts its first few nations.
func newAccord(t testing.TB, size charter.Size, started int) *accord {
	c, keys, err := charter.Reference(size)
	a := &accord{t: t, charter: c, keys: keys, cut: map[int]bool{}, lost: map[link]bool{}, lateBy: map[int]time.Duration{}}
	a.must(err)
	a.mission = c.Start.Unix()
	a.reply = a.honestly
	for nation := range started {
		m, planner := a.member(nation, store.NewMemory()), antenna.NewPlanner(c, nation)
		var earlier []antenna.Contact
		for ahead := range int64(scheduledHours) {
			contacts := planner.Hour(a.hour(ahead), earlier)
			earlier = append(earlier, contacts...)
			a.must(m.commit(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: antenna.Timetable(a.hour(ahead), contacts)}}).Err)
		}
		a.members = append(a.members, m)
	}
	return a
}

func (a *accord) member(nation int, saved *store.Memory) *member {
	l, err := ledger.Load(a.charter, nation, saved)
	a.must(err)
	m := &member{accord: a, nation: nation, saved: saved, ledger: l, broker: NewBroker(a.charter), told: map[string]ledger.Result{}, mirrored: store.NewMemory()}
	m.Mirror = mirror.New(a.charter, nation, m.mirrored, func(write func(store.Store)) { write(m.mirrored) })
	return m
}

// restarted is another replica of the nation, which has only what is on disk.
func (m *member) restarted() *member { return m.member(m.nation, m.saved.Clone()) }

func (a *accord) must(err error) {
	if a.t.Helper(); err != nil {
		a.t.Fatal(err)
	}
}

// hour counts from the Accord's first.
func (a *accord) hour(ahead int64) int64 { return a.charter.Start.Unix()/hourS + ahead }

func (m *member) Used(nation, satellite int, hour int64) mirror.Use {
	used := m.members[nation].ledger.Claimed(satellite, hour).Budget
	return mirror.Use{EnergyJ: used.EnergyJ, StorageMB: used.StorageMB}
}

func (m *member) Claimed(nation, satellite int, hour int64) escrow.Runs {
	return m.members[nation].ledger.Claimed(satellite, hour).Time
}

func (m *member) view() lending.View {
	return lending.View{
		Ledger: m.ledger, Mirror: m, Holdings: &m.holdings,
		Hears:   func(nation int) bool { return nation < len(m.members) && !m.cut[nation] },
		Relayed: func(nation int) bool { return m.lost[link{nation, m.nation}] && !m.cut[nation] },
	}
}

func (m *member) commit(command *ledger.Command) ledger.Result {
	outcome := m.ledger.Apply(m.saved, &ledger.Batch{Now: m.mission, Commands: []*ledger.Command{command}})
	for id, result := range outcome.Released {
		if _, twice := m.told[id]; twice {
			m.t.Errorf("order %s is answered twice", id)
		}
		m.told[id] = result
	}
	if m.incidents = append(m.incidents, outcome.Incidents...); Concerns(outcome) {
		m.broker.Applied(outcome)
	}
	return outcome.Results[0]
}

func (m *member) submit(s *ledger.Submit) ledger.Result {
	return m.commit(&ledger.Command{By: "desk", Does: &ledger.Command_Submit{Submit: s}})
}

func (m *member) key(ed25519.PublicKey) (ed25519.PrivateKey, error) {
	return m.keys.Nations[m.nation], nil
}

// lend does all that a lender does for an ask.
func (m *member) lend(borrower int, ask *msg.Ask) *msg.Answer {
	commands, err := m.broker.Lend(m.view(), borrower, ask)
	m.must(err)
	results := make([]ledger.Result, len(commands))
	for i, command := range commands {
		if command != nil {
			results[i] = m.commit(command)
		}
	}
	answer, err := m.broker.Answer(m.view(), borrower, ask, results).Sign(m.charter.Fingerprint(), m.key, 0)
	m.must(err)
	return answer
}

// honestly carries a letter and its answer as the links allow. A relayed one takes no longer.
func (a *accord) honestly(p posted) *msg.Answer {
	joined := func(one, other int) bool { return !a.lost[link{one, other}] && !a.lost[link{other, one}] }
	lender := a.members[p.Lender]
	if p.Relayed == nil {
		if !joined(p.borrower, p.Lender) {
			return nil
		}
		return lender.lend(p.borrower, p.Ask)
	}
	via := int(p.Relayed.Via)
	if !joined(p.borrower, via) || !joined(via, p.Lender) || !a.members[via].broker.PassesOn(a.now, p.borrower, p.Lender) {
		return nil
	}
	r, err := lender.broker.AdmitRelayed(a.now, via, a.signed(p.borrower, p.Relayed), lender.peek)
	a.must(err)
	return lender.lend(int(r.Borrower), r.Ask)
}

func (m *member) peek(read func(*ledger.Ledger) error) error { return read(m.ledger) }

func (a *accord) signed(nation int, r msg.Record) *msg.Signed {
	return msg.Accord(a.charter.Fingerprint()).Sign(a.keys.Nations[nation], r)
}

// hear has a partner publish its deeds, and reads its logs to the end, and collects.
func (m *member) hear(partner *member) {
	signer := deedSigner{NewLeader(LeaderConfig{
		Charter: m.charter, Nation: partner.nation, Key: partner.key, Look: func(read func(*ledger.Ledger)) { read(partner.ledger) },
	})}
	if publish := signer.Step(0, ledger.Result{}).Propose; publish != nil {
		partner.commit(publish)
	}
	for log := (chain.Log{Nation: partner.nation, Kind: msg.Log_AUTHORITY}); ; {
		after, _ := log.End(m.saved)
		chunk := log.Publish(partner.saved, m.charter, m.keys.Nations[partner.nation], after, 0)
		if len(chunk.Entries) == 0 {
			break
		}
		m.must(m.commit(&ledger.Command{Does: &ledger.Command_Hear{Hear: &ledger.Hear{Nation: int32(partner.nation), Chunk: chunk}}}).Err)
	}
	for log, grows := (chain.Log{Nation: partner.nation, Kind: msg.Log_CLAIMS}), true; grows; {
		after, _ := log.End(m.mirrored)
		e, refused, err := m.Accept(partner.nation, log.Publish(partner.saved, m.charter, m.keys.Nations[partner.nation], after, 0))
		m.must(err)
		if grows = e.Grows(); refused != nil {
			m.incidents = append(m.incidents, ledger.Incident{Nation: partner.nation, Err: refused})
		}
	}
	for collector := m.collector(); m.collect(collector) != nil; {
	}
}

func (m *member) collector() Chore {
	return NewCollector(LeaderConfig{
		Charter: m.charter, Nation: m.nation, Look: func(read func(*ledger.Ledger)) { read(m.ledger) }, Mirror: func(read func(*mirror.Mirror)) { read(m.Mirror) },
	})
}

// collect lets a collector look once, and returns what it had committed.
func (m *member) collect(collector Chore) *ledger.Collect {
	command := collector.Step(0, ledger.Result{}).Propose
	if command != nil {
		collector.Step(0, m.commit(command))
	}
	return command.GetCollect()
}

// revoke has some nations vote for a motion, and everyone hear them.
func (a *accord) revoke(motion *msg.Motion, voters ...int) {
	for _, voter := range voters {
		m := a.members[voter]
		heard, _ := Heard(a.charter, m.Mirror, int(motion.Nation), m.ledger.Now())
		vote, inventory, err := m.ledger.Ballot(motion, heard)
		a.must(err)
		signed := msg.Accord(a.charter.Fingerprint()).Sign(a.keys.Nations[voter], vote)
		for _, command := range append(inventory, &ledger.Command{Does: &ledger.Command_Vote{Vote: signed}}) {
			a.must(m.commit(command).Err)
		}
		for _, other := range a.members {
			if other != m {
				other.hear(m)
			}
		}
	}
}

// step steps the nation's Broker until it rests.
func (m *member) step() {
	for steps := 0; ; steps++ {
		step := m.broker.Step(m.now, m.view())
		for _, command := range step.Propose {
			m.commit(command)
			m.broker.Proposed(command)
		}
		for _, letter := range step.Send {
			p := posted{letter, m.nation, m.now + roundTrip + m.lateBy[letter.Lender]}
			m.letters, m.asks = append(m.letters, p), append(m.asks, p)
			slices.SortStableFunc(m.letters, func(a, b posted) int { return cmp.Compare(a.due, b.due) })
		}
		if step.Rest > 0 && len(step.Propose) == 0 {
			return
		}
		if steps > 100_000 {
			m.t.Fatal("the Broker never rests")
		}
	}
}

// pass lets some wall time go by.
func (a *accord) pass(wait time.Duration) {
	for end := a.now + wait; a.now < end; a.now += time.Millisecond {
		for ; len(a.letters) > 0 && a.letters[0].due <= a.now; a.letters = slices.Delete(a.letters, 0, 1) {
			p := a.letters[0]
			if answer := a.reply(p); answer != nil {
				m := a.members[p.borrower]
				m.broker.Answered(a.now, p.Lender, answer, OpenDeeds(a.charter, m.ledger.Mandates(), answer))
			}
		}
		for _, m := range a.members {
			m.step()
		}
	}
}
