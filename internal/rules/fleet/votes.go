package fleet

import (
	"encoding/binary"
	"fmt"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// votePrefix is its part of a nation's store. By nation: its FleetVote.
const votePrefix = '8'

// Votes are each nation's latest. A nation has one at a time, so a proposal that gets no majority holds up no other.
type Votes struct{ byNation []vote }

type vote struct {
	*msg.FleetVote
	id msg.Digest
}

// A Proposal is a next change, and the nations whose votes for it stand.
type Proposal struct {
	ID     msg.Digest
	Change *msg.FleetChange
	Voters []int
}

func voteKey(nation int) []byte {
	return binary.BigEndian.AppendUint16([]byte{votePrefix}, uint16(nation))
}

// LoadVotes reads those of so many nations from a store, which may be empty.
func LoadVotes(nations int, r store.Reader) *Votes {
	v := &Votes{make([]vote, nations)}
	for key, value := range r.Scan(voteKey(0), voteKey(nations)) {
		saved := new(msg.FleetVote)
		if err := saved.UnmarshalVT(value); err != nil {
			panic(fmt.Errorf("%w: in a vote on the fleet: %w", store.ErrDamaged, err))
		}
		v.byNation[binary.BigEndian.Uint16(key[1:])] = vote{saved, ID(saved.Change)}
	}
	return v
}

// Take saves a nation's vote, if that is for the next change.
func (v *Votes) Take(s store.Store, f *Fleet, nation int, cast *msg.FleetVote) error {
	if cast.GetChange().GetNumber() != f.Next() {
		return nil
	}
	if err := f.Check(cast.Change); err != nil {
		return fmt.Errorf("a vote to change the fleet: %w", err)
	}
	v.byNation[nation] = vote{cast, ID(cast.Change)}
	s.Set(voteKey(nation), msg.Encode(cast))
	return nil
}

// Forget drops a nation's vote, which may be a thief's.
func (v *Votes) Forget(s store.Store, nation int) {
	v.byNation[nation] = vote{}
	s.Delete(voteKey(nation))
}

// Of returns a nation's vote if that stands in some hour, or nil.
func (v *Votes) Of(f *Fleet, nation int, hour int64) *msg.FleetVote {
	const clockSlackHours = 24
	cast := v.byNation[nation].FleetVote
	if cast.GetChange().GetNumber() != f.Next() || cast.Hour < hour-escrow.VoteLifeHours || cast.Hour > hour+clockSlackHours {
		return nil
	}
	return cast
}

// Open returns the proposals that have votes in some hour.
func (v *Votes) Open(f *Fleet, hour int64) (open []Proposal) {
	for nation, cast := range v.byNation {
		if v.Of(f, nation, hour) == nil {
			continue
		}
		i := slices.IndexFunc(open, func(p Proposal) bool { return p.ID == cast.id })
		if i < 0 {
			i, open = len(open), append(open, Proposal{ID: cast.id, Change: cast.Change})
		}
		open[i].Voters = append(open[i].Voters, nation)
	}
	return open
}

// Choice returns the subject of the proposal that has a majority, or nil.
func (v *Votes) Choice(f *Fleet, hour int64) []byte {
	for _, p := range v.Open(f, hour) {
		if len(p.Voters) >= f.edition.Majority() {
			return Subject(p.Change)
		}
	}
	return nil
}
