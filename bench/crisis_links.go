package main

import (
	"context"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/platform/clock"
)

// faults has those that are played. The server has no replicas or mandates, is told of no closures,
// and needs no link between two nations.
var faults = map[string]func(*centre, context.Context, workload.Event) error{
	workload.Cut:  (*centre).cut,
	workload.Slow: (*centre).slow,
}

// setDistances puts the server as far from each nation as the largest nation is, slow ones aside.
func (c *centre) setDistances(context.Context) error {
	h, host, largest := c.workload.Header, 0, 0.0
	for nation := range h.Nations {
		slow := slices.ContainsFunc(h.SlowNations, func(s workload.SlowNation) bool { return s.Nation == nation })
		if !slow && h.SharePart(nation) > largest {
			host, largest = nation, h.SharePart(nation)
		}
	}
	for nation := range h.Nations {
		link := h.Link(nation, host)
		if _, err := c.slowDown(link.RTTMs, link.MbitS, nation); err != nil {
			return err
		}
	}
	return nil
}

// slowDown makes some nations' links to the server no better than given.
func (c *centre) slowDown(rttMs, mbitS float64, nations ...int) (undo func(), err error) {
	var ways []links.Way
	for _, nation := range nations {
		server := c.workload.Header.Nations
		ways = append(ways, links.Way{From: nation, To: server}, links.Way{From: server, To: nation})
	}
	return c.network.Slow(ways, links.Conditions{RTT: time.Duration(rttMs * float64(time.Millisecond)), MbitS: mbitS})
}

func (c *centre) slow(ctx context.Context, event workload.Event) error {
	f := event.Fault
	undo, err := c.slowDown(f.RTTMs, f.MbitS, f.Nations...)
	if err == nil && clock.Pause(ctx, time.Until(c.wall(event.At+f.For))) {
		undo()
	}
	return err
}

func (c *centre) cut(ctx context.Context, event workload.Event) error {
	nations := event.Fault.Nations
	undo, err := c.network.Cut(links.Around(nations, c.workload.Header.Nations+1), links.Silent)
	if err != nil {
		return err
	}
	if err := c.changeCutOff(ctx, nations, nil); err != nil || !clock.Pause(ctx, time.Until(c.wall(event.At+event.Fault.For))) {
		return err
	}
	err = c.changeCutOff(ctx, nil, nations)
	if undo(); err != nil {
		return err
	}
	c.cutMu.Lock()
	defer c.cutMu.Unlock()
	return c.server.ServeQueue(context.WithoutCancel(ctx))
}

// changeCutOff tells the server at once whose stations it has lost or regained.
func (c *centre) changeCutOff(ctx context.Context, lost, regained []int) error {
	c.cutMu.Lock()
	defer c.cutMu.Unlock()
	c.cutOff = append(c.cutOff, lost...)
	for _, nation := range regained {
		i := slices.Index(c.cutOff, nation)
		c.cutOff = slices.Delete(c.cutOff, i, i+1)
	}
	return c.server.SetCutOff(context.WithoutCancel(ctx), c.cutOff)
}
