package main

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"accord.example/boreal/bench/postgres"
	"accord.example/boreal/internal/lab/reference"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/world/orbit"
)

// firstChances is how many sightings of a place go with an order's first call, which is several hours' worth
// in the Accord. If none has room, each further call takes eight times as many.
const firstChances = 256

// loadHistory books the orders from before the start, with the clock standing and no link in the way.
func (c *centre) loadHistory(ctx context.Context) error {
	if err := c.server.SetClock(ctx, c.charter.Start, time.Now(), 0); err != nil {
		return err
	}
	idle := make(chan *postgres.Session, min(runtime.NumCPU(), 32))
	for range cap(idle) {
		session, err := c.server.Connect(ctx, nil)
		if err != nil {
			return err
		}
		idle <- session
	}
	loading, ctx := errgroup.WithContext(ctx)
	loading.SetLimit(cap(idle))
	for _, event := range c.workload.History() {
		if event.Order != nil && ctx.Err() == nil {
			a := c.expect(event)
			loading.Go(func() error { return c.book(ctx, idle, event, a) })
		}
	}
	return loading.Wait()
}

func (c *centre) expect(event workload.Event) *answer {
	c.mu.Lock()
	defer c.mu.Unlock()
	key := event.Order.Key()
	if c.answers[key] == nil {
		c.answers[key] = &answer{at: event.At, wait: forever, answered: make(chan struct{})}
	}
	return c.answers[key]
}

func withSession(ctx context.Context, idle chan *postgres.Session, call func(*postgres.Session) error) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case session := <-idle:
		defer func() { idle <- session }()
		return call(session)
	}
}

// chances lists an order's first chances, as many as limit if it has more. A queued order's are all listed, for the server to keep.
func (c *centre) chances(event workload.Event, limit int) (found []orbit.Opportunity, more bool) {
	order, origin := event.Order, c.charter.Start.Unix()
	now := origin + int64(max(0, event.At))
	from, to := max(origin+order.NotBefore, now), min(origin+order.NotAfter, now+c.charter.HorizonS)
	suits := func(satellite int, _ int64) bool { return reference.Suits(&c.charter.Satellites[satellite], order) }
	if order.Satellite != nil {
		if suits(*order.Satellite, from) {
			found = append(found, orbit.Opportunity{Satellite: *order.Satellite, Start: from, End: to})
		}
		return found, false
	}
	for sighting := range c.sky.SightingsBy(suits, order.Target[0], order.Target[1], from, to) {
		if len(found) == limit && order.IfShort != workload.Queue {
			return found, true
		}
		if chance := reference.Useful(c.charter, c.sky, order, sighting); chance.End-chance.Start >= order.DurationS {
			found = append(found, chance)
		}
	}
	return found, false
}

func (c *centre) book(ctx context.Context, idle chan *postgres.Session, event workload.Event, a *answer) error {
	var granted *grant
	for tried, limit, more := 0, firstChances, true; more && granted == nil; tried, limit = limit, 8*limit {
		var chances []orbit.Opportunity
		chances, more = c.chances(event, limit)
		ask := (*postgres.Session).Book
		if more {
			ask = (*postgres.Session).Try
		}
		if err := withSession(ctx, idle, func(session *postgres.Session) (err error) {
			granted, err = ask(session, ctx, event.Order, chances[tried:])
			return err
		}); err != nil {
			return err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if a.wait == forever {
		a.wait, a.grant, a.queued = 0, granted, granted == nil && event.Order.IfShort == workload.Queue
		if a.at >= 0 {
			a.wait = time.Since(c.wall(a.at))
		}
		close(a.answered)
	}
	return nil
}

// cancel waits for the order's answer, so that it can't overtake the order on another connection.
func (c *centre) cancel(ctx context.Context, key workload.Key) error {
	c.mu.Lock()
	a := c.answers[key]
	c.mu.Unlock()
	if a == nil {
		return nil
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-a.answered:
	}
	return withSession(ctx, c.idle[key.Nation], func(session *postgres.Session) error {
		cancelled, err := session.Cancel(ctx, key)
		c.mu.Lock()
		defer c.mu.Unlock()
		a.cancelled = a.cancelled || cancelled || err != nil
		return err
	})
}
