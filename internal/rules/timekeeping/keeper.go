// Package timekeeping decides what time a nation's ledger is told. It has no clock of its own:
// readings go in, and the time comes out.
//
// Each replica has two clocks. The machine's clock is set from outside, and may leap. The kept
// clock is set once, and then runs with the machine's monotonic clock. The nation goes by the time
// that a majority of the kept clocks have reached, so no wrong clock moves it, nor do all of them
// if they leap together.
//
// A kept clock follows a leap of most machines' clocks only on a second opinion: a sibling's kept
// clock, most of the partners, or an administrator, who begins a new era. It makes up any time that
// the uptimes of the nation's stations show it to have lost (stations.go). If no replica has a kept
// clock, they believe the machines only once nobody else has told them the time (cold.go).
//
// Partners can't move a kept clock by themselves. The nation waits for them only for a moment, after a leap or such a start.
// thaw.go holds decisions back after a sign that the replica was frozen.
package timekeeping

import (
	"math"
	"slices"
)

const (
	// A sibling's reading counts for only this much longer than the next should take to come.
	// Otherwise a replica that died with a wrong clock would make a majority with the next clock to
	// go wrong.
	siblingFreshMs = 1000
	partnerFreshMs = 15_000
	// A replica that hears too few siblings goes on for this long by its own two clocks, if they agree.
	aloneForMs = 10_000
	// After its machine's clock has leapt ahead, a replica allows this long to learn whether it had been frozen.
	askAroundMs = 3000
	// lastMs is far from overflow.
	lastMs = 1 << 50

	// UnknownS is the doubt when nothing says how late it may be.
	UnknownS = 100 * 365 * 24 * 3600
)

// A Moment is what a replica can see for itself.
type Moment struct {
	UptimeMs int64   // wall time since it started, by the monotonic clock
	ClockMs  int64   // mission time, by the machine's clock
	SteadyMs int64   // mission time from any origin, by the monotonic clock
	Speed    float64 // mission seconds to a wall second
	LedgerS  int64   // the time of its copy of the ledger
	Era      uint64  // how often an administrator has set that
	CharterS int64   // when the Accord began
}

// toleranceMs is how far apart two clocks may be and still agree.
func (m Moment) toleranceMs() int64 { return max(5000, int64(500*m.Speed)) }

// agree reports whether two spans overlap, give or take the tolerance.
func (m Moment) agree(a, b span) bool {
	return a.earliest <= b.latest+m.toleranceMs() && b.earliest <= a.latest+m.toleranceMs()
}

// behindLedger reports whether a clock is clearly wrong, by a time that the ledger has already reached.
func (m Moment) behindLedger(s span) bool { return s.latest < m.LedgerS*1000-m.toleranceMs() }

// A Reading is what one replica tells another.
type Reading struct {
	ClockMs int64
	KeptMs  int64 // 0 until that clock is set
	Speed   float64
	Era     uint64
	// CountedFromMs is the time since which monotonic clocks have measured the way to KeptMs.
	CountedFromMs int64
	// BridgedMs is how far before that the uptimes of the nation's stations have measured the way.
	BridgedMs int64
}

// A Time is what a replica dates its proposals with.
type Time struct {
	Now         int64 // 0 while it can't tell
	ClockErrorS int64 // how much later it may really be
	Era         uint64
	// LatestS is the latest that it may be by the nation's own clocks. Partners are told this and not the
	// doubt, or nations whose machines had all been frozen would go on reassuring each other.
	LatestS int64
	// CountedFrom is the time since which the monotonic clock has measured the way to Now.
	CountedFrom int64
	// BridgedS is how far before that the uptimes of the nation's stations have measured the way.
	BridgedS int64
	// Alone says that no majority of the nations, with this one, is heard to go by Now.
	Alone bool
	// Clocks is what a majority of the machines' clocks agree on, or 0 if none does.
	Clocks int64
	// Disputed says that they don't agree on Now.
	Disputed bool
	// LeadS is how far this machine's clock is ahead of Now, or 0 if they agree.
	LeadS int64
	// Premature says that this machine's clock has only just leapt ahead, and nobody has yet said whether that is right.
	// Or the stations have shown a later time, which the siblings have yet to hear. Or they are being asked about a sign of a thaw.
	// Nothing should be decided by Now meanwhile.
	Premature bool
}

// A Keeper is one replica's part in keeping the time. It is not safe for concurrent use.
type Keeper struct {
	siblings []heard // by replica
	partners []heard // by nation
	stations []heard // the nation's own, with the time that their anchors give as KeptMs
	anchors  []Anchor
	speed    float64 // at which the stations were heard

	state         state
	era           uint64
	offsetMs      int64 // from the monotonic clock to the kept one
	countedFromMs int64 // as in a Reading
	gapMs         int64 // the end of the last step that not even stations have measured

	// How far the machines' clocks are ahead of the time that it tells, and since which uptime.
	leadMs, leadSinceMs int64

	// How far this machine's clock has been set, and the uptime at which that last leapt ahead, or 0.
	setByMs, leaptMs int64

	trustedToMs  int64 // the kept time until which it can do without its siblings
	patientToMs  int64 // the uptime until which it waits for the last siblings
	followedToMs int64 // the uptime until which it keeps to a time that the stations gave

	thaw thawWatch
	cold *coldStart // nil once it has had a time
}

type state int

const (
	unset state = iota
	// Every clock that it knows of is behind the ledger. The kept clock runs on
	// from the ledger's time, and so is late by an outage of unknown length.
	guessed
	set
)

// New returns the keeper of a replica that has just started.
func New(replicas, nations, stations int) *Keeper {
	return &Keeper{
		siblings: make([]heard, replicas), partners: make([]heard, nations), stations: make([]heard, stations), anchors: make([]Anchor, stations),
		patientToMs: siblingFreshMs, cold: &coldStart{restarts: make([]bool, stations)}, thaw: thawWatch{ahead: map[Source]bool{}},
	}
}

// Resume takes up the kept clock of an earlier process, by the reading that it would give now.
func (k *Keeper) Resume(m Moment, r Reading) {
	if r.Era != k.era {
		k.dropAnchors()
	}
	k.state, k.era, k.offsetMs = set, r.Era, r.KeptMs-m.SteadyMs
	k.countedFromMs, k.gapMs = r.CountedFromMs, r.CountedFromMs-r.BridgedMs
}

// Read returns the replica's own reading.
func (k *Keeper) Read(m Moment) Reading {
	r := Reading{ClockMs: m.ClockMs, Speed: m.Speed, Era: m.Era}
	if k.state == set && k.era == m.Era {
		r.KeptMs, r.CountedFromMs, r.BridgedMs = m.SteadyMs+k.offsetMs, k.countedFromMs, k.countedFromMs-k.gapMs
	}
	return r
}

// HearSibling takes another replica's reading, which took so much wall time to fetch.
func (k *Keeper) HearSibling(m Moment, replica int, r Reading, tookMs int64) {
	k.siblings[replica] = heard{r, m.UptimeMs, tookMs, m.UptimeMs + 2*tookMs + siblingFreshMs}
}

// HearPartner takes the time that another nation says that it goes by, and the latest that its own clocks allow.
func (k *Keeper) HearPartner(m Moment, nation int, nowMs, latestMs, tookMs int64) {
	if 0 < nowMs && nowMs < lastMs {
		if latestMs < nowMs || latestMs > lastMs {
			latestMs = lastMs
		}
		k.partners[nation] = heard{Reading{KeptMs: nowMs, ClockMs: latestMs, Speed: m.Speed}, m.UptimeMs, tookMs, m.UptimeMs + partnerFreshMs}
	}
}

// Tell returns the time.
func (k *Keeper) Tell(m Moment) Time {
	if k.state != unset {
		k.cold = nil
	}
	if k.era != m.Era {
		k.dropAnchors()
		k.state, k.era, k.countedFromMs, k.gapMs, k.trustedToMs = unset, m.Era, 0, 0, 0
	}
	if k.state == set && m.ClockMs-m.SteadyMs > k.setByMs+m.toleranceMs() {
		k.leaptMs = m.UptimeMs
		k.suspectThaw(m) // siblings that were frozen too would refute the leap until their clocks are set
	}
	k.setByMs = m.ClockMs - m.SteadyMs
	if k.speed != m.Speed {
		k.speed = m.Speed
		clear(k.stations) // they would be carried forward at the old one
	}
	clocks, kept := append(make([]span, 0, 5), instant(m.ClockMs)), make([]span, 0, 5)
	// A replica whose two clocks agree lets no slow reading hold it back, if that allows for its time.
	var sureMs int64
	if k.state == set && m.agree(instant(m.SteadyMs+k.offsetMs), clocks[0]) {
		sureMs = m.ClockMs
	}
	for _, s := range k.siblings {
		if s.fresh(m) && s.Era == m.Era {
			clocks = append(clocks, s.now(m, s.ClockMs).from(sureMs))
			if theirs := s.now(m, s.KeptMs); s.KeptMs != 0 && !m.behindLedger(theirs) {
				kept = append(kept, theirs.from(sureMs))
				k.countedFromMs, k.gapMs = max(k.countedFromMs, s.CountedFromMs), max(k.gapMs, s.CountedFromMs-s.BridgedMs)
			}
		}
	}
	t, majority := Time{Era: m.Era, Disputed: true}, len(k.siblings)/2+1
	shown, agreed := vote(m, clocks, majority)
	enough := len(clocks) >= majority
	if agreed = agreed && enough; agreed {
		t.Clocks = shown.earliest / 1000
	}
	if k.state == unset && len(kept) == 0 && len(clocks) < len(k.siblings) {
		if !enough {
			k.patientToMs = m.UptimeMs + siblingFreshMs
		}
		if m.UptimeMs < k.patientToMs {
			return t // a sibling that is still unheard may have kept the time
		}
	}
	followed := k.followStations(m, shown, kept)
	if k.state == unset && len(kept) == 0 && k.startCold(m, shown) {
		return t
	}
	if !followed {
		k.steer(m, shown, agreed, kept)
	}

	told, own := shown, instant(m.SteadyMs+k.offsetMs)
	switch {
	case !enough && (sureMs == 0 || k.state != set || own.earliest >= k.trustedToMs):
		return t
	case k.state == set:
		if told, _ = vote(m, append(kept, own), majority); enough && m.agree(own, instant(told.earliest)) {
			k.trustedToMs = own.earliest + int64(aloneForMs*max(m.Speed, 1))
		}
	case k.state == guessed:
		told = span{own.earliest, own.earliest + UnknownS*1000}
	}
	if k.state != guessed && m.agree(told, instant(shown.earliest)) && m.agree(instant(told.earliest), shown) {
		told.earliest, t.Disputed = shown.earliest, !agreed // so that small corrections of the clocks count
	} else {
		told.latest += m.toleranceMs() // the ledger may have followed such a correction
	}
	t.Now = told.earliest / 1000
	t.Alone = k.partnersAt(m, instant(told.earliest))+1 <= len(k.partners)/2
	t.LatestS = max(told.latest, shown.latest)/1000 + 1
	if leadMs := shown.latest - told.earliest; !m.agree(instant(leadMs), instant(k.leadMs)) {
		k.leadMs, k.leadSinceMs = leadMs, m.UptimeMs
	}
	if k.stationsBearOut(m, told, k.leadSinceMs) && !m.agree(told, shown) {
		shown.latest = told.latest // the clocks have leapt, and no time was lost
	}
	t.ClockErrorS = max(told.latest, min(shown.latest, k.accordHasNotPassed(m)), k.accordHasReached(m, told))/1000 - t.Now
	if !m.agree(instant(told.earliest), clocks[0]) {
		t.LeadS = m.ClockMs/1000 - t.Now
	}
	t.Premature = t.LeadS > 0 && k.leaptMs != 0 && m.UptimeMs < k.leaptMs+askAroundMs && !k.leapIsRefuted(m, instant(told.earliest)) ||
		followed && !m.agree(own, instant(told.earliest)) || k.AwaitsStations(m)
	if t.CountedFrom = t.Now; k.state != unset {
		t.CountedFrom = min(k.countedFromMs/1000, t.Now)
		t.BridgedS = max(t.CountedFrom-k.gapMs/1000, 0)
	}
	return t
}

// steer sets the kept clock if there is reason to. It is given what the machines' clocks show,
// and the siblings' kept clocks.
func (k *Keeper) steer(m Moment, shown span, agreed bool, kept []span) {
	if k.state != unset && m.behindLedger(instant(m.SteadyMs+k.offsetMs)) {
		k.guess(m) // or the ledger would stand still, while satellites count on
	}
	own := instant(m.SteadyMs + k.offsetMs)
	switch {
	case k.state == set && (agreed && m.agree(own, shown) || m.agree(own, instant(m.ClockMs))):
	case agreed && slices.ContainsFunc(kept, func(s span) bool { return m.agree(s, shown) }):
		k.setTo(m, shown)
	case k.state != set && len(kept) > 0:
		k.setTo(m, slices.MinFunc(kept, byEarliest))
	case k.state == guessed && shown.latest < own.earliest-m.toleranceMs():
		// The clocks are still behind, though they may have passed a ledger that stands still.
	case k.state != set && m.behindLedger(shown):
		if k.state == unset && agreed {
			k.guess(m)
			k.countAfresh(m.LedgerS * 1000)
		}
	case k.state != set && agreed:
		k.countAfresh(k.setTo(m, shown))
	case agreed && shown.earliest > own.latest && k.partnersConfirm(m, shown):
		// Only forward: satellites count on from each time that the ledger has signed.
		k.countAfresh(k.setTo(m, shown))
	}
}

// countAfresh notes a step to some time that nothing has measured.
func (k *Keeper) countAfresh(fromMs int64) { k.countedFromMs, k.gapMs = fromMs, fromMs }

func (k *Keeper) guess(m Moment) { k.state, k.offsetMs = guessed, m.LedgerS*1000-m.SteadyMs }

// setTo is keep, on another word than the stations'. Their anchors would lead back to the old time.
func (k *Keeper) setTo(m Moment, to span) (ms int64) {
	if k.state == set {
		k.dropAnchors()
	}
	for i := range k.anchors {
		k.anchors[i].Stale = k.anchors[i].Boot != 0
	}
	return k.keep(m, to)
}

// keep sets the kept clock, and returns what it then shows.
func (k *Keeper) keep(m Moment, to span) (ms int64) {
	if ms = to.earliest; m.agree(to, instant(m.ClockMs)) {
		ms = m.ClockMs // our own reading is fresher than one that has crossed the network
	}
	ms = max(ms, m.LedgerS*1000)
	k.state, k.offsetMs = set, ms-m.SteadyMs
	return ms
}

// partnersConfirm reports whether most of the partners go by a time.
func (k *Keeper) partnersConfirm(m Moment, shown span) bool {
	return k.partnersAt(m, shown) > (len(k.partners)-1)/2
}

// partnersAt counts the partners that go by a time.
func (k *Keeper) partnersAt(m Moment, shown span) (confirming int) {
	for _, p := range k.partners {
		if p.fresh(m) && m.agree(p.now(m, p.KeptMs), shown) {
			confirming++
		}
	}
	return confirming
}

// accordHasReached returns the time that a majority of the nations say that they have reached, if
// that is clearly later than ours, and otherwise 0. So many could revoke this nation anyway.
func (k *Keeper) accordHasReached(m Moment, ours span) int64 {
	var later []span
	for _, p := range k.partners {
		if theirs := p.now(m, p.KeptMs); p.fresh(m) && theirs.earliest > ours.latest+m.toleranceMs() {
			later = append(later, theirs)
		}
	}
	majority := len(k.partners)/2 + 1
	if len(later) < majority {
		return 0
	}
	slices.SortFunc(later, byEarliest)
	return later[len(later)-majority].latest
}

// accordHasNotPassed returns a time that a majority of the nations say that it is not yet. That shows
// machines whose clocks have leapt to be wrong, and not to have been frozen. What partners said
// before the leap doesn't count, since a freeze would have kept that from growing old.
func (k *Keeper) accordHasNotPassed(m Moment) int64 {
	var bounds []int64
	for _, p := range k.partners {
		if p.askedAfter(m, k.leadSinceMs) {
			bounds = append(bounds, p.now(m, p.ClockMs).latest)
		}
	}
	majority := len(k.partners)/2 + 1
	if len(bounds) < majority {
		return math.MaxInt64
	}
	slices.Sort(bounds)
	return bounds[majority-1]
}
