package mirror

import (
	"encoding/binary"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/release"
)

// Layout is the version of the keys and values below. A mirror with another is
// thrown away and fetched again, unless it has FormerLayout.
const Layout = release.Mirror

// FormerLayout is Layout without deltas or shared lists, so its mirrors are used as they are.
const FormerLayout = 6

// A nation makes the keys of one nation's claims. Each is 'm', the nation's number, one of the
// parts below, and the numbers that the part's comment names before its colon.
type nation int

const (
	partClaims     = 'c' // serial: a bundle of claims
	partDay        = 'd' // day, serial: a bundle of the claims that touch the day
	partStates     = 'e' // page: the standings of its claims, as last published
	partHour       = 'h' // hour: the serials of its claims, how many are open, and its deltas and their edits
	partUse        = 'i' // hour, satellite: a Use, then the claimed runs. Or hour, delta: edits to those
	partSatellite  = 's' // satellite, serial: a bundle of its claims
	partUnfinished = 'u' // there while a copy is being made
	partSummary    = 'z'
)

type summary struct {
	// Claims that start earlier are not taken in. Nor are those with a lower serial, unless they are stragglers.
	// Earlier ones are kept only if they had ended before a checkpoint.
	floorHour   int64
	floorSerial uint64
	counts      Counts
	firstSerial uint64 // no kept claim has a lower one
}

// keeps reports whether a claim is still wanted. A straggler is an order that was queued, and got a
// window more than a horizon after its serial. It is kept for as long as its window would have it.
func (s *summary) keeps(serial uint64, start, horizonS int64) bool {
	return start/hourS >= s.floorHour && (serial >= s.floorSerial || start-horizonS >= s.floorHour*hourS)
}

// serials is the range from first up to, but without, end. Serials rise with time, and orders reach
// only so far ahead, so the serials of one hour's claims lie close together.
type serials struct{ first, end uint64 }

func (s serials) with(other serials) serials {
	if s.end == 0 {
		return other
	}
	return serials{min(s.first, other.first), max(s.end, other.end)}
}

func (n nation) log() chain.Log { return chain.Log{Nation: int(n), Kind: msg.Log_CLAIMS} }

func (n nation) prefix() []byte { return append(make([]byte, 0, 20), 'm', byte(n>>8), byte(n)) }

// Prefixes returns the prefixes of all the keys that the mirror keeps for a nation.
func (m *Mirror) Prefixes(of int) [][]byte {
	return [][]byte{nation(of).prefix(), nation(of).log().Prefix()}
}

func (n nation) key(part byte, numbers ...uint64) []byte {
	key := append(n.prefix(), part)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

func lastNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

// serials returns a range that includes every claim that touches the hours [fromHour, toHour).
func (n nation) serials(r store.Reader, fromHour, toHour int64) (all serials) {
	for _, h := range n.hourHeads(r, fromHour, toHour) {
		all = all.with(h.serials)
	}
	return all
}

func (n nation) deleteHours(s store.Store, beforeHour int64) {
	s.DeleteRange(n.key(partDay), n.key(partDay, uint64(beforeHour*hourS/dayS)))
	s.DeleteRange(n.key(partHour), n.key(partHour, uint64(beforeHour)))
	s.DeleteRange(n.key(partUse), n.key(partUse, uint64(beforeHour)))
}

func (n nation) setSummary(s store.Store, sum summary) {
	value := pack(pack(nil, sum.floorHour, int64(sum.floorSerial)), sum.counts[:]...)
	s.Set(n.key(partSummary), pack(value, int64(sum.firstSerial)))
}

func (n nation) summary(r store.Reader) (sum summary) {
	value, _ := r.Get(n.key(partSummary))
	var floorSerial, firstSerial int64
	fields := []*int64{&sum.floorHour, &floorSerial}
	for state := range sum.counts {
		fields = append(fields, &sum.counts[state])
	}
	unpack(value, append(fields, &firstSerial)...)
	sum.floorSerial, sum.firstSerial = uint64(floorSerial), uint64(firstSerial)
	return sum
}

// pack appends numbers to a value.
func pack(value []byte, numbers ...int64) []byte {
	for _, number := range numbers {
		value = binary.AppendVarint(value, number)
	}
	return value
}

// unpack undoes pack, and returns what is left. An empty value gives zeros.
func unpack(value []byte, numbers ...*int64) []byte {
	for _, number := range numbers {
		var size int
		*number, size = binary.Varint(value)
		value = value[size:]
	}
	return value
}
