package audit

import (
	"cmp"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/world/charter"
)

// The record's charter has every gift of a share, and its deal changes with the hour, so the other
// checks go by that. What they need from here is who may have gone by an earlier deal, and until when.

// A gift is one in the charter, and how it came about.
type gift struct {
	*charter.Gift
	change *record.Change   // one that nobody asked for has no dates
	before *charter.Charter // with only the earlier gifts
}

func indexGifts(r *record.Record) (gifts []gift) {
	for i := range r.Charter.Gifts {
		g := gift{Gift: &r.Charter.Gifts[i], change: new(record.Change)}
		g.before = r.Charter.Amended(func(c *charter.Charter) { c.Gifts = c.Gifts[:i] })
		if at := slices.IndexFunc(r.Changes, func(c record.Change) bool {
			return c.Do == record.GiveShare && c.Edition == g.Edition && *c.Nation == g.Giver
		}); at >= 0 {
			g.change = &r.Changes[at]
		}
		gifts = append(gifts, g)
	}
	return gifts
}

// dealAt has the gifts that anyone can have had at some time.
func (e *evidence) dealAt(at time.Duration) *charter.Charter {
	deal := e.Charter
	for _, g := range slices.Backward(e.gifts) {
		if g.change.Sent <= at {
			break
		}
		deal = g.before
	}
	return deal
}

// dealsFrom returns all by which a nation may have gone, from some time on, the latest first.
func (e *evidence) dealsFrom(nation int, at time.Duration) []*charter.Charter {
	deals := []*charter.Charter{e.Charter}
	for _, g := range slices.Backward(e.gifts) {
		if e.knew(nation, g.change) <= at {
			break
		}
		deals = append(deals, g.before)
	}
	return deals
}

// dealtByAll reports whether some seconds and a budget are a nation's in each of some deals.
func dealtByAll(deals []*charter.Charter, nation, satellite int, seconds run, budget charter.Budget) bool {
	for _, deal := range deals {
		for block := range deal.Deal(satellite, seconds.start, seconds.end) {
			if block.Nation != nation {
				return false
			}
		}
		if exceeds(budget, deal.Share(satellite, nation, (seconds.end-1)/3600)) {
			return false
		}
	}
	return true
}

// boundInVain reports whether a nation had pledged a gift that did not carry, and was still bound by that pledge.
func (e *evidence) boundInVain(nation int, during span) bool {
	return slices.ContainsFunc(e.Changes, func(c record.Change) bool {
		return c.Do == record.GiveShare && c.Edition == 0 && *c.Nation == nation && c.Sent <= during.to && (c.Done == 0 || during.from <= e.knew(nation, &c))
	})
}

// pledgeInDoubt reports whether a gift's pledge may have been passed over as a thief's, or lost with its
// ledger. Where every nation must assent, any that has forgotten its assents can hold up all rulings.
func (e *evidence) pledgeInDoubt(c *record.Change) bool {
	unanimous := e.Charter.Founding().Quorum() == len(e.Charter.Founding().Nations)
	return e.revocationBegan(*c.Nation) < cmp.Or(c.Done, never) || e.lostLedger[*c.Nation] || unanimous && slices.Contains(e.lostLedger, true)
}

// inTransit reports whether a gift of an hour had yet to reach its parties, or another nation, at some time.
func (e *evidence) inTransit(key satelliteHour, nation int, at time.Duration) bool {
	return slices.ContainsFunc(e.gifts, func(g gift) bool {
		return g.CountsIn(key.satellite, key.hour) && max(e.knew(g.Receiver, g.change), e.knew(g.Giver, g.change), e.knew(nation, g.change)) > at
	})
}

// endedBeforeGiving reports whether a grant may have been over before its nation gave that hour's share away.
func (e *evidence) endedBeforeGiving(s *orderHistory) bool {
	key := satelliteHour{s.last.Satellite, (s.last.End() - 1) / 3600}
	return slices.ContainsFunc(e.gifts, func(g gift) bool {
		return g.Giver == s.nation && g.CountsIn(key.satellite, key.hour) && s.freedAfter <= g.change.Done
	})
}

// sharesAreGiven wants each gift to have been its giver's wish, and its receiver to have granted
// nothing of it sooner. That the giver grants nothing of it later is for withinQuota.
func sharesAreGiven(e *evidence, f *Finding) {
	for _, g := range e.gifts {
		if f.Judged++; g.change.Do == "" {
			f.violate("ruling %d gives away nation %d's share, which never proposed that", g.Edition, g.Giver)
			continue
		}
		for satellite, grants := range e.grants {
			early := slices.DeleteFunc(slices.Clone(grants), func(s *orderHistory) bool { return s.nation != g.Receiver || s.grantedBy >= g.change.Sent })
			for key, charged := range byHour(early) {
				for s, used := range claiming(charged) {
					if held := e.mostBefore(g, key); g.CountsIn(key.satellite, key.hour) && !e.lostLedger[g.Receiver] && exceeds(used, held) {
						f.violate("nation %d held at most %+v of %s before its gift, but claimed %+v with %v", g.Receiver, held, e.hourName(key), used, e.tell(s))
					}
				}
			}
			for _, s := range early {
				for block := range g.before.Dealt(satellite, g.Giver, max(e.claimed(s.last.Grant).start, g.FromHour*3600), s.last.End()) {
					if g.Covers(satellite) && !e.endedBeforeGiving(s) && !e.lostLedger[g.Giver] {
						f.violate("%v claims second t=%d, before nation %d proposed to give it at %s", e.tell(s), block.Start-e.Run.Began, g.Giver, moment(g.change.Sent))
					}
				}
			}
		}
	}
}

// mostBefore is the largest share of an hour that a gift's receiver had before it, with all that it was ever lent.
func (e *evidence) mostBefore(last gift, key satelliteHour) (most charter.Budget) {
	for _, g := range e.gifts {
		if share := g.before.Share(key.satellite, last.Receiver, key.hour); g.Edition <= last.Edition && exceeds(share, most) {
			most = share
		}
	}
	if h := e.hours[key]; h != nil {
		for _, d := range slices.Concat(h.deeds, h.stuck) {
			most = plus(most, charter.Budget{EnergyJ: d.EnergyJ, StorageMB: d.StorageMB}, int64(count(d.Receiver == last.Receiver)))
		}
	}
	return most
}
