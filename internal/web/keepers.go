package web

import (
	"context"
	"crypto/ed25519"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/node"
	"accord.example/boreal/internal/rules/keeperset"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/roster"
	"accord.example/boreal/internal/world/msg"
)

func (s *server) mountKeepers(r *router) {
	serve(r, route{pattern: "PUT /v1/keepers", id: "choose-keepers", role: client.Administer, tag: "administration",
		summary: "Choose the nation's keepers",
		details: "The leader changes to them once they are level, and has a spare stand in for one that fails. The status shows how far it has got."}, s.chooseKeepers)
	serve(r, route{pattern: "PUT /v1/keepers/alone", id: "choose-alone", role: client.Administer, tag: "administration",
		summary: "Choose whether the centre or its keepers may go on without the other",
		details: "The other needs the partners' vote. A change back from the centre takes effect with the nation's next charter key."}, s.chooseAlone)
	serve(r, route{pattern: "POST /v1/keepers/appeal", id: "appeal", role: client.Administer, tag: "administration",
		summary: "Ask the partners for other keepers, when most are lost",
		details: "The nation's own vote can't leave it, so a partner must propose the grant, with the answer's key and reason. Open orders stand."}, s.appeal)
	serve(r, route{pattern: "POST /v1/roster/keepers", id: "add-keeper", role: client.Administer, tag: "administration",
		summary: "Add a station with no antenna, to be a keeper", details: "It is changed and removed as any station is. It needs no vote and no partner, and is safe to repeat."},
		func(ctx context.Context, in *struct{ Body client.NewKeeper }) (client.Roster, error) {
			listing := &msg.Listing{Key: in.Body.Key, Address: in.Body.Address, Site: roster.KeeperSite(in.Body.Name)}
			return s.changeRoster(ctx, &msg.RosterChange{Does: &msg.RosterChange_Station{Station: listing}})
		})
}

func stationNumbers(stations []int) (numbers []int32, _ error) {
	for _, station := range stations {
		if station < 0 || station > math.MaxInt32 {
			return nil, invalid.about("stations", "%d is no station's number", station)
		}
		numbers = append(numbers, int32(station))
	}
	return numbers, nil
}

func (s *server) changeKeepers(ctx context.Context, change *keeperset.Change) error {
	_, err := s.do(ctx, &ledger.Command{Does: &ledger.Command_Keepers{Keepers: change}})
	return err
}

func (s *server) chooseKeepers(ctx context.Context, in *struct{ Body client.KeeperChoice }) (client.Keepers, error) {
	stations, err := stationNumbers(in.Body.Stations)
	if err == nil {
		err = s.changeKeepers(ctx, &keeperset.Change{Does: &keeperset.Change_Choose{Choose: &keeperset.Group{Stations: stations}}})
	}
	return s.viewKeepers(), err
}

// chooseAlone frees the centre only once a quorum has the choice, and so would refuse a recovery.
func (s *server) chooseAlone(ctx context.Context, in *struct{ Body client.AloneChoice }) (client.Keepers, error) {
	var chosen *keeperset.Alone
	err := s.node.Confirm(ctx, func() error {
		err := s.changeKeepers(ctx, &keeperset.Change{Does: &keeperset.Change_ChooseCentre{ChooseCentre: in.Body.GoesAlone == client.AloneCentre}})
		chosen = s.node.Keepers().Set.GetAlone()
		return err
	})
	if err == nil && chosen.GetCentre() && !chosen.Free {
		free := &keeperset.Change{Does: &keeperset.Change_Free{Free: chosen.Version}}
		if _, err = s.node.Do(ctx, &ledger.Command{Does: &ledger.Command_Keepers{Keepers: free}}); errors.Is(err, keeperset.ErrOvertaken) {
			err = nil // by another administrator, and the answer shows how
		}
	}
	return s.viewKeepers(), err
}

func (s *server) appeal(ctx context.Context, in *struct{ Body client.Appeal }) (client.Motion, error) {
	key, c := ed25519.PublicKey(in.Body.Key), s.node.Rosters().Charter()
	stations, err := stationNumbers(in.Body.Stations)
	if err != nil {
		return client.Motion{}, err
	} else if _, err := s.node.Keepers().Set.AppealReason(c, s.nation, stations); err != nil {
		return client.Motion{}, err
	}
	had := key.Equal(s.charter.Nations[s.nation].Key)
	if err := s.read(ctx, func(l *ledger.Ledger) {
		had = had || slices.ContainsFunc(l.Mandates().Voices().Ever(s.nation), func(other ed25519.PublicKey) bool { return key.Equal(other) })
	}); err != nil {
		return client.Motion{}, err
	} else if had {
		return client.Motion{}, invalid.about("key", "give one that the nation has never had, since another site may hold the others")
	}
	if err := s.changeKeepers(node.WithMoreToWrite(ctx), &keeperset.Change{Does: &keeperset.Change_Appeal{Appeal: max(rand.Uint64(), 1)}}); err != nil {
		return client.Motion{}, err
	}
	reason, err := s.node.Keepers().Set.AppealReason(c, s.nation, stations)
	if err != nil {
		return client.Motion{}, err
	}
	return s.propose(ctx, &struct{ Body client.Proposal }{client.Proposal{Kind: client.Grant, Nation: s.nation, Key: key, Reason: reason}})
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
	alone := state.Set.GetAlone()
	switch view.GoesAlone = client.AloneKeepers; {
	case alone.GetCentre():
		if view.GoesAlone = client.AloneCentre; !alone.Free {
			view.AloneWaits = "the choice is made again while most keepers answer"
		}
	case alone.GetBarred():
		view.AloneWaits = "the nation's charter key is replaced"
	}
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
