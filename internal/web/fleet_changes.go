package web

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/fleet"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/sequence"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

func (s *server) mountFleetChanges(r *router) {
	serve(r, route{pattern: "GET /v1/fleet-changes", id: "list-fleet-changes", role: client.Read, tag: "fleet",
		summary: "List the changes of the fleet, carried and open"}, s.listFleetChanges)
	serve(r, route{pattern: "POST /v1/fleet-changes", id: "propose-fleet-change", role: client.Administer, tag: "fleet",
		summary: "Propose to add or retire satellites, and vote for that"}, s.proposeFleetChange)
	serve(r, route{pattern: "POST /v1/fleet-changes/{id}/votes", id: "vote-on-fleet", role: client.Administer, tag: "fleet",
		summary: "Vote for a change of the fleet", details: "It takes the place of the nation's vote for any other open change, and lapses after 30 days."}, s.voteOnFleet)
}

// A fleetChange is one that has carried or is open, and how it is shown.
type fleetChange struct {
	*msg.FleetChange
	view client.FleetChange
}

func (s *server) fleetChanges() (changes []fleetChange, err error) {
	var rulings []fleet.Ruling
	var open []fleet.Proposal
	err = s.peek(func(l *ledger.Ledger) { rulings, open = l.Rosters().Fleet().Rulings(), l.FleetProposals() })
	next := s.charter.Founders()
	for _, r := range rulings {
		view := s.viewFleetChange(r.Change, next)
		view.Carried, view.Place, view.Signers = true, r.Assents.Place, sequence.Signers(r.Assents)
		changes, next = append(changes, fleetChange{r.Change, view}), next+len(view.Add)
	}
	for _, p := range open {
		view := s.viewFleetChange(p.Change, next)
		view.Voters = p.Voters
		changes = append(changes, fleetChange{p.Change, view})
	}
	return changes, err
}

func (s *server) viewFleetChange(change *msg.FleetChange, firstAdded int) client.FleetChange {
	view := client.FleetChange{
		ID: fleet.ID(change).String(), Number: change.Number, Retire: ints(change.Retire), RetireAt: moment(change.RetireAt), Reason: change.Reason,
		Needed: s.charter.Majority(), SignersNeeded: sequence.Quorum(s.charter),
	}
	for i, added := range fleet.Added(change) {
		model := map[string]int64{}
		for _, amount := range added.Amounts() {
			model[amount.Name] = *amount.Value
		}
		view.Add = append(view.Add, client.AddedSatellite{
			Satellite: firstAdded + i, Name: added.Name, Kind: added.Kind.String(), Sensor: added.Sensor.Word(), Model: model, Pilot: *added.Pilot,
			Address: added.Address, Key: added.Key, SealKey: added.SealKey, InclinationDeg: added.Orbit.InclinationDeg, RevsPerDay: added.Orbit.MotionRevDay,
		})
	}
	return view
}

func (s *server) listFleetChanges(ctx context.Context, _ *struct{}) (page client.Page[client.FleetChange], _ error) {
	if err := s.catchUp(ctx); err != nil {
		return page, err
	}
	changes, err := s.fleetChanges()
	for _, change := range changes {
		page.Items = append(page.Items, change.view)
	}
	return page, err
}

func (s *server) findFleetChange(id string) (fleetChange, error) {
	changes, err := s.fleetChanges()
	if i := slices.IndexFunc(changes, func(c fleetChange) bool { return c.view.ID == id }); i >= 0 {
		return changes[i], nil
	}
	return fleetChange{}, cmp.Or(err, error(notFound.say("no change of the fleet has the id %.80q: it has not reached this nation, has lost its votes, or another has carried first", id)))
}

func (s *server) voteOnFleet(ctx context.Context, in *struct {
	ID string `path:"id" maxLength:"128"`
}) (client.FleetChange, error) {
	if err := s.catchUp(ctx); err != nil {
		return client.FleetChange{}, err
	}
	change, err := s.findFleetChange(in.ID)
	if err != nil {
		return client.FleetChange{}, err
	}
	return s.castFleetVote(ctx, change.FleetChange)
}

func (s *server) castFleetVote(ctx context.Context, change *msg.FleetChange) (client.FleetChange, error) {
	if err := s.node.VoteOnFleet(ctx, change, callerOf(ctx).Name); err != nil {
		return client.FleetChange{}, err
	}
	voted, err := s.findFleetChange(fleet.ID(change).String())
	return voted.view, err
}

func (s *server) proposeFleetChange(ctx context.Context, in *struct{ Body client.FleetProposal }) (none client.FleetChange, _ error) {
	now, err := s.node.AwaitNow(ctx)
	if err := cmp.Or(err, s.catchUp(ctx)); err != nil {
		return none, err
	}
	p, f := in.Body, s.node.Rosters().Fleet()
	retire, wrong := checkIndexes("retire", p.Retire, len(f.Charter().Satellites))
	if wrong != nil {
		return none, wrong
	}
	change := &msg.FleetChange{Number: f.Next(), Retire: retire, Reason: p.Reason}
	if !p.RetireAt.IsZero() {
		if p.RetireAt.Unix() < now-24*escrow.HourS { // stations fetch its last receipts for only a week from then
			return none, invalid.about("retire_at", "it is over a day ago; give the present time, or a later one")
		}
		change.RetireAt = p.RetireAt.Unix()
	} else if len(retire) > 0 {
		change.RetireAt = escrow.Hour((now + s.charter.HorizonS) / escrow.HourS).End
	}
	for _, i := range retire {
		if f.Charter().Satellites[i].ServesUntil() <= change.RetireAt {
			return none, invalid.about("retire", "satellite %d is retired by then already; a retirement can only be brought forward", i)
		}
	}
	for _, described := range p.Add {
		satellite, wrong := newSatellite(f.Charter(), described, s.nation)
		if wrong != nil {
			return none, wrong
		}
		change.Add = append(change.Add, fleet.Listing(satellite))
	}
	return s.castFleetVote(ctx, change)
}

// newSatellite fills in what a description leaves out.
func newSatellite(c *charter.Charter, d client.NewSatellite, proposer int) (s charter.Satellite, _ *problem) {
	entries, err := orbit.Parse([]byte(d.Elements))
	if err != nil {
		return s, invalid.about("elements", "%v", err)
	} else if len(entries) != 1 {
		return s, invalid.about("elements", "they are of %d satellites; give those of one", len(entries))
	}
	kind, _ := charter.ParseKind(cmp.Or(d.Kind, "imaging")) // the schema has checked both words
	sensor, _ := charter.ParseSensor(d.Sensor)
	if d.Sensor == "" && kind == charter.Imaging && slices.ContainsFunc(c.Satellites, func(s charter.Satellite) bool { return s.Sensor != charter.NoSensor }) {
		sensor = charter.Optical
	}
	if s = charter.NewSatellite(cmp.Or(d.Name, entries[0].Name), kind, entries[0].Elements); sensor != charter.NoSensor {
		s.Equip(sensor)
	}
	s.Pilot, s.Address, s.Key, s.SealKey = cmp.Or(d.Pilot, &proposer), d.Address, d.Key, d.SealKey
	if _, err := msg.SealTargets(d.SealKey, new(msg.Segment), &msg.Targets{Targets: []*msg.Target{{}}}); err != nil {
		return s, invalid.about("seal_key", "nothing can be encrypted to it; give the one that `boreal keys show` prints")
	}
	amounts := map[string]*int64{}
	for _, amount := range s.Amounts() {
		amounts[amount.Name] = amount.Value
	}
	for name, value := range d.Model {
		if amounts[name] == nil {
			return s, invalid.about("model", "it has no %.40q; give any of %v", name, slices.Sorted(maps.Keys(amounts)))
		}
		*amounts[name] = value
	}
	return s, checkIndex("pilot", *s.Pilot, len(c.Nations))
}
