package web

import (
	"context"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/ledger"
)

func (s *server) mountStations(r *router) {
	serve(r, route{pattern: "GET /v1/stations", id: "list-stations", role: client.Read, tag: "fleet",
		summary: "List the ground stations"}, s.listStations)
	serve(r, route{pattern: "POST /v1/stations/{station}/close", id: "close-station", role: client.Administer, tag: "fleet",
		summary: "Close one of the nation's stations",
		details: "Its contacts move to the nation's other antennas, where those have room. Contacts whose cutoffs are upon it stay."}, s.closeStation)
	serve(r, route{pattern: "POST /v1/stations/{station}/open", id: "open-station", role: client.Administer, tag: "fleet",
		summary: "Open a station again"}, s.openStation)
}

func (s *server) viewStation(l *ledger.Ledger, i int) client.Station {
	station := &s.charter().Stations[i]
	view := client.Station{
		Station: i, Name: station.Name, Nation: station.Nation,
		Position: client.Point{station.LonDeg, station.LatDeg}, Antennas: station.Antennas, Reachable: l.Reachable(i),
	}
	for _, o := range l.Outages(i) {
		view.Outages = append(view.Outages, client.Outage{Start: fromUnix(o.Start), End: fromUnix(o.End), Reason: o.Reason})
	}
	return view
}

func (s *server) listStations(context.Context, *struct{}) (page client.Page[client.Station], err error) {
	err = s.peek(func(l *ledger.Ledger) {
		for i := range s.charter().Stations {
			if s.charter().Stations[i].InService() {
				page.Items = append(page.Items, s.viewStation(l, i))
			}
		}
	})
	return page, err
}

type stationChange[Body any] struct {
	Station int32 `path:"station"`
	Body    Body
}

func (s *server) closeStation(ctx context.Context, in *stationChange[client.Closing]) (client.Station, error) {
	outage := &ledger.Outage{Station: in.Station, Start: toUnix(in.Body.Start), End: toUnix(in.Body.End), Reason: in.Body.Reason}
	return s.changeStation(ctx, in.Station, &ledger.Command{Does: &ledger.Command_CloseStation{CloseStation: outage}})
}

func (s *server) openStation(ctx context.Context, in *stationChange[client.Opening]) (client.Station, error) {
	open := &ledger.OpenStation{Station: in.Station, At: toUnix(in.Body.At)}
	return s.changeStation(ctx, in.Station, &ledger.Command{Does: &ledger.Command_OpenStation{OpenStation: open}})
}

func (s *server) changeStation(ctx context.Context, station int32, command *ledger.Command) (view client.Station, err error) {
	if _, err = s.do(ctx, command); err == nil {
		err = s.read(ctx, func(l *ledger.Ledger) { view = s.viewStation(l, int(station)) })
	}
	return view, err
}
