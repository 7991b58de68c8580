package control

import (
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/world/msg"
)

// closedTo has the pilot of satellite 0 close a part of its sixth hour, and only some nations hear of it.
func closedTo(t *testing.T, hearers ...int) (borrower *member, closed escrow.Run) {
	a := ofMany(t, 3).accord
	closed = escrow.Run{Start: a.hour(5)*hourS + 120, End: a.hour(5)*hourS + 1800}
	notice := a.signed(0, &msg.FlightNotice{Appointment: 1, Number: 1, Blackouts: []*msg.Blackout{{Start: closed.Start, End: closed.End}}})
	for _, nation := range hearers {
		m := a.members[nation]
		command, err := FilterNews(a.charter, func(read func(*ledger.Ledger)) { read(m.ledger) }, []*msg.FlightNews{{Notice: notice}})
		a.must(err)
		a.must(m.commit(command).Err)
	}
	// The order is longer than a block, so it must borrow. It would fit before the blackout, but for another.
	borrower = a.members[1]
	borrower.order(&ledger.Request{Id: "other", NotBefore: closed.Start - 70, NotAfter: closed.Start - 60, DurationS: 10, Acknowledge: ledger.Request_IN_TURN})
	a.pass(oneTrip)
	a.asks = nil
	borrower.order(&ledger.Request{Id: "long", NotBefore: a.hour(5) * hourS, NotAfter: a.hour(6) * hourS, DurationS: 100, Acknowledge: ledger.Request_IN_TURN})
	a.pass(oneTrip)
	return borrower, closed
}

func TestANationThatHasHeardOfABlackoutBorrowsAroundIt(t *testing.T) {
	m, closed := closedTo(t, 1)
	if o := m.told["long"].Order; o.GetStart() != closed.End {
		t.Errorf("after one round trip the order is %v", o)
	}
	for _, p := range m.asks {
		for _, want := range p.Ask.Wants {
			if len(lending.BundleOf(want, want.Hour).Time.Within(closed)) > 0 {
				t.Errorf("it asked for %v", want)
			}
		}
	}
}

func TestANationThatHasHeardOfABlackoutLendsNothingInIt(t *testing.T) {
	m, closed := closedTo(t, 0, 2)
	if len(m.asks) == 0 {
		t.Fatal("nobody was asked")
	}
	for _, d := range m.ledger.Book().Deeds(0, m.hour(5)) {
		for _, seconds := range d.Time {
			if seconds.Clip(closed).Len() > 0 {
				t.Errorf("deed %s gives %v", d.ID, seconds)
			}
		}
	}
}
