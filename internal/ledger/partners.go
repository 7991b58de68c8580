package ledger

import (
	"errors"
	"fmt"

	"accord.example/boreal/internal/chain"
	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/escrow"
	"accord.example/boreal/internal/msg"
)

// An Incident is something in a partner's own signed log that no honest nation
// would have published, unless Err is a Doubt. It is left out, and the rest of
// the log still counts.
type Incident struct {
	Nation int
	Err    error
}

// A Doubt is the error for a deed that its credits don't cover, where the giver may not be to
// blame. A deed names its credits only by number. If someone else has used a number twice, an
// honest giver may hold a different deed under it than we do.
type Doubt struct {
	Deed    escrow.DeedID
	Credits []escrow.DeedID
}

func (d *Doubt) Error() string {
	return fmt.Sprintf("deed %s: %v, or else the giver of one of %v has used that number twice", d.Deed, escrow.ErrUnfunded, d.Credits)
}

func (d *Doubt) Unwrap() error { return escrow.ErrUnfunded }

// hear takes in a stretch of a partner's authority log. The log's chain makes
// each notice count once and in order, however often and by whom it is brought.
func (l *Ledger) hear(h *Hear) error {
	nation := int(h.Nation)
	if nation == l.self {
		return errors.New("a nation does not follow its own log")
	}
	if !l.timed {
		// A deed that seemed too far ahead would be left out, and never come again.
		return errors.New("the replicas have not agreed on the time yet")
	}
	accept := chain.Log.Accept
	if h.Checked {
		accept = chain.Log.AcceptChecked
	}
	entries, err := accept(logOf(nation, msg.Log_AUTHORITY), l.store, l.charter, h.Chunk)
	if err != nil {
		return err
	}
	var faults []error
	owesWord := false
	for _, entry := range entries {
		owed, err := l.take(nation, entry, h.Checked)
		if err != nil {
			faults = append(faults, err)
		}
		owesWord = owesWord || owed
	}
	if owesWord {
		heard := &msg.Heard{Giver: int32(nation), Deed: l.totals.LastDeed[nation]}
		l.noteHeard(l.self, heard)
		l.mention(&msg.Notice{About: &msg.Notice_Heard{Heard: heard}})
	}
	l.countAgain()
	if len(faults) > 0 {
		l.outcome.Incidents = append(l.outcome.Incidents, Incident{nation, faults[0]})
		l.note("", "incident", "%s published %d bad notices, the first of them: %v", l.charter.Nations[nation].Name, len(faults), faults[0])
	}
	return nil
}

// SignedDeeds reports whether every deed in a chunk passes escrow.Book.Open. It
// needs no ledger, only a copy of its mandates.
func SignedDeeds(c *charter.Charter, mandates *escrow.Mandates, chunk *msg.Chunk) bool {
	book := escrow.NewBook(c, mandates)
	for _, entry := range chunk.Entries {
		if notice := new(msg.Notice); notice.UnmarshalVT(entry) == nil && notice.GetDeed() != nil {
			if _, err := book.Open(notice.GetDeed()); err != nil {
				return false
			}
		}
	}
	return true
}

// take acts on one notice. It says whether we owe its publisher a Heard notice, which tells it that
// its deeds to us have arrived.
func (l *Ledger) take(nation int, entry []byte, checked bool) (owed bool, err error) {
	notice := new(msg.Notice)
	if err := notice.UnmarshalVT(entry); err != nil {
		return false, fmt.Errorf("a malformed notice: %w", err)
	}
	switch about := notice.About.(type) {
	case *msg.Notice_Deed:
		d, err := l.takeDeed(nation, about.Deed, checked)
		return d != nil && d.Receiver == l.self, err
	case *msg.Notice_LastDeed:
		err := l.takeLastDeed(nation, about.LastDeed)
		return l.heard[l.self][nation] < l.totals.LastDeed[nation], err
	case *msg.Notice_Vote:
		_, err := l.tally(nation, about.Vote)
		return false, err
	case *msg.Notice_Certificate:
		return false, l.rule(about.Certificate)
	case *msg.Notice_Timetable:
		return false, l.addTimetable(nation, about.Timetable)
	case *msg.Notice_Terms:
		if err := l.checkTerms(about.Terms); err != nil {
			return false, err
		}
		l.setTerms(nation, about.Terms)
	case *msg.Notice_Heard:
		if giver := about.Heard.GetGiver(); giver < 0 || int(giver) >= len(l.charter.Nations) {
			return false, errors.New("it has heard from no nation of the charter")
		}
		l.noteHeard(nation, about.Heard)
	}
	return false, nil // a kind from a later version is no fault
}

func (l *Ledger) noteHeard(receiver int, heard *msg.Heard) {
	if heard.Deed > l.heard[receiver][heard.Giver] {
		l.heard[receiver][heard.Giver] = heard.Deed
		l.store.Set(key(heardPrefix, uint64(receiver), uint64(heard.Giver)), msg.Encode(&msg.Heard{Deed: heard.Deed}))
	}
}
