package web

import (
	"context"
	"strings"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/roster"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

func (s *server) mountRosters(r *router) {
	const tag, alone = "administration", "It needs no vote and no partner, and is safe to repeat."
	serve(r, route{pattern: "GET /v1/rosters", id: "list-rosters", role: client.Read, tag: tag,
		summary: "List every nation's replicas and stations"}, s.listRosters)
	serve(r, route{pattern: "GET /v1/rosters/signed", id: "signed-rosters", role: client.Read, skipsTouchCheck: true, gate: s.listGate, tag: tag,
		summary: "Get the rosters as a charter's file keeps them"}, s.signedRosters)
	serve(r, route{pattern: "GET /v1/roster/heard", id: "roster-heard", role: client.Administer, gate: s.listGate, tag: tag,
		summary: "Call every replica and station, and say which have the nation's newest roster"}, s.rosterHeard)
	serve(r, route{pattern: "PUT /v1/roster/replicas/{replica}", id: "change-replica", role: client.Administer, tag: tag,
		summary: "Give a replica a new key or address", details: "The other replicas must be a majority. " + alone},
		func(ctx context.Context, in *struct {
			Replica int32 `path:"replica" minimum:"0" maximum:"4"`
			Body    client.Listing
		}) (client.Roster, error) {
			return s.changeRoster(ctx, &msg.RosterChange{Does: &msg.RosterChange_Replica{Replica: listingOf(in.Replica, in.Body)}})
		})
	serve(r, route{pattern: "PUT /v1/roster/stations/{station}", id: "change-station", role: client.Administer, tag: tag,
		summary: "Give a station a new key or address", details: alone},
		func(ctx context.Context, in *struct {
			StationPath
			Body client.Listing
		}) (client.Roster, error) {
			return s.changeRoster(ctx, &msg.RosterChange{Does: &msg.RosterChange_Station{Station: listingOf(in.Station, in.Body)}})
		})
	serve(r, route{pattern: "POST /v1/roster/stations", id: "add-station", role: client.Administer, tag: tag,
		summary: "Add a station", details: "Its first contacts come after those that are planned already, in two days. " + alone}, s.addStation)
	serve(r, route{pattern: "DELETE /v1/roster/stations/{station}", id: "remove-station", role: client.Administer, tag: tag,
		summary: "Remove a station for good", details: "Its contacts end with it. " + alone},
		func(ctx context.Context, in *StationPath) (client.Roster, error) {
			return s.changeRoster(ctx, &msg.RosterChange{Does: &msg.RosterChange_RemoveStation{RemoveStation: in.Station}})
		})
}

// StationPath is exported only so that huma can fill it in.
type StationPath struct {
	Station int32 `path:"station" minimum:"0" maximum:"100000"`
}

func listingOf(number int32, l client.Listing) *msg.Listing {
	return &msg.Listing{Number: number, Key: l.Key, Address: l.Address, Api: l.API}
}

func (s *server) addStation(ctx context.Context, in *struct{ Body client.NewStation }) (client.Roster, error) {
	b := in.Body
	site := &msg.StationSite{Name: b.Name, LonDeg: b.Position[0], LatDeg: b.Position[1], MaskDeg: b.MaskDeg, Antennas: b.Antennas}
	return s.changeRoster(ctx, &msg.RosterChange{Does: &msg.RosterChange_Station{Station: &msg.Listing{Key: b.Key, Address: b.Address, Site: site}}})
}

// changeRoster answers from this replica's own copy, since the change may have shut the replica out.
func (s *server) changeRoster(ctx context.Context, change *msg.RosterChange) (client.Roster, error) {
	err := s.node.ChangeRoster(ctx, change, callerOf(ctx).Name)
	return viewRoster(s.node.Rosters(), s.nation), err
}

func viewRoster(rosters *roster.Set, nation int) client.Roster {
	view := client.Roster{Nation: nation, Version: int(rosters.Head(nation).Version)}
	for i, r := range rosters.Charter().Nations[nation].Replicas {
		view.Replicas = append(view.Replicas, client.Listed{Number: i, Listing: client.Listing{Key: r.Key, Address: r.Address, API: r.API}})
	}
	for i, station := range rosters.Charter().Sites() {
		if station.Nation == nation {
			view.Stations = append(view.Stations, client.Listed{Number: i, Name: station.Name, NoAntenna: !station.HasAntenna(), Listing: client.Listing{Key: station.Key, Address: station.Address}})
		}
	}
	for i, station := range rosters.Charter().Stations {
		if station.Nation == nation && station.OutOfService && station.Name != "" {
			view.Removed = append(view.Removed, client.Listed{Number: i, Name: station.Name})
		}
	}
	for _, change := range rosters.Changes(nation) {
		view.Changes = append(view.Changes, roster.Describe(change))
	}
	return view
}

// whyRostersMayBeOld marks the reads that can't wait for the stations, since they are needed to get those back. It takes no lock.
func (s *server) whyRostersMayBeOld() string {
	if s.node.CheckCorroborated() == nil && !s.node.AwaitsCopy() {
		return ""
	}
	return "this ledger has yet to read a majority of the nation's keepers, which may have later changes of the roster"
}

func (s *server) listRosters(ctx context.Context, _ *struct{}) (page client.Page[client.Roster], err error) {
	err = s.catchUp(ctx)
	page.Incomplete = s.whyRostersMayBeOld()
	for nation := range s.charter.Nations {
		page.Items = append(page.Items, viewRoster(s.node.Rosters(), nation))
	}
	return page, err
}

func (s *server) signedRosters(ctx context.Context, _ *struct{}) (client.SignedRosters, error) {
	all := new(msg.Rosters)
	if s.node.ReplacedAlone() {
		all.Chains = s.node.NewestRosters().All()
		return client.SignedRosters{Rosters: msg.Encode(all)}, nil
	}
	var doubt string
	err := s.read(ctx, func(l *ledger.Ledger) {
		doubt = s.whyRostersMayBeOld()
		all.Chains = l.Rosters().All()
		for nation := range s.charter.Nations {
			for _, ruling := range l.Rosters().NewGrants(nation, l.Mandates()) {
				all.Grants = append(all.Grants, ruling.Certificate)
			}
		}
	})
	return client.SignedRosters{Rosters: msg.Encode(all), Incomplete: doubt}, err
}

func (s *server) rosterHeard(ctx context.Context, _ *struct{}) (page client.Page[client.Heard], err error) {
	if err := s.catchUp(ctx); err != nil {
		return page, err
	}
	roles := map[wire.Role]string{wire.Replica: "replica", wire.Station: "station"}
	for _, h := range s.node.RosterHeard(ctx) {
		page.Items = append(page.Items, client.Heard{
			Nation: h.Nation, Role: roles[h.Role], Number: h.Index, Answers: h.Answers, Current: h.Current, Rival: strings.Join(h.Rival, ", "),
		})
	}
	return page, nil
}
