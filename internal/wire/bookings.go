package wire

// An owner sends a station only what it lacks. The station opens each stream by naming the bookings that it holds,
// and a booking that has changed then goes as a patch to the one before. The station rebuilds the signed bytes at
// once, so it holds whole segments only. If it can't, it says so, and is sent the whole. spec/bookings.pml is the model.

import (
	"encoding/binary"
	"errors"
	"maps"

	"github.com/cespare/xxhash/v2"

	"accord.example/boreal/internal/platform/delta"
	"accord.example/boreal/internal/world/msg"
)

// ErrLacksBase means that a patch did not give the booking that it was made from.
var ErrLacksBase = errors.New("the station lacks the booking that the patch is for")

// Label returns a booking without its segments.
func (b *Booking) Label() *Booking {
	return &Booking{Satellite: b.Satellite, ContactStart: b.ContactStart, ContactEnd: b.ContactEnd, Version: b.Version, Revision: b.Revision, Sum: b.Sum}
}

// Intact reports whether a booking's segments are those that its sum was made from.
func (b *Booking) Intact() bool { return b.Sum == b.sum() }

// sum guards against accidents only. A station that wants to spoil a segment can simply drop it.
func (b *Booking) sum() uint64 {
	hash := xxhash.New()
	for _, part := range [][]byte{b.Segment.GetBody(), b.Segment.GetSignature(), b.Larger.GetBody(), b.Larger.GetSignature()} {
		_, _ = hash.Write(binary.AppendUvarint(nil, uint64(len(part)))) // it never fails
		_, _ = hash.Write(part)
	}
	return hash.Sum64()
}

// RebuiltBytes bounds what Apply makes of a patch.
func (p *Patch) RebuiltBytes() int { return int(min(p.GetBodyBytes(), msg.MaxSegmentBytes)) }

// Apply returns the booking that a patch stands for. base may be nil.
func (p *Patch) Apply(base *Booking) (*Booking, error) {
	b, room := p.Booking.Label(), make([]byte, 0, p.RebuiltBytes())
	rebuild := func(base, change *msg.Signed) *msg.Signed {
		body, _ := delta.Apply(room, base.GetBody(), change.GetBody()) // the sum shows a failure
		room = room[len(body):len(body)]
		return &msg.Signed{Body: body, Signature: change.GetSignature()}
	}
	b.Segment, b.Larger = rebuild(base.GetSegment(), p.Booking.Segment), rebuild(base.GetLarger(), p.Booking.Larger)
	if cap(room) > 0 || !b.Intact() { // spare room would be memory that the owner isn't charged for
		return nil, ErrLacksBase
	}
	return b, nil
}

// A Patcher is an owner's memory of what it has sent to one station. It is not safe for concurrent use.
type Patcher struct {
	sent map[contactKey]sentBooking // nil while the station takes no patches
}

type contactKey struct {
	satellite int32
	start     int64
}

func (b *Booking) contact() contactKey { return contactKey{b.GetSatellite(), b.GetContactStart()} }

type sentBooking struct {
	last   *Booking
	whole  uint64 // the last version that went whole
	lacked bool   // the station has said that it lacks a later one
}

// Open begins a stream, with what the station holds. A station that takes no patches names nothing, which is nil.
func (p *Patcher) Open(holdings *Holdings) {
	before := p.sent
	if p.sent = nil; holdings == nil {
		return
	}
	p.sent = map[contactKey]sentBooking{}
	for _, held := range holdings.Bookings {
		if was := before[held.contact()].last; was != nil && was.Sum == held.Sum {
			p.sent[held.contact()] = sentBooking{last: was}
		}
	}
}

// Encode returns the message that brings the station a booking, which it keeps.
func (p *Patcher) Encode(b *Booking) *ToStation {
	whole := &ToStation{About: &ToStation_Booking{Booking: b}}
	was := p.sent[b.contact()]
	if p.sent == nil || b.Version < was.last.GetVersion() {
		return whole
	}
	b.Sum = b.sum()
	if was.last == nil || was.lacked {
		p.sent[b.contact()] = sentBooking{last: b, whole: b.Version}
		return whole
	}
	p.sent[b.contact()] = sentBooking{last: b, whole: was.whole}
	patch := &Patch{Booking: b.Label(), BodyBytes: uint32(len(b.Segment.GetBody()) + len(b.Larger.GetBody()))}
	change := func(from, to *msg.Signed) *msg.Signed {
		if to == nil {
			return nil
		}
		return &msg.Signed{Body: delta.Make(from.GetBody(), to.Body), Signature: to.Signature}
	}
	patch.Booking.Segment, patch.Booking.Larger = change(was.last.Segment, b.Segment), change(was.last.Larger, b.Larger)
	return &ToStation{About: &ToStation_Patch{Patch: patch}}
}

// Lacks takes the station's word that a patch failed, and returns the booking to send again, if any. All the patches
// that were under way fail in turn, and only the first of those brings the whole booking.
func (p *Patcher) Lacks(label *Booking) (again *Booking) {
	was := p.sent[label.contact()]
	if was.last == nil || was.lacked || min(label.Version, was.last.Version) <= was.whole {
		return nil
	}
	was.lacked = true
	p.sent[label.contact()] = was
	return was.last
}

// Forget drops the bookings of contacts that are over.
func (p *Patcher) Forget(now int64) {
	maps.DeleteFunc(p.sent, func(_ contactKey, was sentBooking) bool { return was.last.ContactEnd < now })
}
