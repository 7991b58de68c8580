package reference

import (
	"cmp"
	"slices"
	"sort"
	"sync"

	"accord.example/boreal/internal/world/antenna"
	"accord.example/boreal/internal/world/charter"
)

// contacts repeats every nation's antenna plans, only as far ahead as it is asked about.
type contacts struct {
	charter     *charter.Charter
	planners    []*antenna.Planner
	byNation    [][]antenna.Contact
	bySatellite [][]antenna.Contact // in order of their starts
	plannedTo   int64               // every contact that starts before this is known
	outages     [][][2]int64        // by station
}

func newContacts(c *charter.Charter) *contacts {
	cs := &contacts{
		charter: c, plannedTo: c.Start.Unix(),
		byNation:    make([][]antenna.Contact, len(c.Nations)),
		bySatellite: make([][]antenna.Contact, len(c.Satellites)),
		outages:     make([][][2]int64, len(c.Stations)),
	}
	for nation := range c.Nations {
		cs.planners = append(cs.planners, antenna.NewPlanner(c, nation))
	}
	return cs
}

// soonestEnd is the first moment at which an order sent now can be on board: the
// earliest end of a contact, at one of a side's stations, whose cutoff is ahead.
// It may say never for one that is after limit.
func (cs *contacts) soonestEnd(satellite int, reached side, now, limit int64) int64 {
	for {
		known := cs.bySatellite[satellite]
		open := sort.Search(len(known), func(i int) bool { return known[i].Start-cs.charter.CutoffS > now })
		end := int64(never)
		for _, contact := range known[open:] {
			if contact.Start >= end {
				break
			}
			if reached[cs.charter.Stations[contact.Station].Nation] && !cs.calledOff(contact) {
				end = min(end, contact.End)
			}
		}
		if cs.plannedTo >= min(end, limit) {
			return end
		}
		cs.planHour()
	}
}

func (cs *contacts) planHour() {
	plans := make([][]antenna.Contact, len(cs.planners))
	var planning sync.WaitGroup
	for nation, planner := range cs.planners {
		planning.Go(func() {
			plans[nation] = planner.Hour(cs.plannedTo/3600, cs.byNation[nation])
			cs.byNation[nation] = append(cs.byNation[nation], plans[nation]...)
		})
	}
	planning.Wait()
	hour := slices.Concat(plans...)
	slices.SortFunc(hour, func(a, b antenna.Contact) int { return cmp.Compare(a.Start, b.Start) })
	for _, contact := range hour {
		cs.bySatellite[contact.Satellite] = append(cs.bySatellite[contact.Satellite], contact)
	}
	cs.plannedTo += 3600
}
