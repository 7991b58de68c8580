// Package missiontime is the part of a nation's ledger that says what time it is.
//
// The ledger's time is the latest that any batch has told it, and only an administrator can set it back. It promises:
//   - A leap is a step of the time that no monotonic clock has measured. It may be an outage, or wrong clocks. For
//     a month it counts towards no retention, so deeds and ids are still there if it is undone.
//   - Each setting begins a new era. Batches and segments name their era, so a wrong time that is still on its way is ignored.
//   - A gap is a step that nothing in the nation has counted across, so that satellites may be ahead. Each gap has
//     a name that is higher than the last one's, by which a satellite can say that it has allowed for it.
//   - The ledger's version rises even when its time goes back.
package missiontime

// leapUndoneWithinS is how long an administrator has in which to undo a leap.
const leapUndoneWithinS = 30 * 24 * 60 * 60

// foundingS allows for replicas that each begin to count as they start.
const foundingS = 600

// A Clock is the ledger's time, in Unix seconds. It has no keys of its own: the ledger stores these fields in its Totals.
type Clock struct {
	Now           int64
	Era           uint64 // how often an administrator has set the time
	LostEras      uint64 // how many more eras the nation's former lives had
	LeaptS        int64  // how much of Now is leaps that may yet be undone
	LeaptAt       int64  // the last of them
	CountedFrom   int64  // the latest time from which any proposer of this era has counted
	Gap           uint64 // names the last gap, if any
	AloneSinceGap bool   // no majority of the nations has borne out the time since the last gap, or since the founding
}

// A Reading is what a batch's proposer says of the time.
type Reading struct {
	Now         int64
	CountedFrom int64 // since when a monotonic clock has measured it
	BridgedS    int64 // for how long before that the stations' uptimes have measured it
}

// Settled is the time by which records are forgotten: Now, less the leaps that may yet be undone.
func (c Clock) Settled() int64 { return c.Now - c.LeaptS }

// NoLaterThan returns the time from which a record's retention counts. A date that is still to come
// was given by a time that has since been set back, and would hold up the sweep of all later records.
func (c Clock) NoLaterThan(dated int64) int64 {
	if dated > c.Now {
		return c.LeaptAt
	}
	return dated
}

// Count notes the leap and the gap that a reading shows, and reports whether there is a new gap. It leaves Now alone, so
// that the caller can first allow for the gap by the old time. No leap begins before start, the mission's.
func (c *Clock) Count(r Reading, start int64, hasOrders bool) (gap bool) {
	if leapS := r.CountedFrom - max(c.Now, start); leapS > 0 {
		c.LeaptS, c.LeaptAt, c.AloneSinceGap = c.LeaptS+leapS, r.Now, true
	} else if r.Now > c.LeaptAt+leapUndoneWithinS {
		c.LeaptS = 0
	}
	countedFrom, was := r.CountedFrom-r.BridgedS, c.CountedFrom
	if countedFrom <= was {
		return false
	}
	c.AloneSinceGap = true
	if c.CountedFrom = countedFrom; c.Now == 0 || c.Gap == 0 && !hasOrders && countedFrom < was+foundingS {
		return false
	}
	c.Gap = max(c.Gap+1, uint64(countedFrom)) // a mere count would be used again by a restored ledger
	return true
}

// Set begins a new era, and reports whether the time has gone back. A later time is left for a Reading to bring, as a leap.
func (c *Clock) Set(to int64) (back bool) {
	c.Era, c.CountedFrom = c.Era+1, 0
	if back = to < c.Now; back {
		c.Now, c.LeaptS, c.LeaptAt = to, max(to-c.Settled(), 0), to
	}
	return back
}

// A ledger's version has the era, the time and a count, in that order, since the time may go back when the era changes.
const versionCountBits, versionTimeBits, mostEras = 16, 35, 1 << 12

// LeastVersion is the lowest version that the ledger may have after a batch of some era and time.
func (c Clock) LeastVersion(era uint64, now int64) uint64 {
	if era != c.Era {
		return 0
	}
	return (min(c.Era+c.LostEras, mostEras)<<versionTimeBits | uint64(min(max(now, 0), 1<<versionTimeBits-1))) << versionCountBits
}

// InEraOf moves a version into another's era, if that is a later one.
func InEraOf(other, version uint64) uint64 {
	const eraShift = versionTimeBits + versionCountBits
	return max(other>>eraShift, version>>eraShift)<<eraShift | version&(1<<eraShift-1)
}

// CountLostEras keeps the ledger's next versions above one that a former life had.
func (c *Clock) CountLostEras(version uint64) {
	if era := version >> (versionTimeBits + versionCountBits); era > c.Era+c.LostEras {
		c.LostEras = era - c.Era
	}
}
