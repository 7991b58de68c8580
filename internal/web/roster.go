package web

import (
	"context"
	"encoding/hex"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/chartersync"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func (s *server) mountRoster(r *router) {
	const tag = "administration"
	serve(r, route{pattern: "GET /v1/charter", id: "export-charter", role: client.Read, tag: tag,
		summary: "Export the charter, with every change so far",
		details: "A new process, or one with a new key or address, starts from this file. A replica answers even without its majority."}, s.exportCharter)
	serve(r, route{pattern: "GET /v1/roster", id: "get-roster", role: client.Read, tag: tag,
		summary: "Show the nation's own replicas and stations"}, s.getRoster)
	serve(r, route{pattern: "GET /v1/roster/heard", id: "list-hearings", role: client.Administer, gate: s.exportGate, tag: tag,
		summary: "Ask who has heard of the nation's newest roster",
		details: "The replica calls every replica and station, which takes two seconds if any is silent."}, s.listHearings)
	serve(r, route{pattern: "POST /v1/stations", id: "add-station", role: client.Administer, tag: tag,
		summary: "Add a station of the nation's own", details: "The same station again changes nothing."}, s.addStation)
	serve(r, route{pattern: "POST /v1/stations/{station}/retire", id: "retire-station", role: client.Administer, tag: tag,
		summary: "Retire one of the nation's stations for good",
		details: "Its key is refused from now on, also in contacts that are under way. Close it first, to lose none."}, s.retireStation)
	serve(r, route{pattern: "POST /v1/stations/{station}/change", id: "change-station", role: client.Administer, tag: tag,
		summary: "Replace a station's key or address"}, s.replaceAtStation)
	serve(r, route{pattern: "POST /v1/replicas/{replica}/change", id: "change-replica", role: client.Administer, tag: tag,
		summary: "Replace a replica's key or addresses", details: "The replica is shut out until it is started with them."}, s.replaceAtReplica)
}

type charterQuery struct {
	Known string `query:"known" doc:"The mark of a file that the client has"`
}

func (s *server) exportCharter(_ context.Context, q *charterQuery) (client.CharterFile, error) {
	c := s.node.Endpoint().Charter()
	mark := msg.DigestOf(chartersync.MarkOf(c))
	file := client.CharterFile{Edition: c.Edition(), Mark: hex.EncodeToString(mark[:8])}
	if file.Mark == q.Known {
		return file, nil
	}
	text, err := chartersync.Export(c)
	file.Text = string(text)
	return file, err
}

func viewRosterStation(c *charter.Charter, number int) client.RosterStation {
	station := &c.Stations[number]
	return client.RosterStation{Station: number, Name: station.Name, Address: station.Address, Key: station.Key, Retired: station.Retired}
}

func (s *server) viewRoster() client.Roster {
	c := s.charter()
	own := &c.Nations[s.nation]
	view := client.Roster{
		Nation: s.nation, Generation: int(own.Roster.Rank.Generation()), Version: int(own.Roster.Rank.Version()), MayAdd: charter.AddedStations,
	}
	for i, r := range own.Replicas {
		view.Replicas = append(view.Replicas, client.RosterReplica{Replica: i, Address: r.Address, API: r.API, Key: r.Key})
	}
	for i := range c.Stations {
		if station := &c.Stations[i]; station.Nation == s.nation && !station.Vacant() {
			if view.Stations = append(view.Stations, viewRosterStation(c, i)); i >= c.FirstAddedStation(s.nation) {
				view.MayAdd--
			}
		}
	}
	return view
}

func (s *server) getRoster(ctx context.Context, _ *struct{}) (client.Roster, error) {
	err := s.catchUp(ctx)
	return s.viewRoster(), err
}

func (s *server) listHearings(ctx context.Context, _ *struct{}) (page client.Page[client.Hearing], _ error) {
	if err := s.catchUp(ctx); err != nil {
		return page, err
	}
	for _, process := range s.node.RosterStatuses(ctx) {
		for len(page.Items) <= process.Nation {
			page.Items = append(page.Items, client.Hearing{Nation: len(page.Items)})
		}
		among := &page.Items[process.Nation].Replicas
		if process.Role == wire.Station {
			among = &page.Items[process.Nation].Stations
		}
		switch {
		case process.Heard:
			among.Heard = append(among.Heard, process.Index)
		case process.Answers:
			among.Behind = append(among.Behind, process.Index)
		default:
			among.Silent = append(among.Silent, process.Index)
		}
	}
	return page, nil
}

func (s *server) changeRoster(ctx context.Context, edit func(*chartersync.Draft) error) (client.Roster, error) {
	err := s.node.ChangeRoster(ctx, callerOf(ctx).Name, edit)
	return s.viewRoster(), err
}

func (s *server) addStation(ctx context.Context, in *struct{ Body client.NewStation }) (client.RosterStation, error) {
	asked, number := in.Body, 0
	_, err := s.changeRoster(ctx, func(d *chartersync.Draft) (err error) {
		number, err = d.AddStation(charter.Station{
			Name: asked.Name, LonDeg: asked.Position[0], LatDeg: asked.Position[1], MaskDeg: asked.MaskDeg,
			Antennas: asked.Antennas, Address: asked.Address, Key: asked.Key,
		})
		return err
	})
	if err != nil {
		return client.RosterStation{}, err
	}
	return viewRosterStation(s.charter(), number), nil
}

type stationPath struct {
	Station int32 `path:"station"`
}

func (s *server) retireStation(ctx context.Context, in *stationPath) (client.Roster, error) {
	return s.changeRoster(ctx, func(d *chartersync.Draft) error { return d.RetireStation(int(in.Station)) })
}

func (s *server) replaceAtStation(ctx context.Context, in *stationChange[client.StationChange]) (client.Roster, error) {
	if len(in.Body.Key) == 0 && in.Body.Address == "" {
		return client.Roster{}, invalid.about("key", "give a key, an address or both")
	}
	return s.changeRoster(ctx, func(d *chartersync.Draft) error {
		return d.ChangeStation(int(in.Station), in.Body.Key, in.Body.Address)
	})
}

type replicaChange struct {
	Replica int `path:"replica"`
	Body    client.ReplicaChange
}

func (s *server) replaceAtReplica(ctx context.Context, in *replicaChange) (client.Roster, error) {
	to := charter.Replica{Address: in.Body.Address, API: in.Body.API, Key: in.Body.Key}
	if len(to.Key) == 0 && to.Address == "" && to.API == "" {
		return client.Roster{}, invalid.about("key", "give a key, an address or an API address")
	}
	return s.changeRoster(ctx, func(d *chartersync.Draft) error {
		if err := d.ChangeReplica(in.Replica, to); err != nil || in.Body.Force {
			return err
		}
		now := s.charter().Nations[s.nation].Replicas[in.Replica]
		if len(to.Key) > 0 && !to.Key.Equal(now.Key) || to.Address != "" && to.Address != now.Address {
			return s.node.CanSpare(ctx, in.Replica)
		}
		return nil
	})
}
