package web

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/node/feed"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/msg"
)

func (s *server) mountHealth(r *router) {
	r.serveRaw(route{pattern: "GET /healthz", id: "health", tag: "administration", summary: "Say that the process is alive"},
		shape{answers: map[int]answer{http.StatusOK: {meaning: "Alive, ready or not", body: client.Readiness{}}}},
		func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, http.StatusOK, jsonHeader, s.readiness()) })
	r.serveRaw(route{pattern: "GET /readyz", id: "readiness", tag: "administration", summary: "Say whether this replica can answer",
		details: "A nation that has halted is ready, since it can still be read."},
		shape{answers: map[int]answer{
			http.StatusOK:                 {meaning: "Ready", body: client.Readiness{}},
			http.StatusServiceUnavailable: {meaning: "Not ready, and why", body: client.Readiness{}},
		}}, s.sayIfReady)

	metrics := route{pattern: "GET /metrics", id: "metrics", skipsTouchCheck: true, tag: "administration", summary: "Give metrics to Prometheus"}
	if !s.loopback {
		metrics.role = client.Read
	}
	r.serveRaw(metrics, shape{answers: map[int]answer{http.StatusOK: {meaning: "The metrics", contentType: "text/plain"}}},
		s.metricsHandler().ServeHTTP)
}

func (s *server) readiness() client.Readiness {
	status := s.node.Readiness()
	return client.Readiness{Ready: status.Ready, Leader: status.Role == replica.Leader, Waiting: status.Waiting}
}

func (s *server) sayIfReady(w http.ResponseWriter, r *http.Request) {
	readiness, status := s.readiness(), http.StatusOK
	if readiness.Ready {
		if err := s.node.CheckCurrent(r.Context()); err != nil {
			readiness.Ready, readiness.Waiting = false, err.Error()
		}
	}
	if !readiness.Ready {
		status = http.StatusServiceUnavailable
	}
	writeJSON(w, status, jsonHeader, readiness)
}

func (s *server) mountPartners(r *router) {
	serve(r, route{pattern: "GET /v1/status", id: "status", role: client.Read, skipsTouchCheck: true, tag: "partners",
		summary: "Show the Accord as this replica sees it", details: "It needs no majority, and may lag the leader."},
		func(context.Context, *struct{}) (client.Status, error) { return s.viewStatus(), nil })
	serve(r, route{pattern: "GET /v1/claims", id: "list-claims", role: client.Read, skipsTouchCheck: true, gate: s.listGate, tag: "partners",
		summary: "List partners' orders", details: "By nation and serial, from this replica's mirror. The status says how fresh that is. " +
			"A replica whose mirror has yet to catch up after a start answers 503."}, s.listClaims)
	serve(r, route{pattern: "GET /v1/claims/{nation}/{serial}", id: "get-claim", role: client.Read, skipsTouchCheck: true, tag: "partners",
		summary: "Get one order of a partner's"}, s.getClaim)
}

func (s *server) viewStatus() client.Status {
	now, own := s.node.Status(), s.node.Feed().Partner(s.nation)
	mission, known := s.node.GuessNow()
	status := client.Status{
		Nation: s.nation, Name: s.charter.Nations[s.nation].Name, MissionTime: moment(mission), TimeUnknown: !known, Speed: s.node.Speed(),
		Ready: now.Ready, Waiting: now.Waiting, Halted: now.Halted, AsksSent: now.AsksSent, ClockLeadS: s.node.ClockLeadS(),
		TooFewWitnesses: !s.node.WitnessesHeard(),
		Raft: client.Raft{
			Replica: s.node.Endpoint().Self().Index, Replicas: len(s.charter.Nations[s.nation].Replicas), Leader: now.Leader,
			Term: now.Term, Committed: now.Commit, Applied: now.Applied, Down: s.node.SiblingsDown(),
		},
		Feeds: client.Feeds{Authority: own.Authority.Position, Claims: own.Claims.Position},
	}
	status.Copy, status.Keepers = s.viewCopy(), s.viewKeepers()
	if now.AllPaired {
		status.Raft.Pair = now.Pair()
	}
	for nation := range s.charter.Nations {
		if nation != s.nation {
			status.Partners = append(status.Partners, s.viewPartner(nation))
		}
	}
	status.Incidents = s.viewIncidents()
	// Without a ledger the replica is not ready, and has said so above.
	_ = s.peek(func(l *ledger.Ledger) {
		_, status.Feeds.Orders, _ = l.Counts()
		status.Feeds.Deeds, status.Life = l.LastDeed(s.nation), viewLife(l)
		status.OrdersAwaitingLoans = l.OrdersOnPromises()
		status.Copy.Unread = s.node.UnreadKeepers(l)
		for i, partner := range status.Partners {
			status.Partners[i].Feeds.Deeds = l.DeedsGiven(partner.Nation)
		}
		for i, station := range l.Charter().StationsInService() {
			if l.Reachable(i) {
				status.StationsReached++
			} else if station.Nation == s.nation && l.Lost(i) {
				status.StationsDown = append(status.StationsDown, i)
			}
		}
		for satellite := range s.node.Edition().Satellites {
			if l.Silent(satellite) {
				status.SilentSatellites = append(status.SilentSatellites, satellite)
			}
			if _, live := l.Mandates().Current(s.nation, satellite); !live {
				status.RevokedOn++
			} else if l.LacksKey(satellite) {
				status.KeyMissingOn++
			}
		}
		flight := l.FlightSummary()
		status.ClosedSatellites, status.ClosedStations, status.StaleOrbits = flight.ClosedSatellites, flight.ClosedStations, flight.StaleOrbits
		status.StationsDown = slices.DeleteFunc(status.StationsDown, func(station int) bool { return slices.Contains(flight.ClosedStations, station) })
		status.PendingDeeds = len(l.Pending())
	})
	return status
}

func (s *server) viewPartner(nation int) client.Partner {
	heard := s.node.Feed().Partner(nation)
	partner := client.Partner{
		Nation: nation, Name: s.charter.Nations[nation].Name, Link: "none", AgeMs: -1,
		Feeds: client.Feeds{
			Authority: heard.Authority.Position, Claims: heard.Claims.Position,
			Orders: uint64(heard.Orders),
		},
	}
	// After a cut a partner's log may come in a moment before its heartbeats do. An order could not count on it yet.
	switch {
	case heard.Claims.Direct && s.node.Partners()[nation].State == health.Down:
	case heard.Claims.Direct && !s.node.Redialing(nation):
		partner.Link = "direct"
	case heard.Claims.Reachable:
		partner.Link = "relayed"
	}
	if !heard.Claims.AsOf.IsZero() {
		partner.AgeMs = max(time.Since(heard.Claims.AsOf).Milliseconds(), 0)
	}
	return partner
}

type claimQuery struct {
	Nation    pick `query:"nation"`
	Satellite pick `query:"satellite"`
	StateQuery
	SpanQuery
	PageQuery
}

func (s *server) listClaims(ctx context.Context, q *claimQuery) (page client.ClaimPage, _ error) {
	const serialBits = 63 // a partner chooses its own serials, and may choose huge ones
	var nation, serial uint64
	_, _, wrong := q.span(0, endOfTime)
	if wrong := cmp.Or(wrong, q.Nation.check("nation", len(s.charter.Nations)), q.Satellite.check("satellite", len(s.node.Edition().Satellites)),
		q.placeWithBits(serialBits, &nation, &serial)); wrong != nil {
		return page, wrong
	}
	query := mirror.Query{
		Nation: q.Nation.pointer(), Satellite: q.Satellite.pointer(), States: q.states(), From: seconds(q.From), To: seconds(q.To),
		Start: mirror.Place{Nation: int(nation), Serial: serial}, Limit: q.Limit,
	}
	var claims []mirror.Claim
	var next *mirror.Place
	var partners []int
	for nation := range s.charter.Nations {
		if nation != s.nation && q.Nation.matches(nation) {
			partners = append(partners, nation)
			if !s.node.Feed().Hears(nation) {
				page.Unheard = append(page.Unheard, nation)
			}
		}
	}
	err := s.readMirror(func(m *mirror.Mirror) {
		claims, next = m.Page(query)
		for _, nation := range partners {
			// A window that touches the span may start up to an hour before it.
			if whole := m.WholeFrom(nation); whole > max(query.From-escrow.HourS, s.charter.Start.Unix()) {
				page.Partial = append(page.Partial, client.Partial{Nation: nation, WholeFrom: moment(min(whole, endOfTime))})
			}
		}
	}, partners...)
	if err == nil {
		err = s.vouchForReader(ctx)
	}
	if err != nil {
		return client.ClaimPage{}, err
	}
	page.Items = make([]client.Claim, len(claims))
	for i, claim := range claims {
		page.Items[i] = viewClaim(claim)
	}
	if next != nil {
		page.Next = cursorAt(uint64(next.Nation), next.Serial)
	}
	return page, nil
}

func (s *server) getClaim(ctx context.Context, in *struct {
	Nation int    `path:"nation"`
	Serial uint64 `path:"serial"`
}) (client.Claim, error) {
	var claim *msg.Claim
	var ok bool
	// Asked before the look, since the order may come in between.
	neverHeard := s.isPartner(in.Nation) && s.node.Feed().Partner(in.Nation).Claims.AsOf.IsZero()
	if err := s.readMirror(func(m *mirror.Mirror) { claim, ok = m.Claim(in.Nation, in.Serial) }, in.Nation); err != nil {
		return client.Claim{}, err
	}
	if err := s.vouchForReader(ctx); err != nil {
		return client.Claim{}, err
	}
	if !ok && neverHeard {
		return client.Claim{}, refilling.say("this replica has not heard %s since its start, and may have lost that order; try another replica", s.charter.Nations[in.Nation].Name)
	} else if !ok {
		return client.Claim{}, notFound.say("this replica has no order %d of a partner %d: it was not granted, has not arrived yet, or is older than what is kept", in.Serial, in.Nation)
	}
	return viewClaim(mirror.Claim{Nation: in.Nation, Claim: claim}), nil
}

func (s *server) isPartner(nation int) bool {
	return nation >= 0 && nation < len(s.charter.Nations) && nation != s.nation
}

// readMirror refuses while the mirror may lack some partners' claims that the nation has seen.
func (s *server) readMirror(read func(*mirror.Mirror), partners ...int) error {
	feed, lacking := s.node.Feed(), -1
	err := feed.WithMirror(func(m *mirror.Mirror) {
		lacking = slices.IndexFunc(partners, func(nation int) bool {
			return s.isPartner(nation) && !feed.Filled(nation)
		})
		if lacking < 0 {
			read(m)
		}
	})
	switch {
	case err != nil:
		return refilling.say("%v; try another replica", err)
	case lacking >= 0:
		return refilling.say("this replica is still catching up with the orders of %s; try another replica", s.charter.Nations[partners[lacking]].Name)
	}
	return nil
}

func viewClaim(c mirror.Claim) client.Claim {
	return client.Claim{
		Nation: c.Nation, Serial: c.Order, State: stateWords[c.State], Reason: c.Doubt.Word(), Satellite: int(c.Satellite),
		Start: moment(c.Start), DurationS: c.DurationS, EnergyJ: c.EnergyJ, StorageMB: c.StorageMb, Ran: client.Ran(msg.Ran(c.State, c.Doubt)),
	}
}

// viewIncidents leaves out a fork between a nation's lives. Its partners have voted that it may begin its logs again.
func (s *server) viewIncidents() (view []client.Incident) {
	incidents := s.node.Feed().Incidents()
	_ = s.peek(func(l *ledger.Ledger) { // without a ledger, all are shown
		incidents = slices.DeleteFunc(incidents, func(i feed.Incident) bool {
			return slices.ContainsFunc(i.Heads, func(head *msg.Signed) bool { return l.OfFormerLife(i.Nation, head) })
		})
	})
	for _, i := range incidents {
		view = append(view, client.Incident{Nation: i.Nation, Kind: i.Kind, Detail: i.Detail, Count: i.Count, Last: i.Last.UTC()})
	}
	return view
}
