package web

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func (s *server) mountFleet(r *router) {
	serve(r, route{pattern: "GET /v1/satellites", id: "list-satellites", role: client.Read, tag: "fleet",
		summary: "List the satellites, where they are, and when each was last heard"}, s.listSatellites)
	serve(r, route{pattern: "GET /v1/stations", id: "list-stations", role: client.Read, tag: "fleet",
		summary: "List the ground stations"}, s.listStations)
	serve(r, route{pattern: "GET /v1/satellites/{satellite}/quota", id: "get-quota", role: client.Read, gate: s.listGate, tag: "fleet",
		summary: "Show who holds what of a satellite", details: "Hours that are over are left out. What partners have claimed is as fresh as the mirror."}, s.getQuota)
	serve(r, route{pattern: "GET /v1/passes", id: "list-passes", role: client.Read, gate: s.listGate, tag: "fleet",
		summary: "List every nation's contacts", details: "By start. The span is by default the next three hours."}, s.listPasses)
	serve(r, route{pattern: "GET /v1/opportunities", id: "list-opportunities", role: client.Read, gate: s.listGate, tag: "fleet",
		summary: "List when a point can be imaged, and on whose quota", details: "By start. The span is by default the next six hours."}, s.listOpportunities)
}

func (s *server) listSatellites(ctx context.Context, _ *struct{}) (page client.Page[client.Satellite], _ error) {
	now, err := s.node.AwaitNow(ctx)
	if err := cmp.Or(err, s.catchUp(ctx)); err != nil {
		return page, err
	}
	for i, satellite := range s.node.Edition().Satellites {
		at, _ := s.node.Sky().Position(i, now) // one whose orbit has decayed is nowhere
		page.Items = append(page.Items, client.Satellite{
			Satellite: i, Name: satellite.Name, Kind: satellite.Kind.String(),
			EnergyJ: satellite.Budget.EnergyJ, StorageMB: satellite.Budget.StorageMB,
			Position: client.Point{at.LonDeg, at.LatDeg}, AltitudeKm: at.AltitudeKm,
			Sensor: client.Sensor(satellite.Sensor.Word()), SlewS: satellite.SlewS, LeastJS: satellite.LeastRate.EnergyJ, LeastMBS: satellite.LeastRate.StorageMB,
			RetiredAt: moment(satellite.RetiredAt),
		})
	}
	return page, s.peek(func(l *ledger.Ledger) {
		for i := range page.Items {
			at, missed := l.Hearings().LastHeard(i)
			page.Items[i].LastHeard, page.Items[i].MissedPasses, page.Items[i].Silent = moment(at), missed, l.Silent(i)
		}
	})
}

func (s *server) listStations(ctx context.Context, _ *struct{}) (page client.Page[client.Station], err error) {
	if err := s.catchUp(ctx); err != nil {
		return page, err
	}
	page.Incomplete = s.whyRostersMayBeOld()
	reachable, err := s.reachableStations()
	for i, station := range s.node.Rosters().Charter().StationsInService() {
		page.Items = append(page.Items, client.Station{
			Station: i, Name: station.Name, Nation: station.Nation,
			Position: client.Point{station.LonDeg, station.LatDeg}, Antennas: station.Antennas, Reachable: reachable[i],
		})
	}
	return page, err
}

func (s *server) reachableStations() ([]bool, error) {
	reachable := make([]bool, s.charter.StationNumbers())
	err := s.peek(func(l *ledger.Ledger) {
		for i := range reachable {
			reachable[i] = l.Reachable(i)
		}
	})
	return reachable, err
}

type quotaQuery struct {
	Satellite int       `path:"satellite"`
	From      time.Time `query:"from" doc:"Any time in the first hour. Left out: now"`
	Hours     int64     `query:"hours" minimum:"1" maximum:"73" default:"2"`
}

func (s *server) getQuota(ctx context.Context, q *quotaQuery) (client.Quota, error) {
	quota := client.Quota{Satellite: q.Satellite}
	now, err := s.node.AwaitNow(ctx)
	if err != nil {
		return quota, err
	}
	from, _, wrong := SpanQuery{From: q.From}.span(now, 0)
	if wrong := cmp.Or(wrong, checkIndex("satellite", q.Satellite, len(s.node.Edition().Satellites))); wrong != nil {
		return quota, wrong
	}
	if err := s.catchUpOnQuota(ctx); err != nil {
		return quota, err
	}
	// One hour at a time, since orders wait while the ledger is being read.
	for hour := from / escrow.HourS; hour < from/escrow.HourS+q.Hours; hour++ {
		var holdings []client.Holding
		err := s.peek(func(l *ledger.Ledger) {
			if hour >= l.Now()/escrow.HourS {
				holdings = viewHoldings(l, q.Satellite, hour)
			}
		})
		if err != nil {
			return quota, err
		}
		for nation := range holdings {
			h := &holdings[nation]
			if nation != s.nation {
				if err := s.readMirror(func(m *mirror.Mirror) { h.Claimed = client.Amounts(m.Used(nation, q.Satellite, hour)) }, nation); err != nil {
					return quota, err
				}
			}
			h.Free = client.Amounts{
				Seconds: max(h.Held.Seconds-h.Claimed.Seconds, 0), EnergyJ: max(h.Held.EnergyJ-h.Claimed.EnergyJ, 0),
				StorageMB: max(h.Held.StorageMB-h.Claimed.StorageMB, 0),
			}
		}
		if holdings != nil {
			quota.Hours = append(quota.Hours, client.QuotaHour{Hour: moment(hour * escrow.HourS), Nations: holdings})
		}
	}
	return quota, nil
}

// viewHoldings gives what the ledger knows: what each nation holds, and what its own has claimed.
func viewHoldings(l *ledger.Ledger, satellite int, hour int64) []client.Holding {
	holdings := make([]client.Holding, len(l.Charter().Nations))
	for nation := range holdings {
		_, live := l.Mandates().Current(nation, satellite)
		holdings[nation] = client.Holding{Nation: nation, Frozen: !live, Held: amounts(0, l.Book().Balance(satellite, hour, nation))}
	}
	for tenure := range l.Book().Tenures(satellite, escrow.Hour(hour)) {
		if tenure.Holder != escrow.Nobody {
			h := &holdings[tenure.Holder]
			h.Runs = append(h.Runs, viewTenure(tenure))
			h.Held.Seconds += tenure.Len()
		}
	}
	if own := &holdings[l.Nation()]; l.Uncleared(satellite, hour) {
		own.Uncleared, own.Held, own.Runs = true, client.Amounts{}, nil
	}
	claimed := l.Claimed(satellite, hour)
	holdings[l.Nation()].Claimed = amounts(claimed.Time.Len(), claimed.Budget)
	return holdings
}

func amounts(seconds int64, budget charter.Budget) client.Amounts {
	return client.Amounts{Seconds: seconds, EnergyJ: budget.EnergyJ, StorageMB: budget.StorageMB}
}

type passQuery struct {
	Satellite pick `query:"satellite"`
	Station   pick `query:"station"`
	SpanQuery
	PageQuery
}

// A passPlace is where a contact stands in the list: its start, station and satellite.
type passPlace [3]uint64

func placeOf(c *msg.Contact) passPlace {
	return passPlace{uint64(c.Start), uint64(c.Station), uint64(c.Satellite)}
}

func (p passPlace) compare(other passPlace) int { return slices.Compare(p[:], other[:]) }

func (s *server) listPasses(ctx context.Context, q *passQuery) (page client.Page[client.Pass], err error) {
	var first passPlace
	now, err := s.node.AwaitNow(ctx)
	if err != nil {
		return page, err
	}
	from, to, wrong := q.span(now, 3*escrow.HourS)
	if wrong := cmp.Or(wrong, q.Satellite.check("satellite", len(s.node.Edition().Satellites)), q.Station.check("station", len(s.node.Rosters().Charter().Stations)),
		q.place(&first[0], &first[1], &first[2])); wrong != nil {
		return page, wrong
	}
	to = min(to, now+2*ledger.ScheduleHours*escrow.HourS)
	reachable, err := s.reachableStations()
	if err != nil {
		return page, err
	}
	lacking := map[string]bool{} // by name, the nations of which a timetable is missing
	err = s.browse(ctx, func(archive ledger.Archive) error {
		looks := 0
		// A contact that is under way may have started in the hour before.
		for hour := max(from-escrow.HourS, int64(first[0]), s.charter.Start.Unix()) / escrow.HourS; hour*escrow.HourS < to; hour++ {
			var contacts []*msg.Contact
			for nation := range s.charter.Nations {
				flown := flight.Flown(archive.Reader, nation, hour)
				if contacts = append(contacts, flown.GetContacts()...); flown == nil && hour >= max(from, now)/escrow.HourS && s.hasStation(nation, q.Station) {
					lacking[s.charter.Nations[nation].Name] = true
				}
			}
			if looks > maxLooks {
				page.Next = cursorAt(uint64(hour*escrow.HourS), 0, 0)
				return nil
			}
			looks += len(contacts) + len(s.charter.Nations)
			contacts = slices.DeleteFunc(contacts, func(c *msg.Contact) bool {
				return c.End <= from || c.Start >= to || placeOf(c).compare(first) < 0 ||
					!q.Satellite.matches(int(c.Satellite)) || !q.Station.matches(int(c.Station)) || s.node.Rosters().Charter().Station(int(c.Station)).OutOfService
			})
			slices.SortFunc(contacts, func(a, b *msg.Contact) int { return placeOf(a).compare(placeOf(b)) })
			for _, c := range contacts {
				if place := placeOf(c); len(page.Items) == q.Limit {
					page.Next = cursorAt(place[:]...)
					return nil
				}
				page.Items = append(page.Items, client.Pass{
					Station: int(c.Station), Nation: s.charter.Station(int(c.Station)).Nation, Antenna: int(c.Antenna), Satellite: int(c.Satellite),
					Cutoff: moment(c.Start - s.charter.CutoffS), Start: moment(c.Start), End: moment(c.End),
					Reachable: reachable[c.Station], Segments: ints(archive.Sealing(c).GetNations()),
				})
			}
		}
		return nil
	})
	if len(lacking) > 0 {
		page.Incomplete = "for some of these hours, this nation has no timetable yet from " + strings.Join(slices.Sorted(maps.Keys(lacking)), ", ")
	}
	return page, err
}

func (s *server) hasStation(nation int, wanted pick) bool {
	for number, station := range s.node.Rosters().Charter().StationsInService() {
		if station.Nation == nation && wanted.matches(number) {
			return true
		}
	}
	return false
}
