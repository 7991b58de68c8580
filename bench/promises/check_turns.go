package main

import (
	"fmt"
	"slices"
	"strings"
)

// The checks of turns in a lane, loans, floors and rooms.

// checkTurns: unless it asks to wait its turn, an order is never held, and no order that is sent after its answer, or
// stands behind it in a batch, gets an earlier window on that satellite while it is in force. checkUrgent judges the urgent ones.
func checkTurns(f *Facts, v *Finding) {
	for _, l := range f.Lives {
		if l.Unknown { // from STAPI, where we never ask
			v.expect(!slices.ContainsFunc(l.Seen, func(s Sight) bool { return s.State == "held" }), "%v was held, though it didn't ask for that", l)
		}
	}
	for key, lives := range f.OnSat {
		granted := slices.DeleteFunc(slices.Clone(lives), func(l *Life) bool { return len(l.Grants) != 1 || f.oldLedger(key[0]) })
		for i := 0; i < len(granted); i += 1 + len(granted)/200 {
			a := granted[i]
			if a.Request.Acknowledge == "in_turn" {
				continue
			}
			first := a.Grants[0]
			for _, b := range granted {
				later := b.Grants[0]
				if (b.sent() > first.From || behindInBatch(a, b)) && later.Mandate == first.Mandate && later.From < first.Until && !b.urgent() {
					v.expect(later.Window.Start > first.Window.Start, "%v did not ask to wait its turn, but the later %v got an earlier window", a, b)
				}
			}
		}
	}
}

// behindInBatch says that both were first sent in one batch, b behind a, and that its answer had a window for a.
func behindInBatch(a, b *Life) bool {
	if len(a.Tries) == 0 || len(b.Tries) == 0 || a.Tries[0].Call != b.Tries[0].Call || a.Tries[0].Status != 201 || a.Request.IfShort == "queue" {
		return false
	}
	place := func(l *Life) int {
		return slices.IndexFunc(l.Tries[0].Call.Requests, func(r Request) bool { return r.ID == l.ID })
	}
	return place(a) < place(b)
}

// checkBorrows: with no fault or policy, no order is turned down for quota while its seconds were never anybody's, and
// all nations' orders together leave three quarters of its satellite's energy and storage unused. A vote excuses only its target's seconds.
func checkBorrows(f *Facts, v *Finding) {
	if slices.ContainsFunc(f.Faults, func(x *Fault) bool { return x.Do != "stall" }) || f.ByOp["set_policy"] != nil {
		return
	}
	slots := f.bySlot()
	for _, l := range f.Lives {
		t := l.answer()
		if t == nil || l.Request.Satellite == nil {
			continue
		}
		if v.Examined++; !t.Order.lacksQuota() || t.Order.Window != nil {
			continue
		}
		idle, s := f.room(l, t).Lendable, *l.Request.Satellite
		need := Amounts{0, l.Request.Energy, l.Request.Storage}
		for _, g := range slots[Slot{s, idle.Hour()}] {
			need = need.plus(Amounts{0, g.Energy, g.Storage}, 1)
		}
		v.expect(idle == 0 || !need.within(Amounts{0, f.Fleet[s].Energy / 4, f.Fleet[s].Storage / 4}),
			"%v was turned down by %v, though idle partners had t=%d", l, t.Call, idle-missionStart)
	}
}

// checkFloor: a nation that orders its whole share of an hour on the imagers, after partners have taken all that they could,
// gets a quarter of it. If the hour is over six away, it gets half.
func checkFloor(f *Facts, v *Finding) {
	slots := f.bySlot()
	for _, c := range f.tagged("batch", "floor") {
		req, part := c.Requests[0], int64(4)
		if req.NotBefore > f.mission(c.Got)+6*hour {
			part = 2
		}
		var share, granted int64
		for s := range f.imagers() {
			dealt := f.share(Slot{s, req.NotBefore}, c.Nation)
			share += min(dealt.Energy/req.Energy, dealt.Storage/req.Storage) * req.Energy
			for _, g := range slots[Slot{s, req.NotBefore}] {
				if g.Nation == c.Nation {
					granted += g.Energy
				}
			}
		}
		h := (req.NotBefore - missionStart) / hour
		v.expect(granted >= share/part, "nation %d could grant only %d J of a share of %d in hour %d", c.Nation, granted, share, h)
		v.Figure += fmt.Sprintf("%d%% of the share was left in hour %d. ", 100*granted/share, h)
	}
}

// checkRooms: a gift is turned away only with 409, for want of room for that partner, and not before 20,000 were made.
// Whether such a gift changed nothing is judged with the transfers.
func checkRooms(f *Facts, v *Finding) {
	made, full := map[string]int{}, 0
	for _, c := range f.ByOp["gift"] {
		if c.ok() {
			made[c.Tag]++
		}
	}
	for _, c := range f.ByOp["gift"] {
		if strings.HasPrefix(c.Tag, "scrap") && c.denied() && c.firm() {
			full++
			v.expect(c.Status == 409 && c.Problem.Code == "conflict" && strings.Contains(c.Problem.Detail, "room") && made[c.Tag] >= 20_000,
				"%v turned away a %s, of which %d were made: %s", c, c.Tag, made[c.Tag], c.Problem.Detail)
		}
	}
	if n := made["scrap for 1"]; n > 0 {
		v.expect(n < 60_000, "%d gifts to one partner did not fill its room", n)
		v.Figure = fmt.Sprintf("%d gifts to one partner were made, and %d turned away", n, full)
	}
}
