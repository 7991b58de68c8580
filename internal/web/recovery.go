package web

import (
	"context"
	"fmt"
	"strconv"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
)

func (s *server) mountRecovery(r *router) {
	serve(r, route{pattern: "POST /v1/recover", id: "recover", role: client.Administer, tag: "administration",
		summary: "Ask for a new life for a halted or revoked nation",
		details: "The answer's life.asked is the number that a partner then proposes as new_life, with a new key. Asking again gives the same number. A nation that is revoked on every satellite halts as it asks."},
		func(ctx context.Context, _ *struct{}) (client.Status, error) {
			if err := s.node.AskForLife(ctx, callerOf(ctx).Name); err != nil {
				return client.Status{}, err
			}
			return s.viewStatus(), nil
		})
}

func (s *server) viewCopy() client.Copy {
	now := s.node.CopyStatus()
	view := client.Copy{Keepers: now.Keepers, Reached: now.Reached, Unsent: now.Unsent}
	if now.Unsent > 0 {
		view.LagS = max(s.node.Now()-now.Since, 0)
	}
	return view
}

func viewLife(l *ledger.Ledger) client.Life {
	life := l.Life()
	view := client.Life{
		Mandate: life.Mandate, Began: moment(life.Began), Asked: showLife(life.Asked),
		ReadingCopy: l.AwaitsCopy(), ReadFrom: int(life.ReadFrom), UnawareSatellites: life.Unfenced(),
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
