package station

import (
	"errors"
	"slices"

	"accord.example/boreal/internal/world/msg"
)

// A satellite runs an owner's orders only near a time that the owner has signed, and only a reply
// that goes up promptly is fresh enough. Anyone can make the satellite ask an owner again, and can keep
// the antenna busy for as long as its own share lasts. So a reply that is still waiting gives way to
// its owner's next, and costs nothing. And the brief ones, which give just the time, go first
// and have an allowance of their own, which longer ones can't use up.
//
// The certificates in a longer reply may take half of that allowance. No grant could count on them, and
// they would otherwise push a small owner's commands out of its share.

// briefBytes is enough for a segment that has no commands or certificates.
const briefBytes = 512

// A reply waits for the antenna. Each owner has at most a brief one and a longer one.
type reply struct {
	nation  int
	brief   bool
	segment *msg.Signed
	// What a longer one has taken of its owner's share, and of its brief replies.
	bytes  int64
	briefs int
}

func certificateBytes(signed *msg.Signed) int {
	segment, _ := msg.DecodeSegment(signed) // one that makes no sense has none
	return (&msg.Segment{Certificates: segment.GetCertificates()}).SizeVT()
}

func isBrief(signed *msg.Signed) bool {
	if signed.WireBytes() > briefBytes {
		return false
	}
	segment, err := msg.DecodeSegment(signed)
	return err == nil && len(segment.Commands) == 0
}

// Reply finds room for an owner's reply in a contact that is under way, and keeps it for NextReply.
// If there is none, it tries the shorter ones in turn.
func (p *Planner) Reply(now int64, contact *msg.Contact, nation int, segment *msg.Signed, shorter ...*msg.Signed) error {
	err := p.reply(now, contact, nation, segment)
	for i := 0; i < len(shorter) && errors.Is(err, ErrNoRoom); i++ {
		err = p.reply(now, contact, nation, shorter[i])
	}
	return err
}

func (p *Planner) reply(now int64, contact *msg.Contact, nation int, segment *msg.Signed) error {
	s := p.slots[slotKey{contact.Satellite, contact.Start}]
	if s == nil || s.plan == nil || now < contact.Start || now >= contact.End {
		return ErrNoContact
	}
	if segment.WireBytes() == 0 {
		return ErrMalformed
	}
	r := reply{nation: nation, brief: isBrief(segment), segment: segment.Bare()}
	i := slices.IndexFunc(s.replies, func(other reply) bool { return other.nation == nation && other.brief == r.brief })
	switch {
	case !r.brief:
		unsent, briefs := load{}, s.briefs[nation]
		if i >= 0 {
			unsent, briefs = load{1, s.replies[i].bytes}, briefs-s.replies[i].briefs
		}
		free := min(certificateBytes(segment), max(maxExtras/2-briefs, 0)*briefBytes)
		r.bytes, r.briefs = int64(segment.WireBytes()-free), (free+briefBytes-1)/briefBytes
		if !p.squeezeIn(s, nation, r.bytes, unsent) {
			return ErrNoRoom
		}
		s.briefs[nation] = briefs + r.briefs
	case i >= 0:
	case s.briefs[nation] == maxExtras:
		return ErrNoRoom
	default:
		s.briefs[nation]++
	}
	if i >= 0 {
		s.replies[i] = r
	} else {
		s.replies = append(s.replies, r)
	}
	return nil
}

// NextReply hands over the reply that should go up next in a contact, or nil.
func (p *Planner) NextReply(contact *msg.Contact) *msg.Signed {
	s := p.slots[slotKey{contact.Satellite, contact.Start}]
	if s == nil || len(s.replies) == 0 {
		return nil
	}
	i := max(slices.IndexFunc(s.replies, func(r reply) bool { return r.brief }), 0)
	segment := s.replies[i].segment
	s.replies = slices.Delete(s.replies, i, i+1)
	return segment
}
