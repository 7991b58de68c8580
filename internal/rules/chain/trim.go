package chain

import (
	"encoding/binary"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// KeepS is how long a log's owner and its relays keep its entries: the horizon and four days. A
// partner who skips older ones thus misses only what is about times long past.
func KeepS(c *charter.Charter) int64 { return c.HorizonS + 4*24*3600 }

// Retain drops the entries that are older than keepS mission seconds. Entries
// bear no time, so it also notes where the log ends now: call it about once a
// mission hour.
//
// A reader who is further behind starts at a checkpoint and never sees what was
// dropped. So keepS must exceed how far ahead orders, deeds and timetables
// reach, and whatever matters for longer, such as a certificate, must be
// published again within it.
//
// A copy keeps what follows its newest checkpoint for up to twice as long, so that it can be
// relayed. If the owner has been silent for all that time, nothing that it wrote is still in force.
func (l Log) Retain(s store.Store, now, keepS int64) {
	s.Set(l.keyAt(partMark, uint64(now)), binary.BigEndian.AppendUint64(nil, l.end(s).position))
	_, checkpoint := l.checkpoint(s)
	isCopy := l.Head(s) != nil
	for key, value := range s.ScanBack(l.key(partMark), l.keyAt(partMark, uint64(max(now-keepS+1, 0)))) {
		at := binary.BigEndian.Uint64(key[len(key)-8:])
		through := binary.BigEndian.Uint64(value)
		if isCopy && through > checkpoint.Position && int64(at) > now-2*keepS {
			continue
		}
		l.trim(s, through, int64(at))
		s.DeleteRange(l.key(partMark), l.keyAt(partMark, at+1))
		break
	}
}

// trim drops the entries up to a position. The log must once have ended there, so that no
// stored stretch straddles it.
func (l Log) trim(s store.Store, through uint64, writtenBy int64) {
	if through <= l.start(s).After {
		return
	}
	start, _ := l.at(s, through)
	s.DeleteRange(l.key(partStretch), l.keyAt(partStretch, through+1))
	s.Set(l.key(partStart), msg.Encode(&msg.Chunk{After: through, Previous: start.hash[:]}))
	s.Set(l.key(partTrimmedAt), binary.BigEndian.AppendUint64(nil, uint64(max(writtenBy, 1))))
}

// start returns an empty chunk at the position before the first entry kept. It
// has a head only if it came from the owner, as a checkpoint.
func (l Log) start(r store.Reader) *msg.Chunk {
	value, _ := r.Get(l.key(partStart))
	return decode(value, new(msg.Chunk))
}

// Dropped returns the last position that Retain has dropped, or 0.
func (l Log) Dropped(r store.Reader) uint64 { return l.start(r).After }

func (l Log) trimmedAt(r store.Reader) int64 {
	value, _ := r.Get(l.key(partTrimmedAt))
	return int64(binary.BigEndian.Uint64(value))
}
