package ledger_test

import (
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/antenna"
	"accord.example/boreal/internal/world/msg"
)

func (w *world) announce(n int, t *msg.Timetable) {
	w.forge(n, msg.Encode(&msg.Notice{About: &msg.Notice_Timetable{Timetable: t}}))
}

// hearScreened brings a nation a partner's log from the start, as a node would propose it.
func (w *world) hearScreened(n, from int) *ledger.Hear {
	chunk := authority(from).Publish(w.nations[from].store, w.charter, w.keys.Nations[from], 0, 0)
	hear := &ledger.Hear{Nation: int32(from), Chunk: chunk, Screened: ledger.Screen(w.charter, w.nations[n].Mandates(), from, chunk)}
	w.must(w.do(n, &ledger.Command{Does: &ledger.Command_Hear{Hear: hear}}).Err)
	return hear
}

func (w *world) revoke(n int) {
	motion := w.motion(msg.Motion_REVOKE, 0, n)
	w.voteFor(0, motion)
	w.voteFor(nations-n, motion)
	w.must(w.hear(0, nations-n, false))
}

func TestNoGrantCountsOnARevokedNationsContacts(t *testing.T) {
	for _, revokedFirst := range []bool{true, false} {
		w := newWorld(t)
		hour := w.start/hourS + 14
		w.nations[0].unreachable = []int32{1}
		if revokedFirst {
			w.revoke(2)
		}
		w.announce(2, &msg.Timetable{Hour: hour, Contacts: []*msg.Contact{{Station: 2, Start: hour*hourS + 900, End: hour*hourS + 1200}}})
		w.must(w.hear(0, 2, false))
		w.wait(hour*hourS + 700) // just after nation 0's own contact
		if !revokedFirst {
			if earliest := w.nations[0].Earliest(0); earliest != hour*hourS+1200 {
				t.Fatalf("while nation 2 is in good standing, the earliest window is at %s", w.clock(earliest))
			}
			w.revoke(2)
		}

		o := w.order(0, &ledger.Request{DurationS: 10})
		w.wait(hour*hourS + hourS + 300)
		w.pass(0)
		w.wait(hour*hourS + 2*hourS + 300)
		w.pass(0)
		if end := w.orders(0)[0]; end.State != msg.State_EXECUTED {
			t.Errorf("an order was granted for %s, and is %v %v", w.clock(o.Start), end.State, end.Reason)
		}
		w.compareTwins()
	}
}

func TestATimetableThatCouldNotBeTrueIsLeftOutAndReported(t *testing.T) {
	c, _ := founding()
	planned := func(hour int64) *msg.Timetable {
		return antenna.Timetable(hour, antenna.NewPlanner(c, 2).Hour(hour, nil))
	}
	hour := c.Start.Unix()/hourS + 14
	for len(planned(hour).Contacts) == 0 || planned(hour).Contacts[0].Start%hourS < 1200 {
		hour++
	}
	for name, forge := range map[string]func(*msg.Timetable){
		"true": nil,
		"out of sight": func(t *msg.Timetable) {
			t.Contacts[0].Start, t.Contacts[0].End = t.Contacts[0].Start-1200, t.Contacts[0].End-1200
		},
		"of one second": func(t *msg.Timetable) { t.Contacts[0].End = t.Contacts[0].Start + 1 },
		"repeated":      func(t *msg.Timetable) { t.Contacts = append(t.Contacts, t.Contacts[0]) },
	} {
		w, timetable := newWorld(t), planned(hour)
		w.must(w.hear(0, 2, false))
		if forge != nil {
			forge(timetable)
		}
		w.announce(2, timetable)
		reported := false
		w.onOutcome = func(_ int, o *ledger.Outcome) { reported = reported || len(o.Incidents) > 0 }
		w.hearScreened(0, 2)
		counts := slices.ContainsFunc(w.nations[0].Contacts(0), func(c ledger.Contact) bool { return c.Start/hourS == hour })
		if counts != (forge == nil) || reported == counts {
			t.Errorf("a contact that is %s: counted %v, reported %v", name, counts, reported)
		}
	}
}

func TestOnlyACertificateThatSaysSomethingNewIsLeftForTheLedgerToCheck(t *testing.T) {
	w := newWorld(t)
	w.revoke(2)
	carried := w.nations[0].Mandates().Concerning(2)[0].Certificate
	for _, certificate := range []*msg.Certificate{{Votes: carried.Votes[:1]}, carried, carried} {
		w.forge(1, msg.Encode(&msg.Notice{About: &msg.Notice_Certificate{Certificate: certificate}}))
	}
	var incidents []ledger.Incident
	w.onOutcome = func(_ int, o *ledger.Outcome) { incidents = append(incidents, o.Incidents...) }
	hear := w.hearScreened(2, 1)

	last := int32(len(hear.Chunk.Entries) - 1)
	certificates := slices.DeleteFunc(hear.Screened, func(s *ledger.Screened) bool { return s.Entry < last-2 })
	if len(certificates) != 2 || certificates[0].Entry != last-2 || certificates[0].Fault == "" || certificates[1].Entry != last || certificates[1].Fault != "" {
		t.Errorf("the last entry is %d, and these were screened: %v", last, certificates)
	}
	if _, live := w.nations[2].Mandates().Current(2, 0); live || len(incidents) != 1 {
		t.Errorf("the revoked nation is live: %v; incidents: %v", live, incidents)
	}
}
