package web

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"slices"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/amend"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

func (s *server) mountAmendments(r *router) {
	serve(r, route{pattern: "GET /v1/amendments", id: "list-amendments", role: client.Read, gate: s.listGate, tag: "mandates",
		summary: "List the amendments to the charter, carried and open"}, s.listAmendments)
	serve(r, route{pattern: "GET /v1/amendments/{id}", id: "get-amendment", role: client.Read, tag: "mandates",
		summary: "Show an amendment, who has signed it and who has heard of it"}, s.getAmendment)
	serve(r, route{pattern: "POST /v1/amendments", id: "amend", role: client.Administer, tag: "mandates",
		summary: "Propose to add or retire a satellite, admit a nation, replace a charter key or give a share, and sign that",
		details: "If exactly the same is open already, reason included, this signs that one."}, s.amend)
	serve(r, route{pattern: "POST /v1/amendments/{id}/signatures", id: "sign-amendment", role: client.Administer, tag: "mandates",
		summary: "Sign an amendment", details: "A signature can't be taken back. An amendment carries within seconds of having enough, and lapses after 30 days without."}, s.signAmendment)
}

type amendmentPath struct {
	ID string `path:"id"`
}

func (s *server) listAmendments(ctx context.Context, _ *struct{}) (page client.Page[client.Amendment], err error) {
	var ids []msg.Digest
	err = s.read(ctx, func(l *ledger.Ledger) {
		for _, r := range l.Charter().Rulings {
			ids = append(ids, r.Amendment)
		}
		for _, p := range l.Council().Proposals() {
			ids = append(ids, p.ID)
		}
	})
	for i := 0; err == nil && i < len(ids); i++ { // one at a time, since orders wait meanwhile
		err = s.peek(func(l *ledger.Ledger) {
			if view, text := viewAmendment(l, ids[i]); text != nil {
				page.Items = append(page.Items, view)
			}
		})
	}
	return page, cmp.Or(err, s.addSigners(ctx, page.Items))
}

// addSigners fills in those of the amendments that have carried.
func (s *server) addSigners(ctx context.Context, views []client.Amendment) error {
	if !slices.ContainsFunc(views, func(view client.Amendment) bool { return view.Edition > 0 }) {
		return nil
	}
	return s.browse(ctx, func(archive ledger.Archive) error {
		for i, view := range views {
			if view.Edition > 0 {
				views[i].Signers = archive.Signers(view.Edition)
			}
		}
		return nil
	})
}

func (s *server) findAmendment(ctx context.Context, name string) (view client.Amendment, text *msg.Amendment, err error) {
	if id, _ := hex.DecodeString(name); len(id) == len(msg.Digest{}) {
		err = s.read(ctx, func(l *ledger.Ledger) { view, text = viewAmendment(l, msg.Digest(id)) })
	}
	if err == nil && text == nil {
		err = notFound.say("no amendment %.64q has reached this nation: list the amendments, and give all of an id", name)
	}
	views := []client.Amendment{view}
	err = cmp.Or(err, s.addSigners(ctx, views))
	return views[0], text, err
}

func (s *server) getAmendment(ctx context.Context, in *amendmentPath) (client.Amendment, error) {
	view, _, err := s.findAmendment(ctx, in.ID)
	return view, err
}

func (s *server) signAmendment(ctx context.Context, in *amendmentPath) (client.Amendment, error) {
	_, text, err := s.findAmendment(ctx, in.ID)
	if err != nil {
		return client.Amendment{}, err
	}
	return s.sign(ctx, text)
}

func (s *server) sign(ctx context.Context, text *msg.Amendment) (client.Amendment, error) {
	if err := amend.CheckOrbit(text); err != nil {
		return client.Amendment{}, invalid.about("elements", "%v", err)
	}
	if err := s.node.Sign(ctx, text, callerOf(ctx).Name); err != nil {
		return client.Amendment{}, err
	}
	view, _, err := s.findAmendment(ctx, amend.ID(text).String())
	if err != nil {
		return view, unavailable.say("the amendment is signed, but could not be read afterwards: %v", err)
	}
	return view, nil
}

func (s *server) amend(ctx context.Context, in *struct{ Body client.Change }) (client.Amendment, error) {
	change, lastDeed := in.Body, uint64(0)
	subjects := []bool{change.AddSatellite != nil, change.RetireSatellite != nil, change.AdmitNation != nil, change.ReplaceKey != nil, change.GiveShare != nil, change.Uphold != nil}
	if len(slices.DeleteFunc(subjects, func(given bool) bool { return !given })) != 1 {
		return client.Amendment{}, invalid.say("give exactly one of add_satellite, retire_satellite, admit_nation, replace_key, give_share and uphold")
	}
	if key := change.ReplaceKey; key != nil {
		if wrong := checkIndex("nation", key.Nation, len(s.charter().Nations)); wrong != nil {
			return client.Amendment{}, wrong
		}
		if err := s.readMirror(func(m *mirror.Mirror) { lastDeed = m.LastDeed(key.Nation) }, key.Nation); err != nil {
			return client.Amendment{}, err
		}
	}
	var text *msg.Amendment
	var wrong error
	err := s.read(ctx, func(l *ledger.Ledger) {
		if text, wrong = draftAmendment(l, change, lastDeed); wrong == nil {
			text = findSameOpen(l, text)
			wrong = l.CheckAmendment(text)
		}
	})
	if err = cmp.Or(err, wrong); err != nil {
		return client.Amendment{}, err
	}
	return s.sign(ctx, text)
}

// findSameOpen returns the open amendment that differs from a text only in when it lapses, or else the text.
func findSameOpen(l *ledger.Ledger, text *msg.Amendment) *msg.Amendment {
	for _, p := range l.Council().Proposals() {
		same := &msg.Amendment{Reason: text.Reason, Subject: text.Subject, Lapses: p.Amendment.Lapses}
		if amend.Timely(same, l.Now()) && bytes.Equal(msg.Encode(same), msg.Encode(p.Amendment)) {
			return same
		}
	}
	return text
}

func draftAmendment(l *ledger.Ledger, change client.Change, lastDeed uint64) (*msg.Amendment, error) {
	c, text := l.Charter(), &msg.Amendment{Reason: change.Reason, Lapses: l.Now() + amend.LifeS}
	switch {
	case change.AddSatellite != nil:
		satellite, err := newSatellite(c, l.Nation(), change.AddSatellite)
		if err != nil {
			return nil, err
		}
		text.Subject = &msg.Amendment_AddSatellite{AddSatellite: amend.PackSatellite(satellite)}
	case change.RetireSatellite != nil:
		if wrong := checkIndex("satellite", change.RetireSatellite.Satellite, len(c.Satellites)); wrong != nil {
			return nil, wrong
		}
		text.Subject = &msg.Amendment_RetireSatellite{RetireSatellite: &msg.RetireSatellite{Satellite: int32(change.RetireSatellite.Satellite)}}
	case change.GiveShare != nil:
		return text, draftGift(l, change.GiveShare, text)
	case change.AdmitNation != nil:
		admit := &msg.AdmitNation{Succession: l.Mandates().Succession(), Name: change.AdmitNation.Name, Key: change.AdmitNation.Key}
		for _, r := range change.AdmitNation.Replicas {
			if r.Address == "" || r.API == "" {
				return nil, invalid.about("replicas", "give each an address and an api, as host:port")
			}
			admit.Replicas = append(admit.Replicas, &msg.AdmitNation_Replica{Address: r.Address, Api: r.API, Key: r.Key})
		}
		text.Subject = &msg.Amendment_AdmitNation{AdmitNation: admit}
	case change.Uphold != nil:
		text.Subject = &msg.Amendment_Uphold{Uphold: l.Upholding()}
	default:
		if change.ReplaceKey.Nation == l.Nation() {
			lastDeed = l.LastDeed()
		}
		replace := l.KeyChange(change.ReplaceKey.Nation, change.ReplaceKey.Key, lastDeed)
		replace.NewLife, text.Subject = change.ReplaceKey.NewLife, &msg.Amendment_ReplaceKey{ReplaceKey: replace}
	}
	return text, nil
}

func newSatellite(c *charter.Charter, proposer int, given *client.NewSatellite) (s charter.Satellite, err error) {
	switch m := given.Model; {
	case (given.Like == nil) == (m == nil):
		return s, invalid.about("like", "give either like or model")
	case given.Address == "":
		return s, invalid.about("address", "give host:port")
	case m == nil:
		if wrong := checkIndex("like", *given.Like, len(c.Satellites)); wrong != nil {
			return s, wrong
		}
		s = c.Satellites[*given.Like]
	default:
		s = charter.Satellite{
			Budget: charter.Budget{EnergyJ: m.EnergyJ, StorageMB: m.StorageMB}, LeastRate: charter.Budget{EnergyJ: m.LeastJS, StorageMB: m.LeastMBS},
			BatteryJ: m.BatteryJ, ChargeW: m.ChargeW, RecorderMB: m.RecorderMB, RetentionS: m.RetentionS, SlewS: m.SlewS, SceneKm: m.SceneKm,
		}
		if s.Kind, err = charter.ParseKind(m.Kind); err == nil {
			s.Sensor, err = charter.ParseSensor(string(m.Sensor))
		}
		if err != nil {
			return s, invalid.about("model", "%v", err)
		}
	}
	entries, err := orbit.Parse([]byte(given.Elements))
	if err != nil {
		return s, invalid.about("elements", "%v", err)
	} else if len(entries) != 1 {
		return s, invalid.about("elements", "they are of %d satellites; give one's", len(entries))
	}
	s.Name, s.Orbit, s.Address, s.Key, s.SealKey = given.Name, entries[0].Elements, given.Address, given.Key, given.SealKey
	s.Pilot, s.Shares = *cmp.Or(given.Pilot, &proposer), given.Shares
	if wrong := checkIndex("pilot", s.Pilot, len(c.Nations)); wrong != nil {
		return s, wrong
	}
	if s.Shares == nil && len(c.Gifts) > 0 {
		return s, invalid.about("shares", "give them, since the founders' shares have changed")
	}
	if s.Shares == nil {
		for _, nation := range c.Founding().Nations {
			s.Shares = append(s.Shares, nation.Share)
		}
	}
	return s, nil
}

// viewAmendment also returns the text, which is nil if the ledger has no such amendment.
func viewAmendment(l *ledger.Ledger, id msg.Digest) (view client.Amendment, text *msg.Amendment) {
	c := l.Charter()
	if view.Edition = amend.EditionOf(c, id); view.Edition > 0 {
		var satellites []int
		text, view.State = amend.Text(c, view.Edition), client.AmendmentCarried
		view.Heard, satellites = l.HeardOf(view.Edition)
		view.Needed, view.SatellitesHeard = amend.QuorumOf(c, view.Edition), len(satellites)
	} else if p := l.Council().Proposal(id); p != nil {
		text, view.State, view.Signers, view.Needed, view.Lapses = p.Amendment, client.AmendmentOpen, p.Signers(), c.Quorum(), fromUnix(p.Amendment.Lapses)
		if p.Conflict != nil {
			view.State, view.Conflict = client.AmendmentConflict, p.Conflict.Error()
		} else if len(view.Signers) >= view.Needed {
			view.State, view.WaitsFor = client.AmendmentSigned, giftWaitsFor(l, p)
		}
	} else {
		return view, nil
	}
	view.ID, view.Summary, view.Change = id.String(), amend.Describe(c, text), viewChange(text)
	if replace := text.GetReplaceKey(); replace != nil {
		view.Sequel = &client.Sequel{Mandate: replace.Mandate, DebitsStandTo: replace.DebitsStandTo}
	}
	return view, text
}

func viewChange(text *msg.Amendment) client.Change {
	change := client.Change{Reason: text.Reason}
	switch subject := text.Subject.(type) {
	case *msg.Amendment_AddSatellite:
		s := amend.UnpackSatellite(subject.AddSatellite)
		change.AddSatellite = &client.NewSatellite{
			Name: s.Name, Elements: string(orbit.OMM([]orbit.Entry{{Name: s.Name, Elements: s.Orbit}})), Address: s.Address,
			Key: s.Key, SealKey: s.SealKey, Pilot: &s.Pilot, Shares: s.Shares,
			Model: &client.Model{
				Kind: s.Kind.String(), EnergyJ: s.Budget.EnergyJ, StorageMB: s.Budget.StorageMB, BatteryJ: s.BatteryJ, ChargeW: s.ChargeW,
				RecorderMB: s.RecorderMB, RetentionS: s.RetentionS, SlewS: s.SlewS, LeastJS: s.LeastRate.EnergyJ, LeastMBS: s.LeastRate.StorageMB, SceneKm: s.SceneKm,
				Sensor: sensorWords[s.Sensor],
			},
		}
	case *msg.Amendment_RetireSatellite:
		change.RetireSatellite = &client.Retirement{Satellite: int(subject.RetireSatellite.GetSatellite())}
	case *msg.Amendment_AdmitNation:
		change.AdmitNation = &client.NewNation{Name: subject.AdmitNation.Name, Key: subject.AdmitNation.Key}
		for _, r := range subject.AdmitNation.Replicas {
			change.AdmitNation.Replicas = append(change.AdmitNation.Replicas, client.NewReplica{Address: r.Address, API: r.Api, Key: r.Key})
		}
	case *msg.Amendment_GiveShare:
		change.GiveShare = viewGift(subject.GiveShare)
	case *msg.Amendment_ReplaceKey:
		change.ReplaceKey = &client.NewKey{Nation: int(subject.ReplaceKey.Nation), Key: subject.ReplaceKey.Key, NewLife: subject.ReplaceKey.NewLife}
	case *msg.Amendment_Uphold:
		change.Uphold = new(client.Upholding)
		for _, id := range subject.Uphold.GetUpheld() {
			change.Uphold.Motions = append(change.Uphold.Motions, hex.EncodeToString(id))
		}
	}
	return change
}
