package control

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"accord.example/boreal/internal/rules/ledger"
)

// Every satellite has a new grant, and the ledger is so busy that a whole round would take 3 s.
func TestASlowRoundTakesTheSoonestCutoffFirst(t *testing.T) {
	const satellites, stepTakes = 120, 25 * time.Millisecond
	tm := newTermWith(t, satellites)
	tm.pass(time.Second)
	var contact ledger.Contact
	for _, contact = range tm.ledger.Contacts(satellites - 30) {
		if contact.Start > tm.ledger.Now()+600 {
			break
		}
	}
	tm.passUntil(contact.Start - tm.charter.CutoffS - 100)
	for satellite := range satellites {
		request := &ledger.Request{Id: strconv.Itoa(satellite), Satellite: int32(satellite), DurationS: 1, Acknowledge: ledger.Request_NOW}
		tm.commit(&ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request}}})
	}
	sender := tm.Chores()[slices.IndexFunc(tm.Chores(), func(c Chore) bool { _, is := c.(*segmentSender); return is })].(*segmentSender)
	for satellite := range satellites {
		sender.supplied[satellite] = 0
	}
	for cutoff := tm.now + 100*time.Second/60; tm.now < cutoff; tm.now += stepTakes {
		for _, p := range sender.Step(tm.now, ledger.Result{}).Send {
			if b := p.Booking; b != nil && b.Satellite == satellites-30 && b.ContactStart == contact.Start {
				return
			}
		}
	}
	t.Error("the cutoff came first")
}
