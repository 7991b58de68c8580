package ledger

// Package flight keeps what stations say of their passes. This file checks that against the contacts in the lanes.

import (
	"slices"

	"accord.example/boreal/internal/rules/ledger/flight"
)

// notePasses takes in the outcomes that are about real contacts. A station may make others up.
func (l *Ledger) notePasses(passes []*flight.PassOutcome) {
	changed := false
	for _, pass := range passes {
		isIt := func(c Contact) bool { return c.Station == int(pass.Station) && c.Start == pass.Start }
		if pass.Satellite >= 0 && int(pass.Satellite) < len(l.lanes) && slices.ContainsFunc(l.Contacts(int(pass.Satellite)), isIt) {
			was := l.Silent(int(pass.Satellite))
			l.hearings.Note(l.store, pass, l.charter.Station(int(pass.Station)).Nation, l.Now())
			changed = changed || was != l.Silent(int(pass.Satellite))
		}
	}
	if changed {
		l.hearings.ListSilent(l.charter, l.Now())
	}
}

// Hearings returns what stations have said of their passes. The caller must not change it.
func (l *Ledger) Hearings() *flight.Hearings { return l.hearings }

// Silent reports whether a satellite is, just now; see flight.Hearings.Silent.
func (l *Ledger) Silent(satellite int) bool { return l.hearings.Silent(l.charter, satellite, l.Now()) }
