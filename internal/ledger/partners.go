package ledger

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"accord.example/boreal/internal/antenna"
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
	voice := l.mandates.Voices().Of(nation)
	if h.VouchedFor {
		voice = nil
	}
	entries, err := accept(logOf(nation, msg.Log_AUTHORITY), l.store, l.charter, h.Chunk, voice...)
	if errors.Is(err, chain.ErrDisowned) {
		logOf(nation, msg.Log_AUTHORITY).Erase(l.store)
		l.note("", "incident", "the log of %s was forked under a key that has been replaced, and is read again", l.charter.Nations[nation].Name)
	}
	if err != nil {
		return err
	}
	if len(entries) > 0 {
		l.chargeLog(nation, h.Chunk)
	}
	var faults []error
	owesWord := map[uint32]uint64{} // by mandate
	for i, entry := range entries {
		// The entries that are new are the chunk's last.
		if _, found := slices.BinarySearch(h.OutOfSight, int32(len(h.Chunk.Entries)-len(entries)+i)); found {
			faults = append(faults, errors.New("a contact while its satellite is out of its station's sight"))
			continue
		}
		owed, err := l.take(nation, entry, h.Checked)
		if err != nil {
			faults = append(faults, err)
		}
		if owed != nil {
			owesWord[owed.ID.Mandate] = max(owesWord[owed.ID.Mandate], owed.ID.Number)
		}
	}
	for _, mandate := range slices.Sorted(maps.Keys(owesWord)) {
		if heard := (&msg.Heard{Giver: int32(nation), Mandate: mandate, Deed: owesWord[mandate]}); l.noteHeard(l.self, heard) {
			l.mention(&msg.Notice{About: &msg.Notice_Heard{Heard: heard}})
		}
	}
	l.countAgain()
	if len(faults) > 0 {
		l.outcome.Incidents = append(l.outcome.Incidents, Incident{nation, faults[0]})
		l.note("", "incident", "%s published %d bad notices, the first of them: %v", l.charter.Nations[nation].Name, len(faults), faults[0])
		l.charge(heardFrom.of(nation), len(faults[0].Error())+4*keyBytes, likeActs)
	}
	return nil
}

// SignedDeeds reports whether every deed in a chunk passes escrow.Book.Open. It
// needs no ledger, only a copy of its mandates.
func SignedDeeds(c *charter.Charter, mandates *escrow.Mandates, chunk *msg.Chunk) bool {
	book := escrow.NewBook(c, mandates)
	for _, entry := range chunk.Entries {
		if notice := new(msg.Notice); msg.Decode(entry, notice) == nil && notice.GetDeed() != nil {
			if _, err := book.Open(notice.GetDeed()); err != nil {
				return false
			}
		}
	}
	return true
}

// OutOfSight returns the places in a chunk of the timetables that have a contact which can't happen.
func OutOfSight(c *charter.Charter, chunk *msg.Chunk) (places []int32) {
	for i, entry := range chunk.Entries {
		if notice := new(msg.Notice); notice.UnmarshalVT(entry) == nil && antenna.OutOfSight(c, notice.GetTimetable()) {
			places = append(places, int32(i))
		}
	}
	return places
}

// take acts on one notice. It returns a deed if we owe its publisher a Heard notice, which tells it that
// its deeds to us have arrived up to that one.
func (l *Ledger) take(nation int, entry []byte, checked bool) (owed *escrow.Deed, err error) {
	notice := new(msg.Notice)
	if err := msg.Decode(entry, notice); err != nil {
		return nil, fmt.Errorf("a malformed notice: %w", err)
	}
	switch about := notice.About.(type) {
	case *msg.Notice_Deed:
		d, err := l.takeDeed(nation, about.Deed, checked)
		if d == nil || d.Receiver != l.self {
			return nil, err
		}
		return d, nil
	case *msg.Notice_LastDeed:
		return l.takeLastDeed(nation, about.LastDeed)
	case *msg.Notice_Vote:
		_, err := l.tally(nation, about.Vote)
		return nil, err
	case *msg.Notice_Certificate:
		return nil, l.rule(about.Certificate)
	case *msg.Notice_Timetable:
		return nil, l.addTimetable(nation, about.Timetable)
	case *msg.Notice_Terms:
		if err := l.checkTerms(about.Terms); err != nil {
			return nil, err
		}
		l.setTerms(nation, about.Terms)
	case *msg.Notice_Heard:
		if giver := about.Heard.GetGiver(); giver < 0 || int(giver) >= len(l.charter.Nations) {
			return nil, errors.New("it has heard from no nation of the charter")
		}
		l.noteHeard(nation, about.Heard)
	}
	return nil, nil // a kind from a later version is no fault
}

// noteHeard reports whether the notice is news. One for a mandate that nobody was granted is none, or
// a partner could fill the store with them.
func (l *Ledger) noteHeard(receiver int, heard *msg.Heard) bool {
	way := route{receiver, int(heard.Giver), heard.Mandate}
	granted := func(r *escrow.Ruling) bool {
		return r.Motion.Kind == msg.Motion_GRANT && r.Motion.Mandate == way.mandate
	}
	if heard.Deed <= l.heard[way] || way.mandate != escrow.FirstMandate && !slices.ContainsFunc(l.mandates.Concerning(way.giver), granted) {
		return false
	}
	l.heard[way] = heard.Deed
	l.store.Set(key(heardPrefix, uint64(receiver), uint64(way.giver), uint64(way.mandate)), msg.Encode(&msg.Heard{Giver: heard.Giver, Mandate: heard.Mandate, Deed: heard.Deed}))
	return true
}
