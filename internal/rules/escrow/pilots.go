package escrow

import (
	"crypto/ed25519"
	"slices"

	"accord.example/boreal/internal/world/msg"
)

// FirstAppointment is that of the pilot whom the charter names.
const FirstAppointment = 1

// Appoints reports whether the ruling gives an appointment on a satellite.
func (r *Ruling) Appoints(satellite int, appointment uint32) bool {
	return r.Motion.Kind == msg.Motion_APPOINT && r.Motion.Mandate == appointment && r.Covers(satellite)
}

// PilotKeys returns the keys with which a nation may sign as a satellite's pilot under some appointment: every
// charter key that it has had since it was appointed. There are none if it never had that appointment.
func (m *Mandates) PilotKeys(nation, satellite int, appointment uint32) (keys []ed25519.PublicKey) {
	since := m.charter.Satellites[satellite].Electorate
	if i := slices.IndexFunc(m.rulings[nation], func(r *Ruling) bool { return r.Appoints(satellite, appointment) }); i >= 0 {
		since = m.rulings[nation][i].Motion.Electorate
	} else if appointment != FirstAppointment || nation != m.charter.Satellites[satellite].Pilot {
		return nil
	}
	keys = append(keys, m.charter.Nations[nation].Key)
	for _, electorate := range m.charter.FormerElectorates[since:] {
		if nation < len(electorate) && !electorate[nation].Equal(keys[0]) && !electorate[nation].Equal(keys[len(keys)-1]) {
			keys = append(keys, electorate[nation])
		}
	}
	return keys
}

// Pilot returns the nation with a satellite's highest appointment. Of two that have the same, it is the
// lower-numbered.
func (m *Mandates) Pilot(satellite int) (nation int, appointment uint32) {
	nation, appointment = m.charter.Satellites[satellite].Pilot, FirstAppointment
	for _, r := range m.Rulings(satellite) {
		if r.Motion.Kind == msg.Motion_APPOINT && r.Motion.Mandate > appointment {
			nation, appointment = int(r.Motion.Nation), r.Motion.Mandate
		}
	}
	return nation, appointment
}
