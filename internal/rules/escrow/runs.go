package escrow

import (
	"iter"
	"slices"
	"sort"
)

// HourS is the length of the period that budgets and deeds are kept by.
const HourS = 3600

// A Run is the seconds from Start up to, but without, End.
type Run struct{ Start, End int64 }

// Hour returns the seconds of an hour.
func Hour(hour int64) Run { return Run{hour * HourS, (hour + 1) * HourS} }

// Len is the number of seconds in the run, and 0 for one that is inside out.
func (r Run) Len() int64 { return max(r.End-r.Start, 0) }

// Clip returns the part of r that lies inside bounds.
func (r Run) Clip(bounds Run) Run { return Run{max(r.Start, bounds.Start), min(r.End, bounds.End)} }

// Runs is a set of seconds: rising runs that neither overlap nor touch.
type Runs []Run

// Len is the number of seconds in the set.
func (s Runs) Len() (total int64) {
	for _, r := range s {
		total += r.Len()
	}
	return total
}

// Longest is the length of the set's longest run.
func (s Runs) Longest() (lengthS int64) {
	for _, r := range s {
		lengthS = max(lengthS, r.Len())
	}
	return lengthS
}

// Add puts r into the set, in place.
func (s *Runs) Add(r Run) {
	if r.Len() == 0 {
		return
	}
	runs := *s
	if n := len(runs); n == 0 || runs[n-1].End < r.Start {
		*s = append(runs, r)
		return
	} else if last := &runs[n-1]; last.Start <= r.Start {
		last.End = max(last.End, r.End)
		return
	}
	first := sort.Search(len(runs), func(i int) bool { return runs[i].End >= r.Start })
	last := first
	for ; last < len(runs) && runs[last].Start <= r.End; last++ {
		r = Run{min(r.Start, runs[last].Start), max(r.End, runs[last].End)}
	}
	*s = slices.Replace(runs, first, last, r)
}

// Remove takes r out of the set, in place.
func (s *Runs) Remove(r Run) {
	runs := *s
	first := runs.firstEndingAfter(r.Start)
	last := first
	for last < len(runs) && runs[last].Start < r.End {
		last++
	}
	if first == last || r.Len() == 0 {
		return
	}
	rest := make([]Run, 0, 2)
	for _, edge := range [2]Run{{runs[first].Start, r.Start}, {r.End, runs[last-1].End}} {
		if edge.Len() > 0 {
			rest = append(rest, edge)
		}
	}
	*s = slices.Replace(runs, first, last, rest...)
}

// Plus returns the seconds that are in either set.
func (s Runs) Plus(other Runs) Runs {
	all := slices.Grow(Runs(nil), len(s)+len(other))
	for len(s)+len(other) > 0 {
		if len(s) == 0 || len(other) > 0 && other[0].Start < s[0].Start {
			s, other = other, s
		}
		all.Add(s[0])
		s = s[1:]
	}
	return all
}

// Minus returns the seconds of s that are not in other.
func (s Runs) Minus(other Runs) Runs {
	rest := make(Runs, 0, len(s))
	for _, r := range s {
		for _, hole := range other[other.firstEndingAfter(r.Start):] {
			if hole.Start >= r.End {
				break
			}
			rest.Add(Run{r.Start, hole.Start})
			r.Start = hole.End
		}
		rest.Add(r)
	}
	return rest
}

// Gaps yields the parts of a run that are not in the set.
func (s Runs) Gaps(r Run) iter.Seq[Run] {
	return func(yield func(Run) bool) {
		for _, taken := range s[s.firstEndingAfter(r.Start):] {
			if taken.Start >= r.End {
				break
			}
			if r.Start < taken.Start && !yield(Run{r.Start, taken.Start}) {
				return
			}
			r.Start = taken.End
		}
		if r.Start < r.End {
			yield(r)
		}
	}
}

// Intersect returns the seconds that are in both sets.
func (s Runs) Intersect(other Runs) Runs { return s.Minus(s.Minus(other)) }

// Meeting returns the runs of s that have a second inside bounds. They are whole, and not copied.
func (s Runs) Meeting(bounds Run) Runs {
	s = s[s.firstEndingAfter(bounds.Start):]
	return s[:sort.Search(len(s), func(i int) bool { return s[i].Start >= bounds.End })]
}

// Within returns the seconds of s that lie inside bounds.
func (s Runs) Within(bounds Run) (inside Runs) {
	if s = s.Meeting(bounds); bounds.Start < bounds.End {
		inside = slices.Grow(inside, len(s))
	}
	for _, r := range s {
		inside.Add(r.Clip(bounds))
	}
	return inside
}

// Covers reports whether every second of r is in the set.
func (s Runs) Covers(r Run) bool {
	i := s.firstEndingAfter(r.Start)
	return i < len(s) && s[i].Start <= r.Start && r.End <= s[i].End
}

func (s Runs) firstEndingAfter(t int64) int {
	return sort.Search(len(s), func(i int) bool { return s[i].End > t })
}

// First returns the earliest so many seconds of a set.
func (s Runs) First(seconds int64) (taken Runs) {
	for _, run := range s {
		if seconds <= 0 {
			break
		}
		run.End = run.Start + min(run.Len(), seconds)
		taken.Add(run)
		seconds -= run.Len()
	}
	return taken
}

// Hours yields the hours that a run touches.
func (r Run) Hours() iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for hour := r.Start / HourS; hour*HourS < r.End && yield(hour); hour++ {
		}
	}
}
