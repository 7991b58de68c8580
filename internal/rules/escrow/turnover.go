package escrow

import (
	"encoding/binary"
	"iter"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/msg"
)

// A Turnover is a sum of deeds, for reports. A month has millions of deeds, so whoever stores a giver's deeds also
// keeps these sums, by day and receiver. No rule depends on them.
type Turnover struct{ Deeds, Seconds, EnergyJ, StorageMB int64 }

// TurnoverOf counts one deed. The deed need not have been checked: its amounts are clamped so that no sum overflows.
func TurnoverOf(d *msg.Deed) Turnover {
	const most = 1 << 36
	t := Turnover{Deeds: 1, EnergyJ: min(max(d.EnergyJ, 0), most), StorageMB: min(max(d.StorageMb, 0), most)}
	for _, run := range d.Time {
		t.Seconds = min(t.Seconds+int64(run.GetLengthS()), HourS)
	}
	return t
}

// Plus adds two turnovers.
func (t Turnover) Plus(u Turnover) Turnover {
	return Turnover{t.Deeds + u.Deeds, t.Seconds + u.Seconds, t.EnergyJ + u.EnergyJ, t.StorageMB + u.StorageMB}
}

// Turnovers is the key prefix under which a store has one giver's turnovers.
type Turnovers []byte

// A TurnoverKey says which turnover a deed belongs to. The day is that of the deed's hour.
type TurnoverKey struct {
	Day      int64
	Receiver int
}

func (prefix Turnovers) key(at TurnoverKey) []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(slices.Clip(prefix), uint64(at.Day)), uint16(at.Receiver))
}

// Add reads a turnover from r, adds more, and writes the sum to s.
func (prefix Turnovers) Add(r store.Reader, s store.Store, at TurnoverKey, more Turnover) {
	value, _ := r.Get(prefix.key(at))
	value, _ = binary.Append(nil, binary.BigEndian, readTurnover(value).Plus(more)) // it has a fixed size
	s.Set(prefix.key(at), value)
}

func readTurnover(value []byte) (t Turnover) {
	_, _ = binary.Decode(value, binary.BigEndian, &t) // with no value it stays zero
	return t
}

// Days yields each receiver's turnover in each of the days [from, to).
func (prefix Turnovers) Days(r store.Reader, from, to int64) iter.Seq2[int, Turnover] {
	return func(yield func(int, Turnover) bool) {
		for key, value := range r.Scan(prefix.key(TurnoverKey{Day: from}), prefix.key(TurnoverKey{Day: to})) {
			if !yield(int(binary.BigEndian.Uint16(key[len(key)-2:])), readTurnover(value)) {
				return
			}
		}
	}
}

// Forget drops the days before one.
func (prefix Turnovers) Forget(s store.Store, day int64) {
	s.DeleteRange(prefix.key(TurnoverKey{}), prefix.key(TurnoverKey{Day: day}))
}
