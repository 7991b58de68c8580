package skipindex

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"
)

// Traits are what a list can ask of an order.
type Traits struct {
	State                 int   // below 16
	Start, End            int64 // of its window, or of the range that it asked for
	Satellite             int
	Label, Campaign, Desk string
	Note                  string
	Aimed                 bool // it has a target
	LonDeg, LatDeg        float64
}

// A Filter is what a list asks. What is zero or nil asks nothing.
type Filter struct {
	States                []int
	Start, End            int64 // its span overlaps these, unless End is 0
	Satellite             *int
	Label, Campaign, Desk string
	Note                  string // is part of its note, in any case
	NoCampaign, Aimed     bool
	Box                   *Box // holds its target
}

// AsksOfRequests reports whether a filter, which may be nil, asks for anything that a desk wrote.
func (f *Filter) AsksOfRequests() bool {
	return f != nil && (f.Label+f.Campaign+f.Desk+f.Note != "" || f.Aimed || f.Box != nil)
}

// A Box is in degrees. It crosses the antimeridian if East is less than West.
type Box struct{ West, South, East, North float64 }

// A summary only ever grows. It has, in turn:
//
//   - a bit for each state, and for each flag below
//   - the earliest start and the latest end
//   - a Bloom filter of terms: satellites, labels, campaigns, desks, and the cells of the map that hold targets
//   - once an order has a note, a Bloom filter of every three bytes in a row of the notes, in lower case
//
// With 256 different satellites or labels in a block, a term that it lacks passes one time in 200.
type summary []byte

const (
	flagsAt, startAt, endAt, termsAt = 0, 4, 12, 20
	notesAt, notesEnd                = termsAt + 512, termsAt + 512 + 1024

	aimedFlag, noCampaignFlag = 1 << 16, 1 << 17

	// A box is looked for by the cells of the finest grid in which it touches at most mostCells.
	mostCells = 16
)

var cellSizesDeg = [...]float64{1, 5, 30}

func newSummary() summary {
	s := make(summary, notesAt)
	binary.BigEndian.PutUint64(s[startAt:], math.MaxInt64)
	return s
}

func (s summary) flags() uint32 { return binary.BigEndian.Uint32(s[flagsAt:]) }
func (s summary) start() int64  { return int64(binary.BigEndian.Uint64(s[startAt:])) }
func (s summary) end() int64    { return int64(binary.BigEndian.Uint64(s[endAt:])) }

// add reports whether it changed the summary.
func (s *summary) add(t *Traits) (changed bool) {
	flags := s.flags() | 1<<t.State
	set := func(bits ...bit) {
		for _, b := range bits {
			changed = changed || !s.has(b)
			(*s)[b/8] |= 1 << (b % 8)
		}
	}
	setTerm := func(t term) { set(t[:]...) }
	setTerm(numberTerm('s', t.Satellite, 0))
	setTerm(textTerm('d', t.Desk))
	if t.Label != "" {
		setTerm(textTerm('l', t.Label))
	}
	if t.Campaign != "" {
		setTerm(textTerm('c', t.Campaign))
	} else {
		flags |= noCampaignFlag
	}
	if t.Aimed {
		flags |= aimedFlag
		for grid, size := range cellSizesDeg {
			setTerm(numberTerm(byte(grid), cell(t.LonDeg, size), cell(t.LatDeg, size)))
		}
	}
	if t.Note != "" && len(*s) < notesEnd {
		*s, changed = append(*s, make([]byte, notesEnd-notesAt)...), true
	}
	for note := strings.ToLower(t.Note); len(note) >= 3; note = note[1:] {
		set(trigram(note))
	}
	if flags != s.flags() || t.Start < s.start() || t.End > s.end() {
		binary.BigEndian.PutUint32((*s)[flagsAt:], flags)
		binary.BigEndian.PutUint64((*s)[startAt:], uint64(min(t.Start, s.start())))
		binary.BigEndian.PutUint64((*s)[endAt:], uint64(max(t.End, s.end())))
		changed = true
	}
	return changed
}

// A bit is a place in a summary, and a term has three. The hashes are stored, so they never change.
type (
	bit  uint16
	term [3]bit
)

func (s summary) has(b bit) bool      { return s[b/8]&(1<<(b%8)) != 0 }
func (s summary) hasTerm(t term) bool { return s.has(t[0]) && s.has(t[1]) && s.has(t[2]) }

// mix is the finalizer of SplitMix64.
func mix(h uint64) uint64 {
	h = (h ^ h>>30) * 0xbf58476d1ce4e5b9
	h = (h ^ h>>27) * 0x94d049bb133111eb
	return h ^ h>>31
}

func termOf(hash uint64) (t term) {
	const bits = 8 * (notesAt - termsAt)
	for i := range t {
		t[i] = bit(8*termsAt + hash>>(20*i)%bits)
	}
	return t
}

func numberTerm(kind byte, a, b int) term {
	return termOf(mix(uint64(kind)<<56 ^ uint64(uint32(a))<<16 ^ uint64(uint16(b))))
}

// textTerm hashes as FNV-1a does.
func textTerm(kind byte, text string) term {
	hash := 0xcbf29ce484222325 ^ uint64(kind)<<56
	for i := range len(text) {
		hash = (hash ^ uint64(text[i])) * 0x100000001b3
	}
	return termOf(mix(hash))
}

func trigram(text string) bit {
	return bit(8*notesAt + mix(uint64(text[0])<<16|uint64(text[1])<<8|uint64(text[2]))%(8*(notesEnd-notesAt)))
}

// cell is the same on every replica, since IEEE 754 fixes the result of a division.
func cell(deg, sizeDeg float64) int { return int(math.Floor(deg / sizeDeg)) }

// A probe is a filter as summaries see it.
type probe struct {
	*Filter
	states, flags uint32 // one of the first, and all of the second
	terms, cells  []term // all of the first, and one of the second
	trigrams      []bit
}

func (f *Filter) probe() probe {
	p := probe{Filter: f, states: math.MaxUint16}
	if f.States != nil {
		p.states = 0
	}
	for _, state := range f.States {
		p.states |= 1 << state
	}
	if f.NoCampaign {
		p.flags |= noCampaignFlag
	}
	if f.Aimed || f.Box != nil {
		p.flags |= aimedFlag
	}
	if f.Satellite != nil {
		p.terms = append(p.terms, numberTerm('s', *f.Satellite, 0))
	}
	for i, text := range [...]string{f.Label, f.Campaign, f.Desk} {
		if text != "" {
			p.terms = append(p.terms, textTerm("lcd"[i], text))
		}
	}
	for grid := 0; f.Box != nil && p.cells == nil && grid < len(cellSizesDeg); grid++ {
		p.cells = f.Box.cells(grid)
	}
	for note := strings.ToLower(f.Note); len(note) >= 3; note = note[1:] {
		p.trigrams = append(p.trigrams, trigram(note))
	}
	return p
}

// cells returns nil if the box touches too many.
func (b Box) cells(grid int) (cells []term) {
	size, spans := cellSizesDeg[grid], [][2]float64{{b.West, b.East}}
	if b.East < b.West {
		spans = [][2]float64{{b.West, 180}, {-180, b.East}}
	}
	for _, span := range spans {
		for x := cell(span[0], size); x <= cell(span[1], size); x++ {
			for y := cell(b.South, size); y <= cell(b.North, size); y++ {
				if cells = append(cells, numberTerm(byte(grid), x, y)); len(cells) > mostCells {
					return nil
				}
			}
		}
	}
	return cells
}

func (p probe) passes(s summary) bool {
	return s.flags()&p.states != 0 && s.flags()&p.flags == p.flags && (p.End == 0 || s.end() > p.Start && s.start() < p.End) &&
		!slices.ContainsFunc(p.terms, func(t term) bool { return !s.hasTerm(t) }) &&
		(p.cells == nil || slices.ContainsFunc(p.cells, s.hasTerm)) &&
		(p.Note == "" || len(s) == notesEnd && !slices.ContainsFunc(p.trigrams, func(b bit) bool { return !s.has(b) }))
}
