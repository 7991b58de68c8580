// Package timekeeping decides what time a nation's ledger is told. It has no clock of its own:
// readings go in, and the time comes out.
//
// Each replica has two clocks. The machine's clock is set from outside, and may jump. The kept
// clock is set once, and then runs with the machine's monotonic clock. The nation goes by the time
// that a majority of the kept clocks have reached, so no wrong clock moves it, nor do all of them
// if they jump together.
//
// A kept clock is set to what most of the machines' clocks show, but only on a second opinion: a
// sibling's kept clock, a majority of the nations, or an administrator, who begins a new era.
// When all the replicas start at once there may be no second opinion to be had. They then believe
// their machines, unless a majority of the nations says that less time has passed.
//
// So partners can't move the time by themselves, and their silence costs a starting nation two
// seconds at most.
package timekeeping

import "slices"

const (
	// A sibling's reading counts only for a second, in which it sends several. Any longer, and a replica that died
	// with a wrong clock would make a majority with the next clock to go wrong.
	siblingFreshMs = 1000
	partnerFreshMs = 15_000
	// partnersWithinMs is how long a replica that starts after a gap waits for partners' readings.
	partnersWithinMs = 2000
	// A replica that starts within gapTolerances tolerances of its ledger's time has missed only a commit or an
	// election, and needs no second opinion.
	gapTolerances = 12
)

// A Moment is what a replica can see for itself.
type Moment struct {
	UptimeMs int64   // wall time since it started, by the monotonic clock
	ClockMs  int64   // mission time, by the machine's clock
	SteadyMs int64   // mission time from any origin, by the monotonic clock
	Speed    float64 // mission seconds to a wall second
	LedgerS  int64   // the time of its copy of the ledger
	Era      uint64  // and how often an administrator has set that
}

// toleranceMs is how far apart two clocks may seem and still agree. A reading is old by the time
// that it comes, and a fast mission clock magnifies that.
func (m Moment) toleranceMs() int64 { return max(5000, int64(500*m.Speed)) }

// partnerToleranceMs is the tolerance for a partner's reading, which has further to travel.
func (m Moment) partnerToleranceMs() int64 { return 2 * m.toleranceMs() }

func (m Moment) agree(aMs, bMs int64) bool { return apart(aMs, bMs) <= m.toleranceMs() }

func apart(a, b int64) int64 { return max(a-b, b-a) }

// A Reading is what one replica tells its siblings.
type Reading struct {
	ClockMs int64
	KeptMs  int64 // 0 until that clock is set
	Era     uint64
}

// A Time is what a replica dates its proposals with.
type Time struct {
	Now    int64 // 0 while it can't tell
	DoubtS int64 // how much later it may really be
	Era    uint64
	// Clocks is what a majority of the machines' clocks agree on, or 0 if none does.
	Clocks int64
	// Disputed says that they don't agree on Now.
	Disputed bool
}

// A Keeper is one replica's part in keeping the time. It is not safe for concurrent use.
type Keeper struct {
	siblings []timedReading // by replica
	partners []timedReading // by nation

	set      bool
	offsetMs int64 // from the monotonic clock to the kept one
	era      uint64
}

// A timedReading is a reading and when it came. It is carried forward by the monotonic clock until it is stale.
type timedReading struct {
	Reading
	steadyMs, staleAtMs int64
}

// New returns the keeper of a replica that has just started.
func New(replicas, nations int) *Keeper {
	return &Keeper{siblings: make([]timedReading, replicas), partners: make([]timedReading, nations)}
}

// Read returns the replica's own reading.
func (k *Keeper) Read(m Moment) Reading {
	if !k.set || k.era != m.Era {
		return Reading{ClockMs: m.ClockMs, Era: m.Era}
	}
	return Reading{m.ClockMs, m.SteadyMs + k.offsetMs, m.Era}
}

// HearSibling takes another replica's reading.
func (k *Keeper) HearSibling(m Moment, replica int, r Reading) {
	k.siblings[replica] = timedReading{r, m.SteadyMs, m.UptimeMs + siblingFreshMs}
}

// Admit makes the Accord one of so many nations, if it had fewer.
func (k *Keeper) Admit(nations int) {
	for len(k.partners) < nations {
		k.partners = append(k.partners, timedReading{})
	}
}

// HearPartner takes the time that another nation says that it goes by.
func (k *Keeper) HearPartner(m Moment, nation int, now int64) {
	const last = 1 << 40 // far from overflow
	if 0 < now && now < last {
		k.partners[nation] = timedReading{Reading{KeptMs: now * 1000}, m.SteadyMs, m.UptimeMs + partnerFreshMs}
	}
}

// Tell returns the time.
func (k *Keeper) Tell(m Moment) Time {
	clocks, kept := append(make([]int64, 0, 5), m.ClockMs), make([]int64, 0, 5)
	for _, s := range k.siblings {
		if m.UptimeMs < s.staleAtMs {
			clocks = append(clocks, s.ClockMs+m.SteadyMs-s.steadyMs)
			if s.KeptMs != 0 && s.Era == m.Era {
				kept = append(kept, s.KeptMs+m.SteadyMs-s.steadyMs)
			}
		}
	}
	t := Time{Era: m.Era, Disputed: true}
	majority := len(k.siblings)/2 + 1
	shown, enough := spanOf(clocks, majority), len(clocks) >= majority
	agreed := enough && m.agree(shown.earliest, shown.latest)
	if agreed {
		t.Clocks = shown.earliest / 1000
	}

	k.steer(m, shown.earliest, agreed, kept)
	switch own := k.Read(m).KeptMs; {
	case own != 0 && enough:
		kept = append(kept, own)
	case own != 0: // with too few siblings to say which of its two clocks is right, it allows for both
		kept, majority = []int64{min(own, m.ClockMs), max(own, m.ClockMs)}, 2
	case enough:
		kept = []int64{k.afterStart(m, shown.earliest)}
	default:
		return t
	}
	told := spanOf(kept, majority)
	if told.earliest == 0 {
		return t
	}
	if m.agree(told.earliest, shown.earliest) {
		told.earliest, t.Disputed = shown.earliest, !agreed // so small corrections of the clocks count
	}
	t.Now = told.earliest / 1000
	t.DoubtS = max(told.latest, shown.latest)/1000 - t.Now
	return t
}

// A span holds the true time, if only a minority of all the clocks is wrong. Its earliest is the
// latest time that a majority has reached. A ledger goes by that, since late is safer than early.
type span struct{ earliest, latest int64 }

// spanOf takes in all the readings if they are fewer than a majority.
func spanOf(readings []int64, majority int) span {
	slices.Sort(readings)
	majority = min(majority, len(readings))
	return span{readings[len(readings)-majority], readings[majority-1]}
}

// steer sets the kept clock if there is reason to. It is given what the machines' clocks show,
// and the siblings' kept clocks.
func (k *Keeper) steer(m Moment, shownMs int64, agreed bool, kept []int64) {
	ownMs := k.Read(m).KeptMs
	switch {
	case agreed && m.agree(ownMs, shownMs):
	case agreed && slices.ContainsFunc(kept, func(ms int64) bool { return m.agree(ms, shownMs) }):
		k.setTo(m, shownMs)
	case ownMs == 0 && len(kept) > 0:
		k.setTo(m, slices.Min(kept))
	case ownMs == 0 && agreed:
		k.setTo(m, k.afterStart(m, shownMs))
	case agreed && shownMs > ownMs && k.confirming(m, shownMs) >= k.quorum():
		// Only forward: satellites count on from each time that the ledger has signed.
		k.setTo(m, shownMs)
	}
	// For the same reason, a kept clock that is behind the ledger jumps to the ledger's time, so that this doesn't
	// stand still.
	if ownMs = k.Read(m).KeptMs; ownMs != 0 && ownMs < m.LedgerS*1000-m.toleranceMs() {
		k.setTo(m, m.LedgerS*1000)
	}
}

// setTo sets the kept clock, unless ms is 0.
func (k *Keeper) setTo(m Moment, ms int64) {
	if ms == 0 {
		return
	}
	if m.agree(ms, m.ClockMs) {
		ms = m.ClockMs // our own reading is fresher than one that has crossed the network
	}
	k.set, k.era, k.offsetMs = true, m.Era, ms-m.SteadyMs
}

// afterStart returns the time for a nation in which no clock has been kept, or 0 while it waits
// for its partners. Only they can tell a long outage from clocks that are ahead.
func (k *Keeper) afterStart(m Moment, shownMs int64) int64 {
	ledgerMs := m.LedgerS * 1000
	if shownMs <= ledgerMs+gapTolerances*m.toleranceMs() {
		return shownMs
	}
	// Ignore a partner whose time is behind our ledger's: it can't tell how long we have been away.
	var earlier []int64
	for nation := range k.partners {
		if ms, ok := k.partnerMs(m, nation); ok && ledgerMs-m.partnerToleranceMs() <= ms && ms < shownMs-m.partnerToleranceMs() {
			earlier = append(earlier, ms)
		}
	}
	couldBeOutvoted := len(k.partners)-1-k.confirming(m, shownMs) >= k.quorum()
	switch {
	case len(earlier) >= k.quorum():
		return spanOf(earlier, k.quorum()).latest
	case couldBeOutvoted && m.UptimeMs < partnersWithinMs:
		return 0
	}
	return shownMs
}

// quorum is a majority of the nations. So many partners could revoke this one anyway.
func (k *Keeper) quorum() int { return len(k.partners)/2 + 1 }

func (k *Keeper) partnerMs(m Moment, nation int) (ms int64, fresh bool) {
	p := k.partners[nation]
	return p.KeptMs + m.SteadyMs - p.steadyMs, m.UptimeMs < p.staleAtMs
}

// confirming counts the partners that agree with a time.
func (k *Keeper) confirming(m Moment, ms int64) (count int) {
	for nation := range k.partners {
		if theirs, ok := k.partnerMs(m, nation); ok && apart(theirs, ms) <= m.partnerToleranceMs() {
			count++
		}
	}
	return count
}

// Offsets returns how many seconds the machine's clock, and each nation's time, is ahead of what Tell returns. It is
// 0 for one that agrees, or has not been heard.
func (k *Keeper) Offsets(m Moment) (clockS int64, nationsS []int64) {
	now, nationsS := k.Tell(m).Now, make([]int64, len(k.partners))
	if now == 0 {
		return 0, nationsS
	}
	for nation := range k.partners {
		if ms, ok := k.partnerMs(m, nation); ok && apart(ms, now*1000) > m.partnerToleranceMs() {
			nationsS[nation] = ms/1000 - now
		}
	}
	if !m.agree(m.ClockMs, now*1000) {
		clockS = m.ClockMs/1000 - now
	}
	return clockS, nationsS
}
