package main

import (
	"fmt"
	"slices"
)

// The plants for a record of the scenario "crisis", and what all plants are made with.

func first[T any](all []T, is func(T) bool) T { return all[slices.IndexFunc(all, is)] }

// plain is an order for a named satellite that ran on its nation's own seconds, and was acknowledged at once.
func plain(l *Life) bool {
	return len(l.Runs) == 1 && l.Request.Satellite != nil && l.Final.Epochs == nil && l.Tries[0].Status == 201 && l.Final.State == "executed" && l.sent() > 12
}

func (f *Facts) plain() *Life { return first(f.Lives, plain) }

// rewrite changes an order wherever it was shown.
func rewrite(l *Life, change func(*Order)) {
	for _, s := range l.Seen {
		change(s.Order)
	}
}

func end(l *Life, state, reason string) {
	rewrite(l, func(o *Order) {
		if o.ended() {
			o.State, o.Reason = state, reason
		}
	})
}

func (f *Facts) unrun(l *Life) *Life { l.Runs[0].Event = "loaded"; return l }

func (f *Facts) refuse(l *Life, reason string) {
	rewrite(f.unrun(l), func(o *Order) {
		o.State, o.Reason, o.Window, o.Lane, o.Advice = "refused", reason, nil, 0, "There are not that many free seconds."
	})
}

// easy is an order that plainly fitted its nation's own quota.
func (f *Facts) easy() *Life {
	return first(f.Lives, func(l *Life) bool { return plain(l) && f.room(l, l.answer()).Own != 0 && f.room(l, l.answer()).NoLane })
}

func (f *Facts) call(op string, is func(*Call) bool) *Call { return first(f.ByOp[op], is) }
func (f *Facts) final(op string) *Call                     { return f.tagged(op, "final")[0] }
func (f *Facts) blame(x Fault)                             { f.Faults = append(f.Faults, &x) }
func (f *Facts) deed() *Deed {
	return first(f.tagged("deeds", "before")[0].Deeds, func(d *Deed) bool { return d.Runs != nil && d.Hour > f.mission(f.Ended) })
}

func (f *Facts) fallSilent() {
	for _, c := range f.ByOp["order"] {
		if c.Nation == 0 && c.Got > 15 && c.Got < 30 {
			c.Status = 503
		}
	}
}

func drop[T any](all *[]T, is func(T) bool) { *all = slices.DeleteFunc(*all, is) }

var crisisPlants = append(slices.Concat(loanPlants, imagePlants, fencingPlants, flightPlants, rosterPlants, recoveryPlants, keeperPlants, pendingPlants, missingPlants, timingPlants, dataPlants, fleetPlants, urgentPlants, changePlants), []Plant{
	{"saved", "an answered order is missing at the end", func(f *Facts) {
		drop(&f.final("orders").Orders, func(o *Order) bool { return o.Serial == 7 })
	}},
	{"saved", "a window changes", func(f *Facts) { f.plain().Final.Window.Start++ }},
	{"ends", "an order stays on board for good", func(f *Facts) {
		end(first(f.Lives, func(l *Life) bool { return plain(l) && l.Runs[0].At < 30 }), "on_board", "")
	}},
	{"true_endings", "an order ran, and is reported missed", func(f *Facts) { end(f.plain(), "expired", "missed") }},
	{"true_endings", "an order is reported executed, and never ran", func(f *Facts) { f.unrun(f.plain()) }},
	{"true_endings", "an order is reported executed, and never finished", func(f *Facts) {
		l := f.plain()
		drop(&f.Board, func(e *BoardEvent) bool { return e == l.Finish })
	}},
	{"true_endings", "an order finished, and is reported cut short", func(f *Facts) { end(f.plain(), "expired", "cut_short") }},
	{"true_endings", "an order is cut short by a kill that was over before it began", func(f *Facts) {
		l := f.plain()
		drop(&f.Board, func(e *BoardEvent) bool { return e == l.Finish })
		f.blame(Fault{Do: "kill", Proc: satellite(*l.Final.Satellite), From: l.Runs[0].At - 3, To: l.Runs[0].At - 2.5})
		end(l, "expired", "cut_short")
	}},
	{"true_endings", "an order is cancelled unasked", func(f *Facts) {
		end(f.unrun(first(f.Lives, func(l *Life) bool { return plain(l) && l.Cancel == forever })), "cancelled", "")
	}},
	{"true_endings", "an order of a revoked mandate is called superseded", func(f *Facts) {
		l := f.plain()
		f.blame(Fault{Do: "revoke", Nations: []int{l.Nation}, From: 1, To: forever})
		end(f.unrun(l), "expired", "superseded")
	}},
	{"no_record", "no_record on a satellite that never restarted", func(f *Facts) { end(f.unrun(f.plain()), "expired", "no_record") }},
	{"no_record", "no_record from an old ledger that had not halted", func(f *Facts) {
		l := f.unrun(f.plain())
		end(l, "expired", "no_record")
		f.Faults = append(f.Faults, &Fault{Do: "old_ledger", Nations: []int{l.Nation}})
	}},
	{"once", "an order runs twice", func(f *Facts) { f.Board = append(f.Board, f.plain().Runs[0]) }},
	{"once", "a satellite runs what nobody granted", func(f *Facts) { f.plain().Runs[0].Command.Order = 1e6 }},
	{"ack_order", "an order runs after all that were acknowledged later", func(f *Facts) {
		e := first(f.Lives, func(l *Life) bool { return plain(l) && *l.Final.Satellite == 0 }).Runs[0]
		drop(&f.Board, func(x *BoardEvent) bool { return x == e })
		f.Board = append(f.Board, e)
	}},
	{"turns", "an order from STAPI is held", func(f *Facts) {
		first(f.Lives, func(l *Life) bool { return l.Unknown && l.Final != nil }).Final.State = "held"
	}},
	{"turns", "orders that never asked for that are overtaken", func(f *Facts) {
		for _, c := range f.ByOp["order"] {
			c.Requests[0].Acknowledge = ""
		}
	}},
	{"on_time", "an order runs ten minutes late", func(f *Facts) { f.plain().Runs[0].At += 600 / f.Speed }},
	{"on_time", "an order runs ten minutes early", func(f *Facts) { f.plain().Runs[0].At -= 600 / f.Speed }},
	{"orders_run", "an order is missed with no fault in force", func(f *Facts) { end(f.unrun(f.plain()), "expired", "missed") }},
	{"orders_run", "an order is missed an orbit after its satellite's clock was set right", func(f *Facts) {
		l := f.plain()
		f.blame(Fault{Do: "skew", Proc: satellite(*l.Final.Satellite), From: -50, To: -40})
		end(f.unrun(l), "expired", "missed")
	}},
	{"orders_run", "an order is missed while a station that it didn't need is down", func(f *Facts) {
		l := f.plain()
		f.blame(Fault{Do: "kill", Proc: station(f.Stations[0].Station), From: f.wall(l.Final.Window.Start) + 1, To: forever})
		end(f.unrun(l), "expired", "missed")
	}},
	{"in_view", "a target is out of sight", func(f *Facts) {
		rewrite(first(f.Lives, func(l *Life) bool { return l.Runs != nil && l.Request.Target != nil }), func(o *Order) { o.Target[1] -= 25 })
	}},
	{"no_overlap", "two nations are granted the same seconds", func(f *Facts) {
		a := f.plain().Final
		b := first(f.Lives, func(l *Life) bool { return plain(l) && l.Nation != a.Nation && *l.Final.Satellite == *a.Satellite })
		rewrite(b, func(o *Order) { o.Window = a.Window })
	}},
	{"budgets", "an hour's storage is exceeded", func(f *Facts) { rewrite(f.plain(), func(o *Order) { o.Storage = 128001 }) }},
	{"stale_epoch", "a command runs at an old epoch", func(f *Facts) {
		first(f.Board, func(e *BoardEvent) bool { return e.Event == "executed" && e.Command.Epochs != nil }).Command.Epochs = nil
	}},
	{"stale_epoch", "a command runs under a revoked mandate", func(f *Facts) {
		e := f.plain().Runs[0]
		f.Board = append([]*BoardEvent{{Event: "mandate_revoked", Satellite: e.Satellite, Nation: e.Nation, Mandate: 1}}, f.Board...)
	}},
	{"within_quota", "a grant is on a partner's seconds", func(f *Facts) {
		rewrite(first(f.Lives, func(l *Life) bool { return l.Runs != nil && l.Final.Epochs != nil && l.Final.Epochs[0].Epoch == 1 }), func(o *Order) { o.Epochs = nil })
	}},
	{"within_quota", "a nation grants more energy than it holds", func(f *Facts) { rewrite(f.easy(), func(o *Order) { o.Energy = 140000 }) }},
	{"within_quota", "a nation borrows across a cut", func(f *Facts) { f.blame(Fault{Do: "cut", Nations: []int{0}, From: 1, To: f.Ended}) }},
	{"cut_off_grants", "a cut-off nation refuses what fits its quota", func(f *Facts) {
		l := f.easy()
		f.blame(Fault{Do: "cut", Nations: []int{l.Nation}, From: l.sent() - 1, To: l.sent() + 1})
		for _, passes := range f.ByOp["passes"] {
			for i := range passes.Passes {
				passes.Passes[i].Nation = l.Nation
			}
		}
		f.refuse(l, "no_time")
	}},
	{"share_kept", "a cut-off nation has nothing left in an hour", func(f *Facts) {
		f.blame(Fault{Do: "cut", Nations: []int{0}, From: 1, To: 2})
		for s := range f.imagers() {
			req := Request{ID: fmt.Sprint("planted-", s), Satellite: &s, NotBefore: missionStart + 15*hour, NotAfter: missionStart + 16*hour, Duration: 5}
			f.Calls = append(f.Calls, &Call{Op: "order", Sent: 1.5, Got: 1.6, Decoded: Decoded{Requests: []Request{req},
				Results: []Result{{Status: 409, Order: &Order{Request: req, State: "refused", Reason: "partner_unreachable", Missing: Missing{Partners: []int{1}}}}}}})
		}
	}},
	{"floor", "a lender is left nothing of an hour", func(f *Facts) {
		req := Request{ID: "planted", NotBefore: missionStart + 15*hour, Energy: 1000, Storage: 500}
		f.Calls = append(f.Calls, &Call{Op: "batch", Tag: "floor", Status: 200, Decoded: Decoded{Requests: []Request{req}, Results: []Result{{Status: 409}}}})
	}},
	{"borrows", "orders are refused for quota that idle partners hold", func(f *Facts) {
		drop(&f.Calls, func(c *Call) bool { return c.Op == "set_policy" })
		for _, l := range f.Lives {
			if l.Runs != nil && l.Request.Satellite != nil && l.Final.Borrowed {
				f.refuse(l, "no_time")
			}
		}
	}},
	{"rooms", "a partner's room is full after a few gifts", func(f *Facts) {
		c := f.ByOp["gift"][0]
		c.Tag, c.Status, c.Problem = "scrap for 2", 409, Problem{Code: "conflict", Detail: "its room is used up"}
	}},
	{"true_refusals", "an order that fitted is refused", func(f *Facts) { f.refuse(f.easy(), "no_energy") }},
	{"true_refusals", "a refusal gives a false reason", func(f *Facts) {
		l := first(f.Lives, func(l *Life) bool {
			return l.Final != nil && l.Final.State == "refused" && l.Final.Reason == "behind_lane" && l.Request.Satellite != nil
		})
		end(l, "refused", "revoked")
	}},
	{"places", "orders for places that fitted are refused", func(f *Facts) {
		for _, l := range f.Lives {
			if l.Runs != nil && l.Request.Target != nil {
				f.refuse(l, "no_time")
			}
		}
	}},
	{"true_advice", "idle seconds are said not to be free", func(f *Facts) {
		drop(&f.Calls, func(c *Call) bool { return c.Op == "set_policy" })
		f.refuse(first(f.Lives, func(l *Life) bool {
			return l.Runs != nil && l.Request.Satellite != nil && l.Request.NotAfter-l.Request.NotBefore < 60 && l.Final.Borrowed && f.room(l, l.answer()).Contact && f.room(l, l.answer()).NoLane
		}), "no_time")
	}},
	{"whole_transfers", "a deed is debited and never credited", func(f *Facts) {
		d := f.deed()
		for _, c := range f.tagged("deeds", "final") {
			if c.Nation == d.Receiver {
				drop(&c.Deeds, func(x *Deed) bool { return x.DeedID == d.DeedID })
			}
		}
	}},
	{"whole_transfers", "a holding is not what the deeds come to", func(f *Facts) {
		for _, c := range f.tagged("quota", "final") {
			c.Quota.Hours[3].Nations[0].Held.Energy--
		}
	}},
	{"whole_transfers", "a holding is short after a revocation, a loan and its return", func(f *Facts) {
		q := f.final("quota")
		h := q.Quota.Hours[3]
		for _, c := range slices.Concat(f.tagged("deeds", "before"), f.tagged("deeds", "final")) {
			for giver := range 2 {
				c.Deeds = append(c.Deeds, &Deed{DeedID: DeedID{giver, 1, 1e6}, Receiver: 1 - giver, Satellite: q.Quota.Satellite, Hour: h.Hour, Amounts: Amounts{Energy: 1}})
			}
		}
		f.blame(Fault{Do: "revoke", Nations: []int{0}})
		h.Nations[0].Held.Energy--
	}},
	{"whole_transfers", "a deed stays pending though its witnesses are there", func(f *Facts) {
		id := f.deed().DeedID
		for _, c := range f.tagged("deeds", "final") {
			if drop(&c.Deeds, func(d *Deed) bool { return d.DeedID == id && c.Nation != id.Giver }); c.Nation == id.Giver {
				d := first(c.Deeds, func(d *Deed) bool { return d.DeedID == id })
				d.Pending, d.InTransit = true, true
			}
		}
	}},
	{"whole_transfers", "a revoked nation's gift arrives without witnesses", func(f *Facts) {
		list := *f.final("deeds")
		list.Tag, f.call("gift", (*Call).ok).Tag = "while revoked", "unwitnessed"
		f.Calls = append(f.Calls, &list)
	}},
	{"whole_transfers", "a deed is on board that no nation lists", func(f *Facts) {
		first(f.Board, func(e *BoardEvent) bool { return e.Event == "deed_applied" }).Deed.Number = 1e6
	}},
	{"whole_transfers", "a gift is made though it was denied", func(f *Facts) {
		id := f.call("gift", (*Call).ok).Gift.ID
		for _, c := range f.ByOp["gift"] {
			if c.Gift.ID == id {
				c.Status = 409
			}
		}
	}},
	{"quota_sum", "one view adds up to too much", func(f *Facts) { f.final("quota").Quota.Hours[3].Nations[0].Held.Energy += 252000 }},
	{"quota_sum", "two nations each believe in the same energy", func(f *Facts) {
		for _, c := range f.ByOp["quota"] {
			if h := c.Quota.Hours; c.ok() && c.Nation == 0 && c.Tag != "deal" {
				h[0].Nations[0].Held.Energy += 100
				h[0].Nations[1].Held.Energy -= 100
			}
		}
	}},
	{"policy_kept", "a barred partner is lent to", func(f *Facts) { f.tagged("set_policy", "strict")[0].Policy.Partners = []int{0, 3, 4} }},
	{"policy_kept", "a reserve is lent", func(f *Facts) { f.tagged("set_policy", "strict")[0].Policy.Reserve = 99 }},
	{"no_storm", "thousands of asks in a moment", func(f *Facts) { f.final("status").State.Asks += 6000 }},
	{"revoked_stays", "a nation is revoked by three votes of seven", func(f *Facts) { f.final("mandates").Mandates[6].Revoked = true }},
	{"revoked_stays", "a revocation is undone, and the nation grants on", func(f *Facts) {
		f.Calls = append(f.Calls, &Call{Op: "vote", Nation: 5, Decoded: Decoded{Motions: f.ByOp["vote"][0].Motions}})
		f.call("mandates", func(c *Call) bool { return c.ok() && c.Nation == 6 && c.Sent > 20 }).Mandates[6].Revoked = true
	}},
	{"own_reads", "an answered order is not found", func(f *Facts) {
		c := f.call("get", (*Call).ok)
		c.Status, c.Orders = 404, nil
	}},
	{"own_reads", "an answered order is called unknown", func(f *Facts) {
		c := f.call("get", (*Call).ok)
		c.Status, c.Problem.Code, c.Orders = 409, "unknown", nil
	}},
	{"own_reads", "a read is stale", func(f *Facts) {
		f.call("get", func(c *Call) bool {
			return c.ok() && c.Orders[0].Lane > 0 && c.Orders[0].Acknowledge == "now" && c.Orders[0].IfShort != "queue"
		}).Orders[0].State = "queued"
	}},
	{"partners_10s", "a partner's order is missing from a list", func(f *Facts) { c := f.final("claims"); c.Claims.Items = c.Claims.Items[1:] }},
	{"partners_10s", "a partner's order is not found after 11 s", func(f *Facts) {
		c := f.call("claim", (*Call).ok)
		c.Status, c.Sent, c.Got = 404, c.Sent+11, c.Got+11
	}},
	{"claims_true", "a partner sees a note", func(f *Facts) { f.final("claims").Claims.Items[0].Note = "a secret" }},
	{"claims_true", "a partner sees an order that ran as plainly expired", func(f *Facts) {
		claim := &f.final("claims").Claims.Items[slices.IndexFunc(f.final("claims").Claims.Items, func(c Claim) bool { return c.State == "executed" })]
		end(f.BySerial[[2]int{claim.Nation, claim.Serial}], "expired", "cut_short")
		claim.State = "expired"
	}},
	{"claims_true", "a partner sees another window", func(f *Facts) { f.final("claims").Claims.Items[0].Start++ }},
	{"paging", "a list has an order twice", func(f *Facts) { c := f.final("orders"); c.Orders = append(c.Orders, c.Orders[0]) }},
	{"paging", "a list skips a page", func(f *Facts) {
		c := f.call("orders", func(c *Call) bool { return c.Tag == "" && len(c.Orders) > 10 })
		c.Orders = c.Orders[5:]
	}},
	{"watch", "a watch skips an order", func(f *Facts) {
		c := f.call("watch", func(c *Call) bool { return len(c.Orders) > 50 })
		skipped := first(c.Orders, func(o *Order) bool { return f.ByID[idKey{c.Nation, o.ID}].sent() > c.Sent }).Serial
		drop(&c.Orders, func(o *Order) bool { return o.Serial == skipped })
	}},
	{"answers_fit", "201 without a lane number", func(f *Facts) { f.plain().Tries[0].Order.Lane = 0 }},
	{"answers_fit", "a window lies outside its range", func(f *Facts) {
		rewrite(f.plain(), func(o *Order) { o.Window = &Window{o.NotAfter, o.NotAfter + Stamp(o.Duration)} })
	}},
	{"answers_fit", "a bad request is taken", func(f *Facts) { f.ByOp["bad_order"][0].Status = 201 }},
	{"answers_fit", "a bad request is taken through STAPI", func(f *Facts) { f.call("stapi", (*Call).ok).Op = "bad_stapi" }},
	{"retries", "a retry makes a new order", func(f *Facts) {
		first(f.Lives, func(l *Life) bool { return len(l.Tries) == 2 && l.Tries[1].Same && l.Tries[1].Order != nil }).Tries[1].Order.Serial = 1e6
	}},
	{"retries", "an id is reused", func(f *Facts) {
		f.call("order", func(c *Call) bool { return c.Problem.Code == "id_reused" }).Results[0].Status = 201
	}},
	{"4xx_no_change", "an order that got 429 exists", func(f *Facts) {
		l := first(f.Lives, func(l *Life) bool { return plain(l) && len(l.Tries) == 1 && l.Tries[0].Call.Op == "order" })
		l.Tries[0].Call.Results[0] = Result{Status: 429}
	}},
	{"settings", "an old policy is read", func(f *Facts) {
		old := f.call("policy", func(c *Call) bool { return c.Nation == 0 && c.ok() && c.Token == "" })
		f.call("policy", func(c *Call) bool { return c.Nation == 0 && c.ok() && c.Sent > old.Sent+10 }).Policy = old.Policy
	}},
	{"tokens", "a revoked token reads", func(f *Facts) {
		revoked := f.call("revoke_token", (*Call).ok)
		f.call("policy", func(c *Call) bool { return c.Token == revoked.Tag && c.Sent > revoked.Got }).Status = 200
	}},
	{"tokens", "a reader orders", func(f *Facts) { f.call("order", func(c *Call) bool { return c.Status == 403 }).Status = 201 }},
	{"stapi", "a key gets another order", func(f *Facts) { f.call("stapi", (*Call).ok).Stapi.ID = "other" }},
	{"audit_trail", "the trail is cut short", func(f *Facts) { c := f.final("audit"); c.Acts = c.Acts[:len(c.Acts)/2] }},
	{"audit_trail", "two listed orders of one id have one line", func(f *Facts) {
		c := f.final("orders")
		again := *first(c.Orders, func(o *Order) bool { return o.Attempt == 0 })
		again.Attempt++
		c.Orders = append(c.Orders, &again)
	}},
	{"sealed_in_time", "a plan is sealed late", func(f *Facts) {
		first(f.Stations, func(e *StationEvent) bool { return e.Event == "sealed" && e.At > 20 }).At += 2
	}},
	{"no_stall", "an order waits six seconds after a return", func(f *Facts) {
		l := first(f.Lives, func(l *Life) bool { return plain(l) && l.Tries[0].Call.Token == "" })
		f.blame(Fault{Do: "cut", Nations: []int{6}, From: 1, To: l.sent() - 1})
		l.Tries[0].Call.Got += 6
	}},
	{"available", "a nation answers nothing for 15 s", (*Facts).fallSilent},
	{"available", "a nation answers nothing while one replica is dead", func(f *Facts) {
		f.blame(Fault{Do: "kill", Proc: replica(0, 0), From: 15, To: 30})
		f.fallSilent()
	}},
	{"available", "strangers shut a desk out", func(f *Facts) { c := f.ByOp["policy"][0]; c.Tag, c.Status = "among strangers", 0 }},
	{"recovers", "a nation goes on refusing valid orders", func(f *Facts) { f.tagged("order", "probe")[0].Results[0].Status = 409 }},
	{"backup_whole", "a backup lacks an answered order", func(f *Facts) {
		f.blame(Fault{Do: "old_ledger", Nations: []int{0}, Since: 20, From: 30, To: 30})
		c := first(f.tagged("orders", "final"), func(c *Call) bool { return c.Nation == 0 })
		c.Tag, c.Orders = "restored", c.Orders[1:]
	}},
	{"old_ledger_halts", "an old ledger goes on granting", func(f *Facts) { f.blame(Fault{Do: "old_ledger", Nations: []int{0}, From: 10, To: 10}) }},
	{"old_ledger_halts", "a nation that was never restored calls an order unknown", func(f *Facts) { f.plain().Final.State = "unknown" }},
	{"no_crash", "a replica dies by itself", func(f *Facts) { f.blame(Fault{Do: "exit", Proc: replica(0, 0), From: 10, To: 11}) }},
	{"no_crash", "a 500", func(f *Facts) { f.ByOp["get"][0].Status = 500 }},
	{"enough_happened", "no satellite runs anything", func(f *Facts) { f.Board = nil }},
}...)
