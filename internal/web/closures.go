package web

import (
	"cmp"
	"context"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/msg"
)

func (s *server) mountClosures(r *router) {
	blackouts := closureDoor[client.Blackout]{s, msg.Closures_BLACKOUTS, func(satellite int, c client.Closure) client.Blackout {
		return client.Blackout{Satellite: satellite, Closure: c}
	}}
	serve(r, route{pattern: "GET /v1/blackouts", id: "list-blackouts", role: client.Read, gate: s.listGate, tag: "fleet",
		summary: "List the spans in which satellites are closed", details: "By satellite and start. Those that are over are left out."}, blackouts.all)
	serve(r, route{pattern: "POST /v1/satellites/{satellite}/close", id: "close-satellite", role: client.Administer, tag: "fleet",
		summary: "Close a satellite that this nation pilots", details: "Every nation's orders in that span end as blackout. It answers with the satellite's blackouts, of which there may be eight."},
		func(ctx context.Context, in *onSatellite[client.Closing]) (client.Page[client.Blackout], error) {
			return blackouts.close(ctx, in.Satellite, in.Body)
		})
	serve(r, route{pattern: "POST /v1/satellites/{satellite}/open", id: "open-satellite", role: client.Administer, tag: "fleet",
		summary: "Lift a satellite's blackouts", details: "It answers with those that remain. Orders that they have spoiled stay so."},
		func(ctx context.Context, in *onSatellite[client.Opening]) (client.Page[client.Blackout], error) {
			return blackouts.open(ctx, in.Satellite, in.Body)
		})

	outages := closureDoor[client.Outage]{s, msg.Closures_OUTAGES, func(station int, c client.Closure) client.Outage {
		return client.Outage{Station: station, Closure: c}
	}}
	serve(r, route{pattern: "GET /v1/outages", id: "list-outages", role: client.Read, gate: s.listGate, tag: "fleet",
		summary: "List the spans in which any nation's stations are closed", details: "By station and start. Those that are over are left out."}, outages.all)
	serve(r, route{pattern: "POST /v1/stations/{station}/close", id: "close-station", role: client.Administer, tag: "fleet",
		summary: "Close one of the nation's stations", details: "Its contacts in that span are called off, and orders that have no other end as station_outage. It answers with the station's outages, of which there may be eight."},
		func(ctx context.Context, in *onStation[client.Closing]) (client.Page[client.Outage], error) {
			return outages.close(ctx, in.Station, in.Body)
		})
	serve(r, route{pattern: "POST /v1/stations/{station}/open", id: "open-station", role: client.Administer, tag: "fleet",
		summary: "Lift a station's outages", details: "Its contacts come back. It answers with the outages that remain."},
		func(ctx context.Context, in *onStation[client.Opening]) (client.Page[client.Outage], error) {
			return outages.open(ctx, in.Station, in.Body)
		})
}

type onSatellite[Body any] struct {
	Satellite int32 `path:"satellite" minimum:"0" maximum:"1000000"`
	Body      Body
}

type onStation[Body any] struct {
	Station int32 `path:"station" minimum:"0" maximum:"1000000"`
	Body    Body
}

// A closureDoor serves either blackouts or outages.
type closureDoor[T any] struct {
	*server
	kind msg.Closures_Kind
	view func(subject int, c client.Closure) T
}

func (d closureDoor[T]) all(ctx context.Context, _ *struct{}) (client.Page[T], error) {
	if err := d.catchUp(ctx); err != nil {
		return client.Page[T]{}, err
	}
	return d.list(func(int) bool { return true })
}

func (d closureDoor[T]) list(wanted func(subject int) bool) (page client.Page[T], err error) {
	var closures []ledger.Closure
	err = d.peek(func(l *ledger.Ledger) { closures = l.Closures(d.kind) })
	for _, c := range closures {
		view := client.Closure{Nation: c.Nation, Start: moment(c.Start), Reason: c.Reason}
		if c.End != pilot.Forever {
			view.End = moment(c.End)
		}
		if wanted(c.Subject) {
			page.Items = append(page.Items, d.view(c.Subject, view))
		}
	}
	return page, err
}

func (d closureDoor[T]) close(ctx context.Context, subject int32, c client.Closing) (client.Page[T], error) {
	closing := &flight.Close{Kind: d.kind, Subject: subject, Start: stated(c.Start), End: stated(c.End), Reason: c.Reason}
	if max(closing.Start, closing.End) > pilot.Forever {
		return client.Page[T]{}, invalid.about("end", "give times before the year %d, or no end to close it until it is opened", moment(pilot.Forever).Year())
	}
	return d.change(ctx, subject, &ledger.Command{Does: &ledger.Command_Close{Close: closing}})
}

func (d closureDoor[T]) open(ctx context.Context, subject int32, o client.Opening) (client.Page[T], error) {
	reopen := &flight.Reopen{Kind: d.kind, Subject: subject, At: stated(o.At)}
	if c := o.Only; c != nil {
		reopen.Only = &msg.Closure{Start: stated(c.Start), End: cmp.Or(stated(c.End), pilot.Forever), Reason: c.Reason}
	}
	return d.change(ctx, subject, &ledger.Command{Does: &ledger.Command_Reopen{Reopen: reopen}})
}

func (d closureDoor[T]) change(ctx context.Context, subject int32, command *ledger.Command) (client.Page[T], error) {
	if _, err := d.do(ctx, command); err != nil {
		return client.Page[T]{}, err
	}
	// The token is not checked again: a 401 would say that nothing had changed.
	return d.list(func(other int) bool { return other == int(subject) })
}

// stated is 0 only for a time that was left out. An end in 1970 would otherwise close a satellite for ever.
func stated(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return max(t.Unix(), 1)
}
