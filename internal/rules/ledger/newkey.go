package ledger

import (
	"crypto/ed25519"
	"slices"

	"accord.example/boreal/internal/rules/amend"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// When a charter key is replaced, the old key keeps its mandates and appointments, since honest deeds and flight
// notices are signed with it. The nations then end those by ordinary motions, for which they vote without asking
// their administrators again.

const newKeyReason = "its charter key was replaced"

// KeyChange writes the text that gives a nation a new charter key. It needs the last of that nation's deeds that is known here.
func (l *Ledger) KeyChange(nation int, key []byte, lastDeed uint64) *msg.ReplaceKey {
	r := &msg.ReplaceKey{Succession: l.mandates.Succession(), Nation: int32(nation), Key: key, DebitsStandTo: lastDeed}
	for satellite := range l.lanes {
		mandate, _ := l.mandates.Current(nation, satellite)
		r.Mandate = max(r.Mandate, mandate+1)
	}
	for edition := 1; edition <= l.amended.Edition(); edition++ {
		if earlier := amend.Text(l.amended, edition).GetReplaceKey(); earlier != nil && earlier.Nation == r.Nation {
			r.Mandate = max(r.Mandate, earlier.Mandate+1) // its grant may be on its way
		}
	}
	return r
}

// checkNextMandate refuses a text that skips many mandates. Signers are not shown the number, and after the
// highest one no key of that nation's could ever be replaced again.
func (l *Ledger) checkNextMandate(r *msg.ReplaceKey) error {
	const unheardOf = 1000 // grants that this ledger may lack
	if next := l.KeyChange(int(r.Nation), nil, 0).Mandate; r.Mandate > next+unheardOf {
		return invalid("amendment", "it would grant mandate %d, but the nation's next is %d", r.Mandate, next)
	}
	return nil
}

// OwedMotions returns the motions that end the mandates and appointments of replaced keys, and that the nation has
// yet to vote for.
func (l *Ledger) OwedMotions() (owed []*msg.Motion) {
	if l.amended.ElectorateNumber() == 0 {
		return nil
	}
	for edition := 1; edition <= l.amended.Edition(); edition++ {
		if r := amend.Text(l.amended, edition).GetReplaceKey(); r != nil && l.amended.Nations[r.Nation].Key.Equal(ed25519.PublicKey(r.Key)) {
			owed = append(owed, l.grantAfter(r), l.appointmentAfter(r))
		}
	}
	return slices.DeleteFunc(owed, func(motion *msg.Motion) bool {
		if motion == nil || l.abstainsFrom(motion) {
			return true
		}
		m := l.motions[escrow.MotionID(motion)]
		return m != nil && m.Votes[l.self] != nil
	})
}

// grantAfter returns the motion that gives a new key its mandate, or nil if none is needed. The mandate's number is
// the one in the amendment, unless an old key has been granted that or a later one meanwhile.
func (l *Ledger) grantAfter(r *msg.ReplaceKey) *msg.Motion {
	motion := &msg.Motion{
		Kind: msg.Motion_GRANT, Nation: r.Nation, Mandate: r.Mandate, Key: r.Key, DebitsStandTo: r.DebitsStandTo,
		Reason: newKeyReason, Electorate: l.amended.ElectorateNumber(),
	}
	nation, wanted := int(r.Nation), false
	// A new life holds none of the old one's deeds, so its vote would count towards voiding them all.
	if r.NewLife && nation == l.self && l.amended.Majority() < len(l.amended.Nations) {
		return nil
	}
	motion.Mandate = max(motion.Mandate, l.mandates.LastFormerMandate(nation)+1)
	for satellite := range l.lanes {
		mandate, live := l.mandates.Current(nation, satellite)
		key, _ := l.mandates.Key(nation, satellite, mandate)
		if live && slices.ContainsFunc(l.amended.Nations[nation].FormerKeys, func(former ed25519.PublicKey) bool { return former.Equal(key) }) {
			motion.Mandate = max(motion.Mandate, mandate+1)
		}
		wanted = wanted || mandate < motion.Mandate
	}
	// Vote even if the motion has carried, since a late vote still cancels deeds that a thief has shown to only a
	// few.
	if m := l.motions[escrow.MotionID(motion)]; wanted || m != nil && m.Ruling != nil {
		return motion
	}
	return nil
}

// appointmentAfter returns the motion that appoints a nation anew wherever an old key of its could sign flight
// notices, or nil.
func (l *Ledger) appointmentAfter(r *msg.ReplaceKey) *msg.Motion {
	motion := &msg.Motion{Kind: msg.Motion_APPOINT, Nation: r.Nation, Reason: newKeyReason, Electorate: l.amended.ElectorateNumber()}
	for satellite := range l.lanes {
		if pilot, appointment := l.mandates.Pilot(satellite); pilot == int(r.Nation) && len(l.mandates.PilotKeys(pilot, satellite, appointment)) > 1 {
			motion.Satellites, motion.Mandate = append(motion.Satellites, int32(satellite)), max(motion.Mandate, appointment+1)
		}
	}
	if motion.Satellites == nil {
		return nil
	}
	return motion
}

// inherited reports whether an appointment only continues one of a former life. The new life issues no notice for it,
// since it may not have heard yet which blackouts are in force.
func (l *Ledger) inherited(appointment *msg.Motion) bool {
	n := &l.charter.Nations[l.self]
	return appointment.Electorate < n.LifeElectorate || n.Life > 0 && appointment.Electorate == n.LifeElectorate && appointment.Reason == newKeyReason
}

// overruleFormerKey publishes the nation's terms and timetables again under its new key. What partners have may be
// from a thief of the old key, or from a lost tail.
func (l *Ledger) overruleFormerKey() {
	l.publish(&msg.Notice{About: &msg.Notice_Terms{Terms: l.terms[l.self]}})
	for hour := max(l.hour()-1, 0); hour < l.totals.ScheduledTo; hour++ {
		if t := l.archive().Timetable(l.self, hour); t != nil && t.Generation < l.charter.Nations[l.self].Generation() {
			_ = l.publishTimetable(t) // as it was before
		}
	}
}

// takeUpKey is called when a motion has carried. Once the nation's new key has its mandate, deeds are numbered in
// that key's range.
func (l *Ledger) takeUpKey(motion *msg.Motion) {
	if n := &l.charter.Nations[l.self]; int(motion.Nation) == l.self && n.Key.Equal(ed25519.PublicKey(motion.Key)) && !l.Dormant() {
		l.totals.LastDeed[l.self] = max(l.LastDeed(), n.FirstNumber())
	}
	l.checkLife()
}
