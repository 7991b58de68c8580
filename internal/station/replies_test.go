package station

import (
	"testing"

	"accord.example/boreal/internal/world/msg"
)

func timeOnly(written int64) *msg.Signed {
	return &msg.Signed{Body: msg.Encode(&msg.Segment{Mandate: 1, Written: written})}
}

// A partner has the satellite ask nation 1 again and again, while the antenna is busy.
func TestRepliesThatNeverWentUpCostTheirOwnerNothing(t *testing.T) {
	p, contact := scheduled(t), timetable.Contacts[0]
	p.Seal(cutoff)
	expect(t, p.Reply(start, contact, 2, booking(0, 100_000).Segment), nil)
	for i := range 10 * maxExtras {
		expect(t, p.Reply(start, contact, 1, booking(0, 60_000+i).Segment), nil)
		expect(t, p.Reply(start, contact, 1, timeOnly(int64(i))), nil)
	}
	if first, _ := msg.DecodeSegment(p.NextReply(contact)); first.GetWritten() != 10*maxExtras-1 {
		t.Errorf("the first to go is not the newest time, but %v", first)
	}
	for _, want := range []int{100_000, 60_000 + 10*maxExtras - 1, 0} {
		if got := p.NextReply(contact).WireBytes(); got != want {
			t.Errorf("%d bytes go next, want %d", got, want)
		}
	}
}

func TestLongRepliesLeaveRoomForTheTime(t *testing.T) {
	p, contact := scheduled(t), timetable.Contacts[0]
	p.Seal(cutoff)
	expect(t, p.Reply(start, contact, 1, booking(0, 100_000).Segment), nil)
	for range maxExtras {
		p.NextReply(contact)
		expect(t, p.Reply(start, contact, 1, timeOnly(start)), nil)
	}
	p.NextReply(contact)
	expect(t, p.Reply(start, contact, 1, timeOnly(start)), ErrNoRoom)
}

// certified returns a reply with about so many bytes of certificates, and so many of the rest.
func certified(certificateBytes, otherBytes int) *msg.Signed {
	certificate := &msg.Certificate{Votes: []*msg.Signed{{Body: make([]byte, certificateBytes)}}}
	return &msg.Signed{Body: msg.Encode(&msg.Segment{
		Certificates: []*msg.Certificate{certificate}, Deeds: []*msg.Signed{{Body: make([]byte, otherBytes)}},
	})}
}

func TestAReplysCertificatesTakeHalfOfItsOwnersBriefRepliesAndNoneOfItsShare(t *testing.T) {
	const framing, half = 32, maxExtras / 2 * briefBytes
	p, contact := scheduled(t), timetable.Contacts[0]
	share := int(p.charter.Part(1, p.Seal(cutoff)[0].spareBytes))
	expect(t, p.Reply(start, contact, 1, certified(half+framing, share-framing)), ErrNoRoom)
	expect(t, p.Reply(start, contact, 1, certified(framing, share+framing)), ErrNoRoom)
	for range maxExtras { // each takes the place of the last
		expect(t, p.Reply(start, contact, 1, certified(half-framing, share-framing)), nil)
	}
	p.NextReply(contact)
	expect(t, p.Reply(start, contact, 1, certified(2*briefBytes, 0)), ErrNoRoom)
	for range maxExtras / 2 {
		expect(t, p.Reply(start, contact, 1, timeOnly(start)), nil)
		p.NextReply(contact)
	}
	expect(t, p.Reply(start, contact, 1, timeOnly(start)), ErrNoRoom)
}
