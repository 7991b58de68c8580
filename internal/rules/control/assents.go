package control

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"time"

	"accord.example/boreal/internal/rules/amend"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const (
	// If a quorum has been in the first ballot for ballotTimeout with no decision, the ballot counts as split. That
	// is time for a few polls. Each later ballot gets one ballotTimeout more, up to longestBallot, so that one
	// finishes even over slow links.
	ballotTimeout = 4 * time.Second
	longestBallot = time.Minute
	assentEvery   = 200 * time.Millisecond
)

// An assenter signs the nation's assents in the ballots that put amendments in order, and its pledges.
type assenter struct {
	*Leader
	full   [2]uint32 // the edition and ballot that a quorum was last seen to have reached
	fullAt time.Duration
}

func (c *assenter) Step(now time.Duration, last ledger.Result) ChoreStep {
	failed := func(err error) ChoreStep {
		return ChoreStep{Err: fmt.Errorf("an amendment waits for this nation's assent: %w", err), Rest: 10 * time.Second}
	}
	if last.Err != nil && !errors.Is(last.Err, ledger.ErrOvertaken) {
		return ChoreStep{Rest: time.Second}
	}
	var next *msg.Assent
	var edition *charter.Charter
	self, balloting := c.config.Nation, false
	c.config.Look(func(l *ledger.Ledger) {
		council := l.Council()
		edition, balloting = l.Charter(), council.Ballot(self) > 0
		at := [2]uint32{uint32(edition.Edition()), council.Ballot(self)}
		if council.QuorumInBallot(self) && c.full != at {
			c.full, c.fullAt = at, now
		}
		next = l.NextAssent(c.full == at && now-c.fullAt >= min(time.Duration(at[1])*ballotTimeout, longestBallot))
	})
	switch {
	case next == nil && balloting:
		return ChoreStep{Rest: assentEvery}
	case next == nil:
		return ChoreStep{Until: func(l *ledger.Ledger) bool { return l.NextAssent(false) != nil }}
	}
	key, err := c.config.Key(edition.Nations[self].Key)
	if err != nil {
		return failed(err)
	}
	return ChoreStep{Propose: &ledger.Command{Does: &ledger.Command_Assent{Assent: &msg.Minutes{Assents: []*msg.Signed{c.accord.Sign(key, next)}}}}}
}

// SignAmendment returns the command with which an administrator signs a text.
func SignAmendment(accord msg.Accord, nation int, key ed25519.PrivateKey, a *msg.Amendment) *ledger.Command {
	id := amend.ID(a)
	signed := accord.Sign(key, &msg.Assent{Step: msg.Assent_SIGN, Nation: int32(nation), Amendment: id[:]})
	return &ledger.Command{Does: &ledger.Command_Assent{Assent: &msg.Minutes{Amendments: []*msg.Amendment{a}, Assents: []*msg.Signed{signed}}}}
}

// FilterMinutes returns the command that takes in what is new in a partner's minutes, or nil if nothing is.
// Signatures are checked here, so that neither forgeries nor repeats reach Raft. If there are new rulings, only they
// are taken. The rest must be checked against the charter that they make, and comes again with the next poll.
func FilterMinutes(look func(func(*ledger.Ledger)), m *msg.Minutes) (*ledger.Command, error) {
	var council *amend.Council
	var c *charter.Charter
	var self int
	var now int64
	if look(func(l *ledger.Ledger) { council, c, self, now = l.Council().Clone(), l.Charter(), l.Nation(), l.Now() }); council == nil {
		return nil, errNoLedger
	}
	var news *msg.Minutes
	next, err := amend.Follow(c, m.GetRulings()[:min(len(m.GetRulings()), msg.MaxSegmentRulings)]...)
	if next != c {
		news = &msg.Minutes{Rulings: amend.Since(next, c.Edition(), math.MaxInt)}
	} else if news = council.Take(m, now, func(nation int) bool { return nation != self }); news == nil {
		return nil, err
	}
	return &ledger.Command{Does: &ledger.Command_Minutes{Minutes: news}}, err
}
