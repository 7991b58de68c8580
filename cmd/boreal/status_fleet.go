package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"accord.example/boreal/client"
)

// fleetRows returns the rows of the status that come from the ledger. Most need a
// majority, and their lack must not hide the rows that say why there is none.
func (d *desk) fleetRows(ctx context.Context, status *client.Status, names []string) (rows [][2]string) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	add := func(name string, describe func() (string, error)) {
		if text, err := describe(); err != nil {
			rows = append(rows, [2]string{name, "unknown: " + err.Error()})
		} else {
			rows = append(rows, [2]string{name, text})
		}
	}
	add("stations", func() (string, error) {
		stations, err := d.Stations(ctx)
		all, reached := map[bool]int{}, map[bool]int{} // by whether they are ours
		for _, s := range stations {
			ours := s.Nation == status.Nation
			if all[ours]++; s.Reachable {
				reached[ours]++
			}
		}
		return fmt.Sprintf("%d of our %d are reachable, and %d of the partners' %d", reached[true], all[true], reached[false], all[false]), err
	})
	if status.ClosedSatellites != nil || status.ClosedStations != nil {
		rows = append(rows, [2]string{"closed", fmt.Sprintf("satellites: %s; stations: %s", showNumbers(status.ClosedSatellites, "none"), showNumbers(status.ClosedStations, "none"))})
	}
	if !status.Ready {
		return rows
	}
	add("loans", func() (string, error) {
		loans, err := d.Loans(ctx)
		var given, received, inTransit int
		for _, loan := range loans.Loans {
			switch status.Nation {
			case loan.Giver:
				given, inTransit = given+loan.Deeds, inTransit+loan.InTransit
			case loan.Receiver:
				received += loan.Deeds
			}
		}
		return fmt.Sprintf("for this hour and later, %s%d deeds received and %d given, %d of those in transit",
			wordIf(loans.Partial, "at least "), received, given, inTransit), err
	})
	motions, err := d.Motions(ctx)
	if err != nil {
		return append(rows, [2]string{"motions", "unknown: " + err.Error()})
	}
	for _, m := range motions {
		if !m.Carried && !m.Failed {
			ours := "without ours"
			if slices.Contains(m.Voters, status.Nation) {
				ours = "with ours"
			}
			if awaitsSigners(m) {
				ours += fmt.Sprintf("; it carries once %d nations are in touch", m.SignersNeeded)
			}
			rows = append(rows, [2]string{"open motion", fmt.Sprintf("%s: %s %s, %d of %d votes, %s", m.ID, m.Kind, names[m.Nation], len(m.Voters), m.Needed, ours)})
		}
	}
	return rows
}
