package web

import (
	"context"
	"math"
	"slices"
	"strings"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/keeperset"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/roster"
	"accord.example/boreal/internal/world/msg"
)

func (s *server) mountKeepers(r *router) {
	serve(r, route{pattern: "PUT /v1/keepers", id: "choose-keepers", role: client.Administer, tag: "administration",
		summary: "Choose the nation's keepers",
		details: "The leader changes to them once they are level, and has a spare stand in for one that fails. The status shows how far it has got."}, s.chooseKeepers)
	serve(r, route{pattern: "POST /v1/roster/keepers", id: "add-keeper", role: client.Administer, tag: "administration",
		summary: "Add a station with no antenna, to be a keeper", details: "It is changed and removed as any station is. It needs no vote and no partner, and is safe to repeat."},
		func(ctx context.Context, in *struct{ Body client.NewKeeper }) (client.Roster, error) {
			listing := &msg.Listing{Key: in.Body.Key, Address: in.Body.Address, Site: roster.KeeperSite(in.Body.Name)}
			return s.changeRoster(ctx, &msg.RosterChange{Does: &msg.RosterChange_Station{Station: listing}})
		})
}

func (s *server) chooseKeepers(ctx context.Context, in *struct{ Body client.KeeperChoice }) (client.Keepers, error) {
	group := new(keeperset.Group)
	for _, station := range in.Body.Stations {
		if station < 0 || station > math.MaxInt32 {
			return client.Keepers{}, invalid.about("stations", "%d is no station's number", station)
		}
		group.Stations = append(group.Stations, int32(station))
	}
	choose := &keeperset.Change{Does: &keeperset.Change_Choose{Choose: group}}
	_, err := s.node.Do(ctx, &ledger.Command{By: callerOf(ctx).Name, Does: &ledger.Command_Keepers{Keepers: choose}})
	return s.viewKeepers(), err
}

func (s *server) viewKeepers() client.Keepers {
	state, c := s.node.Keepers(), s.node.Rosters().Charter()
	if s.node.Halted() { // it sends no copy, so the last survey may be long out of date
		state.Survey = nil
	}
	quorum := state.Set.Quorum(c, s.nation)
	view := client.Keepers{Chosen: ints(state.Set.GetChoice().GetStations()), Changing: state.Set.Joint(), CanLose: quorum.CanLose(state.Survey)}
	view.Logged = quorum.MetBy(func(station int32) bool {
		site := state.Survey.Find(station)
		return site.Rebuilds && site.State == keeperset.Site_LEVEL
	})
	if ms, ok := quorum.RoundTripMs(state.Survey); ok {
		view.QuorumMs = new(int(ms))
	}
	for _, number := range slices.Compact(slices.Sorted(slices.Values(append(keeperset.Stations(c, s.nation), quorum.Keepers()...)))) {
		listed, site, role := c.Station(int(number)), state.Survey.Find(number), "spare"
		if quorum.Has(number) {
			role = "keeper"
		}
		view.Stations = append(view.Stations, client.KeeperStation{
			Station: int(number), Name: listed.Name, Role: role, State: strings.ToLower(site.State.String()),
			RoundTripMs: int(site.RoundTripMs), HasLog: site.Rebuilds, NoAntenna: !listed.HasAntenna(),
		})
	}
	return view
}
