package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/world/orbit"
)

func init() {
	orbits := clientCommand(&cobra.Command{Use: "orbits", Short: "Show each orbit's age and pilot, or load fresh elements"}, listOrbits)
	orbits.AddCommand(loadOrbitsCommand())
	root.AddCommand(orbits)
}

func listOrbits(ctx context.Context, d *desk, _ []string) error {
	orbits, err := d.Orbits(ctx)
	if err != nil {
		return err
	}
	names, err := d.nationNames(ctx)
	if err != nil {
		return err
	}
	return showRows(d, "SATELLITE|NAME|EPOCH|AGE|FROM|PILOT|NOTICE|REMARK", func(o client.Orbit) []any {
		remark := cmp.Or(wordIf(o.Lied, "the pilot has signed two notices with one number"), wordIf(o.Refused != "", "the pilot's elements were refused: "+o.Refused))
		return []any{o.Satellite, o.Name, showTime(o.Epoch), showAge(o.AgeS) + wordIf(o.Stale, " (stale)"), o.Source, names[o.Pilot], o.Notice, remark}
	}, orbits...)
}

func showAge(seconds int64) string {
	age := time.Duration(seconds) * time.Second
	if age.Abs() < 48*time.Hour {
		return fmt.Sprintf("%.1f h", age.Hours())
	}
	return fmt.Sprintf("%.1f days", age.Hours()/24)
}

func loadOrbitsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "load FILE", Short: "Load fresh elements from a file of TLEs or OMMs", Args: cobra.ExactArgs(1),
		Long: `Loads fresh elements while the Accord runs. FILE has TLEs, or OMMs as JSON, XML,
CSV or keyword = value, as CelesTrak serves them. Entries are matched with the
charter's satellites by name, and the rest are passed over.

The elements of satellites that this nation pilots are published to all nations.
Others are for its own use. Passes are planned again, granted windows stay, and
orders that the new orbits spoil are flagged or expire.

It fails if any satellite's elements are refused. The others' are loaded even so.`,
	}
	force := cmd.Flags().Bool("force", false, "take elements even if they are older than those in use, or implausibly far from them")
	return clientCommand(cmd, func(ctx context.Context, d *desk, args []string) error {
		text, err := os.ReadFile(args[0])
		if err != nil {
			return err
		}
		entries, err := orbit.Read(text)
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		fleet, err := d.Orbits(ctx)
		if err != nil {
			return err
		}
		// A whole catalogue is more than one request may hold.
		ours, all := map[string]bool{}, len(entries)
		for _, o := range fleet {
			ours[strings.ToLower(o.Name)] = true
		}
		first := entries[0].Name
		if entries = slices.DeleteFunc(entries, func(e orbit.Entry) bool { return !ours[strings.ToLower(e.Name)] }); len(entries) == 0 {
			return fmt.Errorf("%s names no satellite of the charter: its first is %q, and the charter's first %q", args[0], first, fleet[0].Name)
		}
		answer := client.OrbitResults{Unknown: all - len(entries)}
		for some := range slices.Chunk(entries, 1000) {
			part, err := d.LoadOrbits(ctx, client.OrbitFile{Text: string(orbit.OMM(some)), Force: *force})
			if err != nil {
				return err
			}
			answer.Results = append(answer.Results, part.Results...)
		}
		return d.showLoads(answer)
	})
}

func (d *desk) showLoads(answer client.OrbitResults) error {
	refused := 0
	err := showRows(d, "SATELLITE|NAME|EPOCH|MOVED KM|OUTCOME", func(r client.OrbitResult) []any {
		return []any{r.Satellite, r.Name, showTime(r.Epoch), r.MovedKm, r.Outcome + wordIf(r.Reason != "", ": "+r.Reason)}
	}, answer.Results...)
	for _, r := range answer.Results {
		if r.Outcome == client.OrbitRefused {
			refused++
		}
	}
	if answer.Unknown > 0 {
		fmt.Fprintf(os.Stderr, "%d entries are for no satellite of the charter.\n", answer.Unknown)
	}
	if err == nil && refused > 0 {
		err = fmt.Errorf("%d of %d sets of elements were refused", refused, len(answer.Results))
	}
	return err
}

// pilotedBy lists the satellites of which a nation is the pilot. It fails if there are none.
func (d *desk) pilotedBy(ctx context.Context, given string) (satellites []int, _ error) {
	nation, err := d.lookUpNation(ctx, given)
	if err != nil {
		return nil, err
	}
	orbits, err := d.Orbits(ctx)
	for _, o := range orbits {
		if o.Pilot == nation {
			satellites = append(satellites, o.Satellite)
		}
	}
	if err == nil && satellites == nil {
		err = fmt.Errorf("%s pilots no satellite", given)
	}
	return satellites, err
}
