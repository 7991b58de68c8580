// Package tracking works out what fresh orbits change: which of the nation's contacts must move, which of anyone's can't
// be counted on, and which granted orders no longer see their targets.
//
// A Tracker is a synchronous machine, so the node and the simulator run the same code. It lasts for one term of
// leadership, and remembers nothing that the next leader can't work out. After a failed commit, start a new one.
package tracking

import (
	"slices"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/world/antenna"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/imaging"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

const (
	// A satellite's contacts are moved at most replanBurst times in a row, and then once every replanEveryS.
	// Every partner must commit each replan, so a pilot could otherwise make honest nations flood their logs.
	replanBurst, replanEveryS = 6, 1800
	// recheckEvery is the least time between two rechecks of one satellite.
	recheckEvery = time.Second
	// jobItems is about how many contacts and orders one job copies from the ledger, while orders wait.
	jobItems = 8192
	// These bound one command, since orders wait behind it too.
	commandReplans, commandOrders = 256, 256
)

// A Tracker follows one ledger's orbits. The zero value is that of a new leader.
type Tracker struct {
	satellites []progress
	settled    uint64 // 1 + the ledger's RecheckVersion when nothing was left to do
	next       int    // the satellite to recheck first
}

type progress struct {
	planned   uint64 // 1 + the version of the orbit that its contacts were fitted to
	checked   uint64 // 1 + its RecheckVersion at the last recheck
	recheckAt time.Duration
	restedAt  int64 // when a whole burst of replans is allowed again
}

// A Job is work that needs no ledger, only its archive, and may take long. It returns commands to commit, one
// after another. The driver must finish a job before it asks for the next, and plan no new hour meanwhile.
type Job func(ledger.Archive) []*ledger.Command

// Next returns the next job, or nil if none is due.
func (t *Tracker) Next(now time.Duration, l *ledger.Ledger) Job {
	version, refitted := l.Orbits().RecheckVersion()
	if l.ReplansFrom() == 0 {
		*t = Tracker{}
		return nil
	}
	if !refitted || t.settled == 1+version {
		return nil
	}
	t.satellites = append(t.satellites, make([]progress, len(l.Charter().Satellites)-len(t.satellites))...)
	moved, putOff := t.moved(l)
	if len(moved) > 0 {
		return t.replan(l, moved)
	}
	lanes, later := t.toRecheck(now, l)
	if len(lanes) > 0 {
		return recheck(l.Charter(), l.Orbits().Sky(), lanes)
	}
	if !putOff && !later {
		t.settled = 1 + version
	}
	return nil
}

// moved returns the satellites whose contacts are to be fitted to new orbits now, and whether any must wait.
func (t *Tracker) moved(l *ledger.Ledger) (moved map[int]bool, putOff bool) {
	moved = map[int]bool{}
	for satellite := range t.satellites {
		p, version := &t.satellites[satellite], l.Orbits().Version(satellite)
		p.restedAt = min(p.restedAt, l.Now()+replanBurst*replanEveryS) // the time may have been set back
		switch {
		case p.planned == 1+version:
		case p.restedAt-l.Now() > (replanBurst-1)*replanEveryS:
			putOff = true
		default:
			p.planned, moved[satellite] = 1+version, true
		}
	}
	return moved, putOff
}

func (t *Tracker) replan(l *ledger.Ledger, moved map[int]bool) Job {
	c, nation, sky, now, from, toHour := l.Charter(), l.Nation(), l.Orbits().Sky(), l.Now(), l.ReplansFrom(), l.ScheduledTo()
	return func(a ledger.Archive) (commands []*ledger.Command) {
		var planned, published []antenna.Contact
		for hour := from/escrow.HourS - 1; hour < toHour; hour++ {
			planned = append(planned, antenna.Contacts(flight.Planned(a.Reader, nation, hour))...)
			published = append(published, antenna.Contacts(a.Timetable(nation, hour).GetContacts())...)
		}
		replans := antenna.NewPlanner(c, nation).Flying(sky).Replan(moved, planned, published, from, toHour)
		for _, r := range replans {
			if p := &t.satellites[r.Satellite]; moved[int(r.Satellite)] {
				p.restedAt, moved[int(r.Satellite)] = max(p.restedAt, now)+replanEveryS, false
			}
		}
		for some := range slices.Chunk(replans, commandReplans) {
			commands = append(commands, &ledger.Command{Does: &ledger.Command_Replans{Replans: &msg.Replans{Replans: some}}})
		}
		return commands
	}
}

// A lane is what a recheck needs to know of one satellite.
type lane struct {
	satellite        int
	version          uint64
	contacts, unseen []ledger.Contact
	aims             []ledger.Aim
}

// toRecheck returns the next few lanes to recheck, and whether any must wait.
func (t *Tracker) toRecheck(now time.Duration, l *ledger.Ledger) (lanes []lane, later bool) {
	for looked, items := 0, 0; looked < len(t.satellites) && items < jobItems; looked++ {
		satellite := t.next
		t.next = (t.next + 1) % len(t.satellites)
		switch p := &t.satellites[satellite]; {
		case p.checked == 1+l.RecheckVersion(satellite):
		case now < p.recheckAt:
			later = true
		default:
			p.checked, p.recheckAt = 1+l.RecheckVersion(satellite), now+recheckEvery
			ln := lane{satellite, l.Orbits().Version(satellite), slices.Clone(l.Contacts(satellite)), l.Unseen(satellite), l.Aims(satellite)}
			lanes, items = append(lanes, ln), items+len(ln.contacts)+len(ln.aims)
		}
	}
	return lanes, later
}

func recheck(c *charter.Charter, sky *orbit.Sky, lanes []lane) Job {
	return func(ledger.Archive) (commands []*ledger.Command) {
		room := 0
		add := func(r *flight.Recheck) {
			if room -= len(r.Spoiled); room < 0 || commands == nil {
				commands = append(commands, &ledger.Command{Does: &ledger.Command_Rechecks{Rechecks: new(flight.Rechecks)}})
				room = commandOrders - len(r.Spoiled)
			}
			last := commands[len(commands)-1].GetRechecks()
			last.Rechecks = append(last.Rechecks, r)
		}
		for _, ln := range lanes {
			unseen, changed := ln.ruledOut(c, sky)
			for spoiled := ln.spoiled(c, sky); changed || len(spoiled) > 0; changed = false {
				n := min(len(spoiled), commandOrders)
				add(&flight.Recheck{Satellite: int32(ln.satellite), Version: ln.version, Unseen: unseen, Spoiled: spoiled[:n]})
				spoiled = spoiled[n:]
			}
		}
		return commands
	}
}

// ruledOut returns the contacts that the orbit rules out, and whether the ledger has others down for that.
func (ln lane) ruledOut(c *charter.Charter, sky *orbit.Sky) (unseen []*msg.Contact, changed bool) {
	var listed []ledger.Contact
	for _, contact := range ln.contacts {
		named := msg.Contact{Station: int32(contact.Station), Satellite: int32(ln.satellite), Start: contact.Start, End: contact.End}
		if antenna.Unseen(c, sky, &named) {
			listed = append(listed, contact)
			unseen = append(unseen, &msg.Contact{Station: named.Station, Start: named.Start, End: named.End})
		}
	}
	return unseen, !slices.Equal(listed, ln.unseen)
}

// spoiled returns the orders whose targets the orbit puts out of view. The margin of their grants is there to be used up, so none is kept.
// An ideal imager's grants have no margin, and are allowed as much instead.
func (ln lane) spoiled(c *charter.Charter, sky *orbit.Sky) (serials []uint64) {
	slackS := int64(0)
	if c.Satellites[ln.satellite].Sensor == charter.NoSensor {
		slackS = imaging.MarginS
	}
	for _, aim := range ln.aims {
		sees := func(lateS int64) bool { // only the angle depends on the orbit
			return aim.Fault(charter.Radar, sky.Propagator(ln.satellite), aim.Window.Start+lateS, aim.Window.End+lateS) == msg.Reason_NO_REASON
		}
		if ln.version != 0 && !slices.ContainsFunc([]int64{0, slackS / 2, -slackS / 2, slackS, -slackS}, sees) {
			serials = append(serials, aim.Serial)
		}
	}
	return serials
}
