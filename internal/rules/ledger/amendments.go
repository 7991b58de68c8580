package ledger

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/amend"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// minutesBytes bounds the rulings in one answer to a partner, and separately the open amendments.
const minutesBytes = 256 << 10

// ErrOvertaken means that the council moved on while an assent was being signed.
var ErrOvertaken = errors.New("the ballot has moved on")

// loadRulings brings a charter up to the edition that the store has.
func loadRulings(c *charter.Charter, r store.Reader) *charter.Charter {
	for _, ruling := range scan(r, editionPrefix) {
		var err error
		if c, err = amend.Adopt(c, ruling); err != nil {
			damaged(err)
		}
	}
	return c
}

func (l *Ledger) loadCouncil(r store.Reader) {
	value, _ := r.Get(councilKey)
	l.council = amend.NewCouncil(l.amended, decode(value, new(msg.Minutes)))
}

// Council has the amendments that are open. The caller must not change it.
func (l *Ledger) Council() *amend.Council { return l.council }

// Minutes returns what a partner with some edition should hear, or nil if there is nothing.
func (l *Ledger) Minutes(edition int) *msg.Minutes {
	m := l.council.Minutes(l.self, minutesBytes)
	if m.Rulings = amend.Since(l.amended, edition, minutesBytes); m.SizeVT() == 0 {
		return nil
	}
	return m
}

// takeMinutes takes in a partner's news of amendments. An assent in this nation's name is ignored: if the ledger
// lacks it, it was signed with a stolen key.
func (l *Ledger) takeMinutes(m *msg.Minutes) error {
	err := l.takeRulings(m.GetRulings()...)
	if l.council.Take(m, l.Now(), func(nation int) bool { return nation != l.self }) != nil {
		l.councilMoved()
	}
	return err
}

// CheckAmendment says why the nation would not sign a text, if it would not.
func (l *Ledger) CheckAmendment(a *msg.Amendment) error {
	err, due := amend.Check(l.amended, a), l.mandates.Succession().Upheld
	switch s := amend.SuccessionOf(a); {
	case s != nil && len(due) > amend.MaxUpheld:
		return invalid("amendment", "it would have to uphold %d carried motions, and has room for %d; first carry an amendment that only upholds them", len(due), amend.MaxUpheld)
	case errors.Is(err, amend.ErrConflict):
		return err
	case err != nil:
		return invalid("amendment", "%v", err)
	case !amend.Timely(a, l.Now()):
		return invalid("amendment", "it lapses at %s, which must be within the next %d days", formatTime(a.Lapses), amend.LifeS/dayS)
	case a.GetUphold() != nil && len(a.GetUphold().Upheld) == 0 && !l.council.AnyPledged():
		return invalid("amendment", "no motion needs upholding")
	case l.Dormant() && a.GetReplaceKey().GetNewLife():
		// It may lack certificates, or have some from a satellite that it can't publish until it wakes.
		return l.checkNextMandate(a.GetReplaceKey())
	case s != nil && !slices.EqualFunc(s.Upheld, due, bytes.Equal),
		slices.ContainsFunc(a.GetUphold().GetUpheld(), func(id []byte) bool { return !among(due, id) }):
		return invalid("amendment", "its proposer knew of other carried motions than this nation does; once both have heard of all, propose it again")
	case a.GetReplaceKey() != nil:
		return l.checkNextMandate(a.GetReplaceKey())
	case a.GetGiveShare() != nil:
		return l.CheckGift(a.GetGiveShare())
	}
	return nil
}

// Upholding writes the text that upholds as many of the last electorate's motions as one amendment can.
func (l *Ledger) Upholding() *msg.Succession {
	s := l.mandates.Succession()
	s.Upheld = s.Upheld[:min(len(s.Upheld), amend.MaxUpheld)]
	return s
}

// NextAssent returns the assent that the nation should give now, or nil. See amend.Council.Next.
func (l *Ledger) NextAssent(moveOn bool) *msg.Assent {
	if l.abstains(l.amended.Quorum()) {
		return nil
	}
	if pledge := l.nextPledge(); pledge != nil {
		return pledge
	}
	return l.council.Next(l.self, l.Now(), moveOn, func(gift *msg.GiveShare) bool { return l.CheckGiver(gift) != nil })
}

// assent records one of the nation's own assents. Partners see it only once it is committed here, so no change of
// leader can make the nation prepare two texts in one ballot, or forget a commit.
func (l *Ledger) assent(m *msg.Minutes, by string) error {
	if l.abstains(l.amended.Quorum()) {
		return l.Ready()
	}
	a := decode(m.Assents[0].Body, new(msg.Assent))
	isNext := func(moveOn bool) bool {
		next := l.NextAssent(moveOn)
		return next != nil && bytes.Equal(msg.Encode(next), m.Assents[0].Body)
	}
	if a.Step != msg.Assent_SIGN && !isNext(false) && !isNext(true) {
		return ErrOvertaken
	}
	if a.Step == msg.Assent_PLEDGE {
		return l.pledge(msg.Digest(a.Amendment), m.Assents[0])
	}
	if a.Step == msg.Assent_SIGN {
		if amend.EditionOf(l.amended, msg.Digest(a.Amendment)) > 0 {
			return nil // it has carried without us
		}
		if err := l.CheckAmendment(m.Amendments[0]); err != nil {
			return err
		}
	}
	if l.council.Take(m, l.Now(), func(nation int) bool { return nation == l.self }) == nil {
		if p := l.council.Proposal(msg.Digest(a.Amendment)); a.Step != msg.Assent_SIGN || p == nil || p.Signatures[l.self] == nil {
			return invalid("amendment", "the nation's key has just been replaced, or it has signed %d open amendments that are newer", amend.MaxSigned)
		}
		return nil
	}
	if a.Step == msg.Assent_SIGN {
		l.note(by, "amendment", "signed to %s", amend.Describe(l.charter, m.Amendments[0]))
	}
	l.councilMoved()
	return nil
}

func (l *Ledger) councilMoved() {
	l.store.Set(councilKey, msg.Encode(l.council.Minutes(l.self, math.MaxInt)))
	if ruling := l.council.Ruling(); ruling != nil {
		_ = l.takeRulings(ruling) // a quorum has checked its text
	}
}

func (l *Ledger) lapseAmendments() {
	if l.council.Lapse(l.Settled()) {
		l.councilMoved()
	}
}

// takeRulings takes in rulings from any source, and keeps them for good.
func (l *Ledger) takeRulings(rulings ...[]byte) (err error) {
	had := l.amended.Edition()
	if l.amended, err = amend.Follow(l.amended, rulings...); l.amended.Edition() == had {
		return err
	}
	for edition := had + 1; edition <= l.amended.Edition(); edition++ {
		l.keepSigners(edition)
	}
	l.reloadCharter()
	for edition := had + 1; edition <= l.amended.Edition(); edition++ {
		text := amend.Text(l.amended, edition)
		l.store.Set(key(editionPrefix, uint64(edition)), l.amended.Rulings[edition-1].Encoded)
		l.publishRuling(edition)
		l.note("", "amendment", "ruling %d: %s", edition, amend.Describe(l.charter, text))
		l.enact(text)
	}
	l.checkLife()
	return err
}

// publishRuling puts a ruling into the nation's log, which tells partners that the nation has it, and brings it to
// any that lack it. The rulings up to a nation's admission are left out. Each replica has those from its own charter
// file, where the set of assents may differ from its siblings'.
func (l *Ledger) publishRuling(edition int) {
	if ruling, ok := l.store.Get(key(editionPrefix, uint64(edition))); ok {
		l.publish(&msg.Notice{About: &msg.Notice_Ruling{Ruling: ruling}})
	}
}

// enact does what an amendment requires of the ledger, apart from using the new edition.
func (l *Ledger) enact(a *msg.Amendment) {
	if retire := a.GetRetireSatellite(); retire != nil {
		l.expireUnauthorized(&l.lanes[retire.Satellite])
	}
	if gift := a.GetGiveShare(); gift != nil {
		l.takeGift(gift.FromHour)
	}
	if replace := a.GetReplaceKey(); replace != nil && int(replace.Nation) == l.self {
		l.overruleFormerKey()
	}
	if s := amend.SuccessionOf(a); s != nil {
		l.lapseVotes()
		for _, m := range l.Motions() {
			if m.Motion.Electorate+1 == s.Electorate && l.mandates.Closed(m.Motion) {
				l.note("", "ruling", "no amendment upholds the motion to %s, so it binds only those who have it; propose it again", l.describe(m.Motion))
			}
		}
	}
}

// writeOff ends overdue sealed orders as no_record, if their satellite is retired or this ledger is superseded, since
// no receipt may ever come. It waits until they are overdue because the satellite may not have heard yet, and may
// still run them and say so. It need not wait for a leap of the time to settle, since no_record claims nothing.
func (l *Ledger) writeOff(ln *lane, limit int) int {
	if !l.charter.Satellites[ln.satellite].Retired && !l.superseded() {
		return 0
	}
	if ln.former.Len() > 0 {
		return l.writeOffFormer(ln, limit)
	}
	due := ln.serials(escrow.Run{End: l.Now() - enquireAfterS}, limit, func(b booking) bool {
		return l.overdue(b) && !b.unsealed() && !b.state.Ended()
	})
	for _, serial := range due {
		l.takeState(ln, l.order(serial), &msg.Receipt{State: msg.State_EXPIRED, Reason: msg.Reason_NO_RECORD}, nil)
	}
	return len(due)
}

func (l *Ledger) noteEdition(nation int, edition uint32) {
	for len(l.totals.Editions) <= nation {
		l.totals.Editions = append(l.totals.Editions, 0)
	}
	l.totals.Editions[nation] = max(l.totals.Editions[nation], edition)
}

// HeardOf returns the nations whose logs have shown an edition, and the satellites that have reported it.
func (l *Ledger) HeardOf(edition int) (nations, satellites []int) {
	for nation := range l.charter.Nations {
		if nation == l.self || nation < len(l.totals.Editions) && int64(l.totals.Editions[nation]) >= int64(edition) {
			nations = append(nations, nation)
		}
	}
	for satellite := range l.lanes {
		if int(l.lanes[satellite].EditionHeld) >= edition {
			satellites = append(satellites, satellite)
		}
	}
	return nations, satellites
}
