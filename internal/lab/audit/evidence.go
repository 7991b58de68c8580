package audit

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// evidence is a record, indexed. The checks share it and only read it.
type evidence struct {
	*record.Record
	*outages
	// unpaused is the same evidence with no stall as an outage. It judges what never came, since a stall only delays.
	unpaused *evidence

	stories  []*story // by when they were first due
	bySerial map[serial]*story
	grants   [][]*story         // by satellite, then by window
	logs     [][]*onboard.Entry // by satellite, as written
	contacts [][]record.Contact // by satellite, then by end
	pulses   [][]*record.Pulse  // by nation, then by when they were answered

	flights         []flight // by satellite
	stationClosures []record.Notice

	deeds map[deedID]*deed
	hours map[satelliteHour]*hour // those that some deed is about

	readTurn []record.Turn // by nation
}

type serial struct {
	nation int
	number uint64
}

type satelliteHour struct {
	satellite int
	hour      int64
}

func gather(r *record.Record, stalls ...record.Stall) *evidence {
	r = withRevocationsOnAdded(r)
	satellites := len(r.Charter.Satellites)
	e := &evidence{
		Record:   r,
		outages:  newOutages(r, stalls...),
		grants:   make([][]*story, satellites),
		logs:     make([][]*onboard.Entry, satellites),
		contacts: make([][]record.Contact, satellites),
		pulses:   make([][]*record.Pulse, len(r.Charter.Nations)),
	}
	e.unpaused = e
	for i := range r.SatelliteLog {
		entry := &r.SatelliteLog[i]
		e.logs[entry.Satellite] = append(e.logs[entry.Satellite], entry)
	}
	e.gatherFlights()
	for _, c := range r.Contacts {
		if e.dependable(c) {
			e.contacts[c.Satellite] = append(e.contacts[c.Satellite], c)
		}
	}
	for _, contacts := range e.contacts {
		slices.SortFunc(contacts, func(a, b record.Contact) int { return cmp.Compare(a.End, b.End) })
	}
	for i := range r.Pulses {
		p := &r.Pulses[i]
		e.pulses[p.Nation] = append(e.pulses[p.Nation], p)
	}
	for _, pulses := range e.pulses {
		slices.SortFunc(pulses, func(a, b *record.Pulse) int { return cmp.Compare(a.Answered, b.Answered) })
	}
	e.gatherStories()
	e.replayDeeds()
	e.findReadTurns()
	return e
}

// logged is when a satellite wrote a line.
func (e *evidence) logged(entry *onboard.Entry) time.Duration {
	return e.Run.Logged(entry.WallMs, entry.At)
}

// cutoff is when a contact's plan is sealed.
func (e *evidence) cutoff(c record.Contact) time.Duration {
	return e.Run.Wall(c.Start - e.Charter.CutoffS)
}

// revocationBegan is when the first vote to revoke a nation was sent.
func (e *evidence) revocationBegan(nation int) time.Duration {
	first := never
	for _, v := range e.Votes {
		if v.Revokes && v.Nation == nation {
			first = min(first, v.Sent)
		}
	}
	return first
}

// supersedingBegan is when the first vote was sent to grant a later mandate than an order's, on its satellite.
func (e *evidence) supersedingBegan(s *story) time.Duration {
	first := never
	for _, v := range e.Votes {
		if !v.Revokes && v.Nation == s.nation && v.Mandate > s.last.Mandate && covers(v.Motion, s.last.Satellite) {
			first = min(first, v.Sent)
		}
	}
	return first
}

// votedAgainst reports whether a majority was told to revoke a mandate, or one that its grant continues on a satellite.
func (e *evidence) votedAgainst(nation int, mandate uint32, satellite int) bool {
	for earliest := e.earliestContinued(nation, mandate, satellite); earliest < mandate; earliest++ {
		if e.voters(true, nation, earliest, satellite) >= e.Charter.Majority() {
			return true
		}
	}
	return e.voters(true, nation, mandate) >= e.Charter.Majority()
}

// earliestContinued is the earliest mandate whose revocation on a satellite ends the given one too.
func (e *evidence) earliestContinued(nation int, mandate uint32, satellite int) uint32 {
	earliest := mandate
	for _, c := range e.Certificates {
		if !c.Revokes && c.Nation == nation && c.Mandate == mandate && covers(c.Motion, satellite) {
			earliest = min(earliest, continues(c.Motion, satellite))
		}
	}
	return earliest
}

// voters counts those who were told to vote for such a motion, on any satellite or on all that are given.
func (e *evidence) voters(revokes bool, nation int, mandate uint32, on ...int) int {
	var voters []int
	for _, v := range e.Votes {
		elsewhere := slices.ContainsFunc(on, func(satellite int) bool { return !covers(v.Motion, satellite) })
		if v.Revokes == revokes && v.Nation == nation && v.Mandate == mandate && !elsewhere && !slices.Contains(voters, v.Voter) {
			voters = append(voters, v.Voter)
		}
	}
	return len(voters)
}

// continues returns the earliest mandate that a grant continues on a satellite that it covers.
func continues(grant record.Motion, satellite int) uint32 {
	switch {
	case len(grant.Continues) == 0:
		return grant.Mandate
	case len(grant.Continues) == 1:
		return grant.Continues[0]
	case len(grant.Satellites) == 0 && satellite >= len(grant.Continues): // it was added
		return slices.Min(grant.Continues)
	case len(grant.Satellites) == 0:
		return grant.Continues[satellite]
	}
	return grant.Continues[slices.Index(grant.Satellites, satellite)]
}

func covers(m record.Motion, satellite int) bool {
	return len(m.Satellites) == 0 || slices.Contains(m.Satellites, satellite)
}

// moment shows a wall time as violations do.
func moment(t time.Duration) string {
	if t == never {
		return "never"
	}
	return fmt.Sprintf("%.3fs", t.Seconds())
}

// window shows a grant with its times as a workload counts them.
func (e *evidence) window(g record.Grant) string {
	if !g.Granted() {
		return "no window"
	}
	return fmt.Sprintf("satellite %d, t=%d..%d, %d J, %d MB",
		g.Satellite, g.Start-e.Run.Began, g.End()-e.Run.Began, g.EnergyJ, g.StorageMB)
}

func (e *evidence) hourName(key satelliteHour) string {
	return fmt.Sprintf("satellite %d in the hour from t=%d", key.satellite, key.hour*3600-e.Run.Began)
}

// unread reports whether a nation gave no final reading.
func (e *evidence) unread(nation int) bool { return slices.Contains(e.Run.UnreadNations, nation) }
