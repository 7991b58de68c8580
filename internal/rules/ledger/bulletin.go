package ledger

import (
	"cmp"
	"errors"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// A bulletin lets votes and certificates overtake any backlog in the authority logs. They are signed, so they may be
// taken in any order and from anyone.

// These bound one bulletin.
const (
	bulletinNotices = 256
	bulletinBytes   = 1 << 20
)

// Bulletin returns the certificates, and all nations' open votes. If they are too many, each
// nation's newest go first, so that no flood of votes from one crowds out another's.
func (l *Ledger) Bulletin() (bulletin []*msg.Notice) {
	type item struct {
		notice   *msg.Notice
		lastHour int64
	}
	// A queue for the rulings on each nation, and then one for the votes of each.
	nations := len(l.charter.Nations)
	queues := make([][]item, 2*nations)
	for _, m := range l.Motions() {
		if r := m.Ruling; r != nil {
			notice := &msg.Notice{About: &msg.Notice_Certificate{Certificate: r.Certificate}}
			queues[m.Motion.Nation] = append(queues[m.Motion.Nation], item{notice, r.LastHour})
			continue
		}
		for voter, signed := range m.Votes {
			if signed != nil {
				notice := &msg.Notice{About: &msg.Notice_Vote{Vote: signed}}
				queues[nations+voter] = append(queues[nations+voter], item{notice, decode(signed.Body, new(msg.Vote)).LastHour})
			}
		}
	}
	for _, queue := range queues {
		slices.SortStableFunc(queue, func(a, b item) int { return cmp.Compare(b.lastHour, a.lastHour) })
	}
	for turn, more := 0, true; more && turn < bulletinNotices; turn++ {
		more = false
		for _, queue := range queues {
			if turn < len(queue) {
				bulletin, more = append(bulletin, queue[turn].notice), true
			}
		}
	}
	return withinBounds(bulletin)
}

func withinBounds(bulletin []*msg.Notice) []*msg.Notice {
	bytes := 0
	for i, notice := range bulletin {
		if bytes += notice.SizeVT(); i == bulletinNotices || bytes > bulletinBytes {
			return bulletin[:i]
		}
	}
	return bulletin
}

// FilterBulletin returns a partner's bulletin without the votes that this ledger has already or would not keep. It
// checks no signature.
func (l *Ledger) FilterBulletin(bulletin []*msg.Notice) (sifted []*msg.Notice) {
	full := make([]bool, len(l.charter.Nations))
	for voter := range full {
		full[voter] = l.openVotes(voter) >= maxOpenVotes
	}
	for _, notice := range withinBounds(bulletin) {
		if vote, err := l.partnersVote(notice.GetVote()); err == nil {
			m := l.motions[escrow.MotionID(vote.Motion)]
			if m != nil && m.Votes[vote.Voter] != nil || full[vote.Voter] || !l.stands(vote, l.hour()) {
				continue
			}
		} else if notice.GetCertificate() == nil {
			continue
		}
		sifted = append(sifted, notice)
	}
	return sifted
}

// partnersVote decodes a vote. One in this nation's own name is refused: only its administrators cast those.
func (l *Ledger) partnersVote(signed *msg.Signed) (*msg.Vote, error) {
	vote := new(msg.Vote)
	err := msg.Decode(signed.GetBody(), vote)
	if voter := int(vote.Voter); err != nil || vote.Motion == nil || voter < 0 || voter >= len(l.charter.Nations) || voter == l.self {
		return nil, errors.New("it is not a partner's vote")
	}
	return vote, nil
}

// takeVote takes in a vote from a bulletin.
func (l *Ledger) takeVote(signed *msg.Signed) error {
	vote, err := l.partnersVote(signed)
	if err != nil {
		return err
	}
	m, err := l.saveVote(int(vote.Voter), signed)
	if m != nil {
		l.countVotes(m)
	}
	return err
}
