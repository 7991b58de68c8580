package governance

// A vote is saved when it comes, counts towards its motion's certificate for a month, and then lapses.

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/input"
	"accord.example/boreal/internal/rules/ledger/keyspace"
	"accord.example/boreal/internal/world/msg"
)

func voteKey(motion msg.Digest, voter int) []byte {
	return binary.BigEndian.AppendUint64(append(keyspace.Key(votePrefix), motion[:]...), uint64(voter))
}

// ErrNoVoice means that the nation's own vote lacks the key that has replaced its charter key.
var ErrNoVoice = input.Invalid("motion", "a vote needs the key of the nation's newest mandate: put it in the --mandate-keys folder of every replica")

// Tally saves a vote, and returns its motion if the vote is new.
func (g Council) Tally(s store.Store, voter int, signed *msg.Signed) (*Motion, error) {
	vote, err := g.mandates.OpenVote(signed)
	if err != nil {
		return nil, err
	}
	if int(vote.Voter) != voter {
		return nil, errors.New("a vote in another nation's name")
	}
	m := g.motions[escrow.MotionID(vote.Motion)]
	switch {
	case !g.voiced(vote) && voter == g.self:
		return nil, ErrNoVoice
	case !g.voiced(vote), !g.stands(vote, g.hour()), g.mandates.Void(vote.Motion):
		return nil, nil
	case m != nil && m.Votes[voter] != nil:
		// A second vote replaces the first if it is of a later hour, so that repeats can't flood the log. It also does if the first
		// is about to lapse, as by the voter's clock it may have already, or names a voice that has since been replaced.
		first := keyspace.Decode(m.Votes[voter].Body, new(msg.Vote))
		if m.Ruling != nil || vote.LastHour <= first.LastHour && g.stands(first, g.hour()+ClockSlackHours) && (!g.namesOldVoice(first) || g.namesOldVoice(vote)) {
			return nil, nil
		}
	case g.openVotes(voter) >= maxOpenVotes:
		return nil, input.Invalid("motion", "the nation has voted for %d motions that have not carried", maxOpenVotes)
	}
	m = g.motion(vote.Motion)
	m.Votes[voter] = signed.Bare()
	s.Set(voteKey(m.ID, voter), msg.Encode(m.Votes[voter]))
	g.noteOpposed(voteKey(m.ID, voter), vote)
	if voter == g.self {
		g.FindOpposition()
	}
	return m, nil
}

func (g *State) openVotes(voter int) (open int) {
	for _, m := range g.motions {
		if m.Votes[voter] != nil && m.Ruling == nil {
			open++
		}
	}
	return open
}

// stands reports whether a vote has not yet lapsed in some hour. A vote's age is worked out
// from its LastHour. One that is dated in the future doesn't stand, since it would never lapse.
func (g Council) stands(vote *msg.Vote, hour int64) bool {
	fresh := hour + g.charter.HorizonS/escrow.HourS
	return fresh-escrow.VoteLifeHours <= vote.LastHour && vote.LastHour <= fresh+ClockSlackHours
}

// LapseVotes drops the votes that have waited too long or whose key has been replaced, and the motions
// that this leaves with none. It returns the near misses that are news, and whether a vote of the nation's own has lapsed.
func (g Council) LapseVotes(s store.Store) (nearMisses []*msg.Certificate, own bool) {
	for _, m := range g.Motions() {
		for voter, signed := range m.Votes {
			if signed == nil || m.Ruling != nil {
				continue
			}
			if vote := keyspace.Decode(signed.Body, new(msg.Vote)); !g.stands(vote, g.hour()) || !g.voiced(vote) {
				if g.nearMisses.enough(m.Motion, m.voters()) {
					votes := &msg.Certificate{Votes: slices.DeleteFunc(slices.Clone(m.Votes), func(v *msg.Signed) bool { return v == nil })}
					if news, _ := g.TakeNearMiss(s, votes); news != nil { // each vote was checked when it came
						nearMisses = append(nearMisses, news)
					}
				}
				if voter == g.self {
					s.Set(lapsedKey(m.ID), msg.Encode(signed))
					g.keepLapsed(signed)
					own = true
				}
				m.Votes[voter] = nil
				s.Delete(voteKey(m.ID, voter))
				delete(g.opposed, string(voteKey(m.ID, voter)))
			}
		}
		if m.voters() == 0 && m.Ruling == nil {
			delete(g.motions, m.ID)
		}
	}
	return nearMisses, own
}

func (m *Motion) voters() (n int) {
	for _, signed := range m.Votes {
		if signed != nil {
			n++
		}
	}
	return n
}

// Certificate returns a motion's, if it has not carried yet, votes alone can carry it, and they do. Otherwise it returns nil.
func (g Council) Certificate(m *Motion) *msg.Certificate {
	if m.Ruling != nil || g.mandates.Sequenced(m.Motion) {
		return nil
	}
	if votes := g.majorityFor(m); votes != nil {
		return &msg.Certificate{Votes: votes}
	}
	return nil
}

// majorityFor returns those of a motion's votes that count together, if they are a majority.
func (g Council) majorityFor(m *Motion) (votes []*msg.Signed) {
	if m.voters() < g.charter.Majority() {
		return nil
	}
	var credible []*msg.Vote
	for _, signed := range m.Votes {
		if vote := keyspace.Decode(signed.GetBody(), new(msg.Vote)); signed != nil && g.mandates.KnowsVoices(vote) {
			credible = append(credible, vote)
		}
	}
	for _, vote := range withoutDisowned(credible) {
		votes = append(votes, m.Votes[vote.Voter])
	}
	if len(votes) < g.charter.Majority() {
		return nil
	}
	return votes
}

// voiced reports whether a checked vote bears the key that speaks for its voter now.
func (g Council) voiced(vote *msg.Vote) bool {
	return msg.Endorsed(vote.Endorsements, g.mandates.Voices().Of(int(vote.Voter)))
}

// namesOldVoice reports whether a checked vote names a key that isn't its nation's voice now. If that key is lost, the vote
// can't count beside that nation's.
func (g Council) namesOldVoice(vote *msg.Vote) bool {
	return slices.ContainsFunc(vote.Voices, func(v *msg.Voice) bool {
		return !slices.ContainsFunc(g.mandates.Voices().Of(int(v.Nation)), func(key ed25519.PublicKey) bool { return key.Equal(ed25519.PublicKey(v.Key)) })
	})
}

// withoutDisowned returns votes that can make a certificate together. Open votes all bear their present voices, so
// one that disowns another names an old voice. It is left out instead if that keeps more, or one liar could strike out many.
func withoutDisowned(votes []*msg.Vote) []*msg.Vote {
	without := func(clash func(vote, other *msg.Vote) bool) []*msg.Vote {
		return slices.DeleteFunc(slices.Clone(votes), func(vote *msg.Vote) bool {
			return slices.ContainsFunc(votes, func(other *msg.Vote) bool { return clash(vote, other) })
		})
	}
	kept := without(func(vote, other *msg.Vote) bool { return escrow.Disowns(other, vote) })
	if others := without(escrow.Disowns); len(others) > len(kept) {
		return others
	}
	return kept
}

// StoredVotes yields a nation's votes in a store.
func StoredVotes(r store.Reader, voter int) iter.Seq[*msg.Signed] {
	return func(yield func(*msg.Signed) bool) {
		for signed := range keyspace.Records[msg.Signed](keyspace.Scan(r, votePrefix)) {
			if int(keyspace.Decode(signed.Body, new(msg.Vote)).Voter) == voter && !yield(signed) {
				return
			}
		}
	}
}
