// Package governance is the part of a nation's ledger that keeps the motions to revoke and grant mandates, the votes for them,
// and the rulings that they become.
//
// It promises that a certificate is made only of a majority's votes that may count together, that a vote which
// has not carried lapses, and that the nation remembers a lapsed vote of its own until no partner can have counted it.
// It publishes nothing and knows of no order: the ledger passes on what it returns, and acts on each ruling.
//
// proposals.go words a motion, votes.go counts the votes, overtaking.go passes them on, and agenda.go says which motion
// should next get a place in package sequence. lapsed.go and near_misses.go are for votes that didn't carry, and
// opposition.go for what follows from a vote to revoke before it has.
package governance

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/keyspace"
	"accord.example/boreal/internal/rules/roster"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Its part of the ledger's store.
const (
	votePrefix     = 'v' // motion, voter: Signed vote
	lapsedPrefix   = 'w' // motion: the nation's own lapsed Signed vote, until it is known not to have carried
	rulingPrefix   = 'c' // record: Certificate
	nearMissPrefix = 'A' // motion: a Certificate with too few votes, until a renewal has voided them
)

const (
	// maxOpenVotes bounds one nation's votes for motions that have not carried.
	maxOpenVotes = 1024
	// ClockSlackHours is how far apart two nations may date a vote.
	ClockSlackHours = 24
	// maxMandateStep keeps a motion from using up a nation's numbers. It leaves room to pass over every liar's open motions.
	maxMandateStep = 64 * maxOpenVotes
)

// A Motion is a proposal, and the votes for it that this nation has seen.
type Motion struct {
	ID     msg.Digest
	Motion *msg.Motion
	Votes  []*msg.Signed // by voter; nil for a nation that has not voted
	// Ruling is set once it has carried.
	Ruling *escrow.Ruling
}

// State is all that a nation knows of motions.
type State struct {
	charter    *charter.Charter // only for what no roster changes: the nations, their witnesses and the horizon
	self       int
	mandates   *escrow.Mandates
	motions    map[msg.Digest]*Motion
	lapsed     map[msg.Digest]*Motion // with the nation's own vote only
	opposing   []*msg.Vote            // its own votes to revoke
	opposed    map[string]*msg.Vote   // the saved votes to revoke it, by their keys in the store
	nearMisses *nearMisses
}

// Load reads a nation's from its store, which may be empty.
func Load(c *charter.Charter, self int, r store.Reader) *State {
	g := &State{charter: c, self: self, mandates: escrow.NewMandates(c), motions: map[msg.Digest]*Motion{}, opposed: map[string]*msg.Vote{}}
	for k, value := range keyspace.Scan(r, votePrefix) {
		signed := keyspace.Decode(value, new(msg.Signed))
		vote := keyspace.Decode(signed.Body, new(msg.Vote))
		g.motion(vote.Motion).Votes[vote.Voter] = signed
		g.noteOpposed(k, vote)
	}
	g.loadLapsed(r)
	for _, value := range keyspace.Scan(r, rulingPrefix) {
		if ruling, _ := g.mandates.Add(keyspace.Decode(value, new(msg.Certificate))); ruling != nil {
			g.carry(ruling)
		}
	}
	g.dropVoid()
	g.nearMisses = loadNearMisses(c, self, g.mandates, r)
	g.FindOpposition()
	return g
}

// A Council is the State at one moment, with what else a vote depends on.
type Council struct {
	*State
	now     int64
	rosters *roster.Set
}

// At returns the Council at a mission time.
func (g *State) At(now int64, rosters *roster.Set) Council {
	return Council{g, now, rosters}
}

func (g Council) hour() int64 { return g.now / escrow.HourS }

// horizonHour is the date of a vote that is cast now.
func (g Council) horizonHour() int64 { return (g.now + g.charter.HorizonS) / escrow.HourS }

// Mandates says who may command what, by the rulings. It is the same value for as long as the State is, and only Rule changes it.
func (g *State) Mandates() *escrow.Mandates { return g.mandates }

// Motions returns those that have carried or are open, by id. The caller must not change them.
func (g *State) Motions() (motions []*Motion) {
	for _, id := range slices.SortedFunc(maps.Keys(g.motions), msg.Digest.Compare) {
		motions = append(motions, g.motions[id])
	}
	return motions
}

// dropVoid forgets the motions that a ruling in the sequence has voided, and returns the keys of their votes in the store.
func (g *State) dropVoid() (votes [][]byte) {
	for _, m := range g.Motions() {
		if !g.mandates.Void(m.Motion) {
			continue
		}
		delete(g.motions, m.ID)
		for voter := range m.Votes {
			votes = append(votes, voteKey(m.ID, voter))
			delete(g.opposed, string(voteKey(m.ID, voter)))
		}
	}
	return votes
}

func (g *State) motion(m *msg.Motion) *Motion {
	id := escrow.MotionID(m)
	if g.motions[id] == nil {
		g.motions[id] = &Motion{ID: id, Motion: m, Votes: make([]*msg.Signed, len(g.charter.Nations))}
	}
	return g.motions[id]
}

// carry marks a motion as carried. The certificate may have arrived before the votes themselves, so
// any that are missing are taken from it.
func (g *State) carry(ruling *escrow.Ruling) {
	m := g.motion(ruling.Motion)
	m.Ruling = ruling
	for _, signed := range ruling.Certificate.Votes {
		if voter := keyspace.Decode(signed.Body, new(msg.Vote)).Voter; m.Votes[voter] == nil {
			m.Votes[voter] = signed
		}
	}
}

// Rule takes in a certificate from any source. If it is new, it is saved under a record's number, and its ruling is returned.
// The caller then calls LapseVotes if the ruling has changed a voice, and FindOpposition.
func (g *State) Rule(s store.Store, certificate *msg.Certificate, record uint64) (*escrow.Ruling, error) {
	ruling, err := g.mandates.Add(certificate)
	if ruling == nil {
		return nil, err
	}
	s.Set(keyspace.Key(rulingPrefix, record), msg.Encode(ruling.Certificate))
	g.carry(ruling)
	g.nearMisses.settle(s, ruling)
	if ruling.Certificate.Ruling != nil {
		for _, vote := range g.dropVoid() {
			s.Delete(vote)
		}
	}
	return ruling, nil
}

// Describe puts a motion into words, for the audit trail.
func (g Council) Describe(m *msg.Motion) string {
	verb, where := strings.ToLower(m.Kind.String()), "all satellites"
	if len(m.Satellites) > 0 {
		where = fmt.Sprintf("%d satellites", len(m.Satellites))
	}
	return fmt.Sprintf("%s mandate %d of %s on %s", verb, m.Mandate, g.charter.Nations[m.Nation].Name, where)
}
