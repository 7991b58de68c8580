package audit

import (
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// findSatelliteOutages works out how long each restart and each wrong clock may have hampered a satellite. Neither is
// over when its fault is undone: the satellite must first hear from the ground.
func (e *evidence) findSatelliteOutages() {
	e.restarted, e.clockInDoubt = make([]spans, len(e.logs)), make([]spans, len(e.logs))
	e.boots = make([][]time.Duration, len(e.logs))
	misled := e.groundMisleads()
	for satellite, log := range e.logs {
		for _, entry := range log {
			if entry.Event == onboard.Booted && entry.Disk != "launch" {
				at := e.logged(entry)
				e.boots[satellite] = append(e.boots[satellite], at)
				e.restarted[satellite] = union(e.restarted[satellite], spans{{at - e.Run.ClockSlack, e.setRight(satellite, at)}})
			}
		}
		for _, f := range e.Faults {
			if f.Do == record.Skew && (slices.Contains(f.Satellites, satellite) || misled && len(f.Satellites) == 0) {
				// Time on board never goes back, so it stays ahead until the truth has caught up.
				caughtUp := f.To + e.lasting(max(0, int64(f.ByS)))
				e.clockInDoubt[satellite] = union(e.clockInDoubt[satellite], spans{{f.From, e.setRight(satellite, caughtUp)}})
			}
		}
	}
}

// setRight is when a majority of nations with mandates have each had an undisturbed contact
// with a satellite since a given time. That ends safe mode, and corrects a clock.
func (e *evidence) setRight(satellite int, since time.Duration) time.Duration {
	// A nation that is revoked before the others have been heard counts no longer.
	for right := time.Duration(0); ; {
		later := e.majorityHeard(satellite, since, right)
		if later == right {
			return right
		}
		right = later
	}
}

// majorityHeard counts the nations that kept their mandates until they were heard, and until some time.
func (e *evidence) majorityHeard(satellite int, since, until time.Duration) time.Duration {
	var heard []time.Duration
	for nation := range e.Charter.Nations {
		at := e.heardFrom(nation, satellite, since)
		if e.barred(nation, satellite, since, max(at, until)) {
			at = never
		}
		heard = append(heard, at)
	}
	majorityOf := func(members int) time.Duration { return slices.Sorted(slices.Values(heard[:members]))[members/2] }
	right := majorityOf(len(heard) - len(e.admissions))
	for _, admission := range e.admissions { // it waits for a majority of each electorate that there has been
		if admission.Sent < right {
			right = max(right, majorityOf(*admission.Nation+1))
		}
	}
	return right
}

// groundMisleads reports whether so many nations had a station on a wrong clock, or half of their
// replicas, that together they could set a satellite's.
func (e *evidence) groundMisleads() bool {
	wrong := map[int]bool{}
	for _, f := range e.Faults {
		if f.Do != record.Skew {
			continue
		}
		for _, station := range f.Stations {
			wrong[e.Charter.Stations[station].Nation] = true
		}
		if len(f.Replicas) > 0 && 2*len(f.Replicas) >= len(e.Charter.Nations[f.Nations[0]].Replicas) {
			wrong[f.Nations[0]] = true
		}
	}
	return len(wrong) >= e.Charter.Founding().Majority()
}
