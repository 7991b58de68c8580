package web

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
)

type recoverQuery struct {
	AcceptLoss bool `query:"accept_loss" doc:"Let the life begin though a majority of the nation's keepers can't be read. It then lacks what only those have"`
}

func (s *server) mountRecovery(r *router) {
	serve(r, route{pattern: "POST /v1/recover", id: "recover", role: client.Administer, tag: "administration",
		summary: "Ask for a new life for a halted or revoked nation",
		details: "The answer's life.asked is the number that a partner then proposes as new_life, with a new key. Asking again gives the same number. A nation that is revoked on every satellite halts as it asks."},
		func(ctx context.Context, in *recoverQuery) (client.Status, error) {
			if err := s.checkNotRolledBack(ctx); err != nil { // an old ledger that has yet to halt would say that it needs no new life
				return client.Status{}, err
			}
			if err := s.node.AskForLife(ctx, callerOf(ctx).Name, in.AcceptLoss); err != nil {
				return client.Status{}, err
			}
			return s.viewStatus(), nil
		})
}

func (s *server) viewCopy() client.Copy {
	now := s.node.CopyStatus()
	view := client.Copy{Keepers: now.Keepers, Reached: now.Reached, Unsent: now.Unsent, ArrivingBytes: now.ArrivingBytes}
	for _, station := range now.Missing {
		view.Missing = append(view.Missing, int(station))
	}
	if now.Unsent > 0 {
		view.LagS = max(s.node.Now()-now.Since, 0)
	}
	return view
}

// browseOrders is browse for a list, which would deny the orders that only a station has.
func (s *server) browseOrders(ctx context.Context, list func(ledger.Archive) error) error {
	if err := s.checkNotRolledBack(ctx); err != nil {
		return explain(err)
	}
	return s.browse(ctx, list)
}

// checkNotRolledBack fails while the ledger may be an old one, and has not halted.
func (s *server) checkNotRolledBack(ctx context.Context) error {
	if s.node.CheckCorroborated() == nil {
		return nil
	}
	if err := s.node.Barrier(ctx); err != nil || s.node.Status().Halted != "" { // the barrier waits for the check of a start
		return err
	}
	return s.node.CheckCorroborated()
}

// markingIncomplete runs a read, and returns why what it listed may be incomplete. A doubt may begin or end meanwhile.
func (s *server) markingIncomplete(ctx context.Context, browse func(context.Context, func(ledger.Archive) error) error, list func(ledger.Archive) error) (why string, err error) {
	if !s.node.HeardEveryStation() { // the barrier waits for the check of a start
		err = s.node.Barrier(ctx)
	}
	if why = s.whyIncomplete(); err == nil {
		err = browse(ctx, list)
	}
	if err == nil && why == "" && !s.node.Reread(ctx) {
		why = tooFewAnswer
	}
	return cmp.Or(s.whyIncomplete(), why), err
}

const tooFewAnswer = "too few of the nation's stations answer to show that this ledger is current: start them, or remove those that are gone for good"

var errReadingCopy = unavailable.say("this nation has halted, and is reading its orders and its revoked tokens back from its copy, which takes a majority of its keepers")

// awaitCopy waits a little for a halted ledger to read its copy, which may show that the caller's token is revoked.
func (s *server) awaitCopy(ctx context.Context) error {
	if !awaitReading(ctx, func() bool { return !s.node.AwaitsCopy() }) {
		return errReadingCopy
	}
	return nil
}

func awaitReading(ctx context.Context, ended func() bool) bool {
	const patience, lookEvery = 3 * time.Second, 20 * time.Millisecond
	for began := time.Now(); !ended(); {
		if time.Since(began) > patience || !clock.Pause(ctx, lookEvery) {
			return false
		}
	}
	return true
}

// whyIncomplete says why the ledger may lack some of the nation's orders and deeds, or is empty.
func (s *server) whyIncomplete() (why string) {
	if !s.node.HeardEveryStation() { // first, since the station that ends this doubt may halt the ledger
		why = "this ledger has yet to be compared with the copy at one of the nation's stations"
	}
	_ = s.peek(func(l *ledger.Ledger) { // without a ledger there is no list either
		switch unread := s.node.UnreadKeepers(l); {
		case l.Halted() != "":
			why = "this nation has halted, and may have lost part of its ledger"
		case unread > 0:
			why = fmt.Sprintf("this nation has begun a new life, and has yet to read its copy at %d holders", unread)
		case l.MayLackOrders():
			why = "this nation has begun a new life, which may lack the former life's deeds, and orders that its stations no longer held"
		}
	})
	return why
}

func viewLife(l *ledger.Ledger) client.Life {
	life := l.Life()
	view := client.Life{
		Mandate: life.Mandate, Began: moment(life.Began), Asked: showLife(life.Asked),
		ReadingCopy: l.AwaitsCopy(), ReadFrom: int(life.ReadFrom), UnawareSatellites: life.Unfenced(),
		AwaitsStations: l.VotedLife() != 0 && life.Sealed != life.Asked,
	}
	if from := life.WitnessFromHour(l.Charter().HorizonS) * escrow.HourS; from > l.Now() {
		view.WitnessFrom = moment(from)
	}
	var latest int64
	for satellite := range l.Charter().Satellites {
		if hour, by := l.Forgotten(satellite); hour > latest {
			latest, view.UnclearedUntil, view.LostWitnesses = hour, moment(hour*escrow.HourS), by
		}
	}
	return view
}

const lifeDigits = 16

func showLife(number uint64) string {
	if number == 0 {
		return ""
	}
	return fmt.Sprintf("%0*x", lifeDigits, number)
}

func parseLife(text string) (uint64, *problem) {
	number, _ := strconv.ParseUint(text, 16, 64)
	if showLife(number) != text {
		return 0, invalid.about("new_life", `give the %d characters that "boreal recover" printed`, lifeDigits)
	}
	return number, nil
}
