package ledger

// While a pilot is revoked, the next nation stands in for it. What that stand-in has said outlasts the reinstatement: its blackouts
// until it lifts them, and its elements until the pilot publishes newer ones or forces others.

import (
	"bytes"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/world/msg"
)

// markAsStandIn makes the blackouts last that the nation announced as a stand-in under ledger 42, if its term is not over.
func (l *Ledger) markAsStandIn() {
	for satellite := range l.lanes {
		k := flight.BlackoutsKey(satellite, l.self)
		if own := l.closures.List(k); own == nil || own.Lasting || l.charter.Pilot(satellite) == l.self || l.Pilot(satellite) != l.self {
			continue
		}
		if standing := l.closures.After(k, l.Settled()); len(standing) > 0 && l.mayPublishFlight() == nil {
			l.changeClosures(k, standing, l.closures.List(k).Handover)
		}
	}
}

// repeatAsStandIn follows a ruling. A partner that heard the nation's blackouts under ledger 42 doesn't know that they last.
func (l *Ledger) repeatAsStandIn(satellite int) {
	if k := flight.BlackoutsKey(satellite, l.self); len(l.closures.After(k, l.Settled())) > 0 && !l.halted() && l.Pilot(satellite) != l.self && l.counts(k) {
		l.announceClosures(l.closures.List(k))
	}
}

// pilotsTerm is a number that rises between any two of the nation's terms as a satellite's pilot, since each of those
// needs a further revocation: of this nation, or of one before it in line.
func (l *Ledger) pilotsTerm(satellite int) (term uint64) {
	for nation := l.charter.Pilot(satellite); ; nation = (nation + 1) % len(l.charter.Nations) {
		if term += uint64(l.mandates.RevokedThrough(nation, satellite)); nation == l.self {
			return term
		}
	}
}

// noticeOf returns what a pilot publishes of its elements. A correction from an earlier term was not meant for what others have published since.
func (l *Ledger) noticeOf(o *flight.OrbitInUse) *msg.Orbit {
	return &msg.Orbit{Satellite: o.Satellite, Elements: o.Elements, Corrects: o.Corrects && o.CorrectedIn >= l.pilotsTerm(int(o.Satellite))}
}

// overrulesItself reports whether a pilot's next elements replace some, whatever their epochs. One that has been revoked
// no longer marks its corrections from before, but its later word still outranks its earlier.
func (l *Ledger) overrulesItself(nation int, had *flight.OrbitInUse) bool {
	return had.Publisher != nil && int(*had.Publisher) == nation && l.mandates.RevokedThrough(nation, int(had.Satellite)) > 0
}

// awaitRevoked follows a new ruling. A partner that is cut off goes on as the pilot, and its log may be read only after its
// reinstatement. But each nation publishes every ruling as it hears of it, and daily, so that log shows where it learned better.
func (l *Ledger) awaitRevoked(r *escrow.Ruling) {
	if r.Motion.Kind == msg.Motion_REVOKE && int(r.Motion.Nation) != l.self {
		l.totals.UnacknowledgedRevocations = append(l.totals.UnacknowledgedRevocations, r.ID[:])
	}
}

func (l *Ledger) unacknowledged(r *escrow.Ruling) bool {
	return slices.ContainsFunc(l.totals.UnacknowledgedRevocations, func(id []byte) bool { return bytes.Equal(id, r.ID[:]) })
}

// noteRevokedKnows follows a certificate in a partner's log.
func (l *Ledger) noteRevokedKnows(nation int, certificate *msg.Certificate) {
	if !slices.ContainsFunc(l.mandates.Concerning(nation), l.unacknowledged) {
		return
	}
	if r, err := l.mandates.OpenCertificate(certificate); err == nil && int(r.Motion.Nation) == nation {
		l.totals.UnacknowledgedRevocations = slices.DeleteFunc(l.totals.UnacknowledgedRevocations, func(id []byte) bool { return bytes.Equal(id, r.ID[:]) })
	}
}

// unawareOfRevocation reports whether a partner wrote its log, as far as that is read, without knowing of a revocation on a satellite.
func (l *Ledger) unawareOfRevocation(nation, satellite int) bool {
	return slices.ContainsFunc(l.mandates.Concerning(nation), func(r *escrow.Ruling) bool {
		return l.unacknowledged(r) && l.mandates.BearsOn(r.Motion, satellite)
	})
}
