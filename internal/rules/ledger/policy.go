package ledger

import (
	"cmp"
	"errors"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// DefaultPolicy is a new nation's. It lends to all, and keeps no reserve.
//
// A reserve keeps quota on the busiest satellites for a cut: in one crisis, a lender that was cut off granted
// 138 of its 163 orders for them with 25%, and 66 with none. It is off because nobody else can use that
// quota: their fill fell from 99.0% to 86.6%. Those runs were before lenders kept a floor. Set 25% if
// the nation fears a cut more than it minds waste. See journal/the-reserve.md.
func DefaultPolicy() *Policy { return &Policy{RetentionS: 30 * dayS} }

// Policy returns what the administrators have set. It is replaced and never changed, so the caller
// may keep it.
func (l *Ledger) Policy() *Policy { return l.totals.Policy }

// complete returns a new request with the nation's default for its acknowledgment.
func (p *Policy) complete(r *Request) *Request {
	if r.Acknowledge == Request_UNSTATED && p.GetInTurn() {
		r = r.clone()
		r.Acknowledge, r.ByPolicy = Request_IN_TURN, true
	}
	return r
}

// Terms returns on what terms a nation lends, as it last published them.
func (l *Ledger) Terms(nation int) *msg.Terms { return l.terms[nation] }

// Reserve is the energy and storage of a slot that a nation never lends.
func (l *Ledger) Reserve(slot escrow.Slot, nation int) charter.Budget {
	return escrow.Scale(l.charter.DealtBudget(slot.Satellite, nation, slot.Hour), l.terms[nation].ReservePercent, 100)
}

// Unreserved returns some of a nation's quota in a slot, less its reserve. That comes only from its own share, and
// is the latest of those seconds, which its lane is least likely to have passed. Lender and borrower work it out alike.
func (l *Ledger) Unreserved(nation int, slot escrow.Slot, quota escrow.Bundle) escrow.Bundle {
	percent := l.terms[nation].ReservePercent
	if percent == 0 {
		return quota
	}
	dealt := l.book.Dealt(slot, nation).Within(l.inService(slot))
	owned := l.book.Owned(slot, nation)
	own := quota.Time.Intersect(dealt).Intersect(owned.Time)
	reserved := own.Minus(own.First(own.Len() - dealt.Len()*percent/100))
	share := l.book.Position(slot, nation).Own // no loan makes up for what it has given away or lent
	beyondShare := escrow.Excess(l.book.Balance(slot.Satellite, slot.Hour, nation), share)
	kept := escrow.Least(l.Reserve(slot, nation), escrow.Excess(quota.Budget, beyondShare))
	return escrow.Bundle{Time: quota.Time.Minus(reserved), Budget: escrow.Minus(quota.Budget, kept)}
}

// LeavingReserve cuts a loan, or the return of one, to what leaves the nation holding its reserve.
func (l *Ledger) LeavingReserve(slot escrow.Slot, gift escrow.Bundle) escrow.Bundle {
	if l.terms[l.self].ReservePercent == 0 {
		return gift
	}
	time := l.Unreserved(l.self, slot, l.Free(slot.Satellite, slot.Hour)).Time
	reserve := escrow.Least(l.Reserve(slot, l.self), l.book.Position(slot, l.self).Own)
	above := escrow.Excess(l.book.Balance(slot.Satellite, slot.Hour, l.self), reserve)
	return escrow.Bundle{Time: gift.Time.Intersect(time), Budget: escrow.Least(gift.Budget, above)}
}

// fundAboveReserve returns how much of a loan must come out of what partners have brought, so that the reserve stays the nation's own.
func (l *Ledger) fundAboveReserve(slot escrow.Slot, loan charter.Budget) charter.Budget {
	if l.terms[l.self].ReservePercent == 0 {
		return charter.Budget{}
	}
	kept := escrow.Plus(l.Reserve(slot, l.self), l.lanes[slot.Satellite].used(slot.Hour))
	return escrow.Excess(loan, escrow.Excess(l.book.Position(slot, l.self).Own, kept))
}

func (p *Policy) terms() *msg.Terms {
	return &msg.Terms{ReservePercent: p.ReservePercent, RefusedPartners: p.RefusedPartners, RefusedSatellites: p.RefusedSatellites}
}

func (l *Ledger) loadTerms(r store.Reader) {
	l.terms = slices.Repeat([]*msg.Terms{DefaultPolicy().terms()}, len(l.charter.Nations))
	for k, value := range scan(r, termsPrefix) {
		l.terms[keyNumber(k, 0)] = decode(value, new(msg.Terms))
	}
}

func (l *Ledger) setTerms(nation int, t *msg.Terms) {
	l.terms[nation] = t
	l.store.Set(key(termsPrefix, uint64(nation)), msg.Encode(t))
}

func (l *Ledger) checkTerms(p *msg.Terms) error {
	outside := func(count int) func(int32) bool {
		return func(i int32) bool { return i < 0 || int(i) >= count }
	}
	switch {
	case p.ReservePercent < 0 || p.ReservePercent > 100:
		return invalid("reserve_percent", "give 0 to 100")
	case len(p.RefusedPartners) > len(l.charter.Nations) || slices.ContainsFunc(p.RefusedPartners, outside(len(l.charter.Nations))):
		return invalid("refused_partners", "name nations of the charter")
	case len(p.RefusedSatellites) > len(l.lanes) || slices.ContainsFunc(p.RefusedSatellites, outside(len(l.lanes))):
		return invalid("refused_satellites", "name satellites of the charter")
	}
	return nil
}

// ErrPolicyChanged means that a policy was meant to replace one that is no longer in force.
var ErrPolicyChanged = errors.New("the policy has changed since that revision; read it again")

// setPolicy fills in what a command leaves as it is. Only here can no other change come between the reading and the writing.
func (l *Ledger) setPolicy(given *Policy, by string) error {
	old := l.totals.Policy
	if given.Revision != 0 && given.Revision != old.Revision {
		return ErrPolicyChanged
	}
	p := &Policy{
		ReservePercent: given.ReservePercent, RefusedPartners: given.RefusedPartners, RefusedSatellites: given.RefusedSatellites,
		RetentionS: cmp.Or(given.RetentionS, old.RetentionS), Revision: old.Revision,
		Life: max(old.Life, l.life.Mandate), Version: max(old.Version+1, l.Revision()), Dates: old.dates(),
	}
	if inTurn := cmp.Or(given.InTurn, old.InTurn); inTurn != nil && *inTurn {
		p.InTurn = inTurn
	}
	if err := l.checkPolicy(p); err != nil {
		return err
	}
	changed := p.differsFrom(old)
	for part := range p.Dates {
		if changed[part] || slices.Contains(given.Sets, Policy_Part(part)) {
			p.Dates[part] = &Policy_Date{Life: p.Life, Version: p.Version}
		}
	}
	if slices.Contains(changed, true) {
		p.Revision++
		l.usePolicy(p, by)
	} else if len(given.Sets) > 0 {
		l.totals.Policy, l.copier.changes().Policy = p, p
	}
	return nil
}

// differsFrom compares two policies, by Policy_Part.
func (p *Policy) differsFrom(other *Policy) []bool {
	return []bool{
		Policy_RESERVE_PERCENT:   p.ReservePercent != other.ReservePercent,
		Policy_BARRED_PARTNERS:   !slices.Equal(p.RefusedPartners, other.RefusedPartners),
		Policy_BARRED_SATELLITES: !slices.Equal(p.RefusedSatellites, other.RefusedSatellites),
		Policy_RETENTION_S:       p.RetentionS != other.RetentionS,
		Policy_IN_TURN:           p.GetInTurn() != other.GetInTurn(),
	}
}

// dates returns a copy of when each Policy_Part was set.
func (p *Policy) dates() []*Policy_Date {
	dates := slices.Repeat([]*Policy_Date{{Life: p.Life, Version: p.Version}}, len(Policy_Part_name))
	copy(dates, p.Dates)
	return dates
}

func (l *Ledger) checkPolicy(p *Policy) error {
	if err := l.checkTerms(p.terms()); err != nil {
		return err
	}
	if p.RetentionS < dayS || p.RetentionS > 3650*dayS {
		return invalid("retention", "give a day to ten years")
	}
	return nil
}

// usePolicy puts a policy in force, tells the partners its terms, and adds it to the copy.
func (l *Ledger) usePolicy(p *Policy, by string) {
	l.totals.Policy, l.copier.changes().Policy = p, p
	terms := p.terms()
	l.setTerms(l.self, terms)
	l.publish(&msg.Notice{About: &msg.Notice_Terms{Terms: terms}})
	acknowledge := ""
	if p.GetInTurn() {
		acknowledge = ", orders acknowledged in turn"
	}
	l.note(by, "policy", "reserve %d%%, no lending to %d partners or on %d satellites, retention %d days%s",
		p.ReservePercent, len(p.RefusedPartners), len(p.RefusedSatellites), p.RetentionS/dayS, acknowledge)
}
