package main

import (
	"context"
	"fmt"
	"io"
	"net/http/httptrace"
	"net/textproto"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/world/orbit"
)

func init() {
	orbits := atDesk(&cobra.Command{Use: "orbits", Short: "Show each satellite's pilot and the age of its elements, or load fresh ones"}, listOrbits)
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
	return showRows(d, "SATELLITE|NAME|PILOT|ELEMENTS FROM|EPOCH|AGE", func(o client.Orbit) []any {
		return []any{o.Satellite, o.Name, names[o.Pilot], o.Source, showTime(o.Epoch), fmt.Sprintf("%.1f days%s", float64(o.AgeS)/86_400, wordIf(o.Stale, ", stale"))}
	}, orbits...)
}

func loadOrbitsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "load FILE", Short: "Load fresh elements from a file of TLEs or OMMs", Args: cobra.ExactArgs(1),
		Long: `Load fresh elements while the Accord runs. FILE, or - for standard input, has
TLEs, or OMMs as JSON, XML, CSV or keyword = value. Entries are matched with the
fleet by name, and the rest are passed over, so a whole catalogue will do.

The elements of satellites that this nation pilots are published to all nations.
The others are for its own use. Contacts follow the new orbits. Granted windows
stay, and orders that can no longer run end as "new_orbit".

It fails if any satellite's elements are refused. The others' are loaded even so.`,
	}
	force := cmd.Flags().Bool("force", false, "take elements even if they are older than those in use, or implausibly far from them")
	return atDesk(cmd, func(ctx context.Context, d *desk, args []string) error {
		d.patience.Stop()
		text, err := readElements(args[0], cmd.InOrStdin())
		if err != nil {
			return err
		}
		passedOver := 0
		if len(text) > client.MaxOrbitBytes {
			if text, passedOver, err = d.keepFleet(ctx, text); err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
		}
		d.patience.Reset(d.timeout)
		d.findReplica(ctx)
		// A replica sends interim answers while the file is arriving, and that time is no failure to reach it.
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
			d.patience.Reset(d.timeout)
			return nil
		}})
		answer, err := d.LoadOrbits(ctx, client.OrbitFile{Text: string(text), Force: *force})
		if client.CodeOf(err) == client.CodeInvalid {
			return fmt.Errorf("%s: %s", args[0], strings.Replace(err.Error(), "text: ", "", 1))
		} else if err != nil {
			return err
		}
		answer.Unknown += passedOver
		return d.showLoaded(answer)
	})
}

// keepFleet returns a file with only the fleet's entries of a catalogue, and counts the others.
func (d *desk) keepFleet(ctx context.Context, catalogue []byte) (text []byte, others int, _ error) {
	entries, err := orbit.Read(catalogue)
	if err != nil {
		return nil, 0, err
	}
	d.patience.Reset(d.timeout)
	fleet, err := d.Orbits(ctx)
	if err != nil {
		return nil, 0, err
	}
	names := map[string]string{}
	for _, satellite := range fleet {
		names[strings.ToLower(satellite.Name)] = satellite.Name
	}
	var kept []orbit.Entry
	for _, entry := range entries {
		if entry.Name = names[orbit.KnownAs(entry, names)]; entry.Name == "" {
			continue
		} else if entry.Err != nil {
			return nil, 0, entry.Err
		}
		kept = append(kept, entry)
	}
	if len(kept) == 0 {
		return nil, 0, fmt.Errorf("it names no satellite of the fleet: its first is %.40q, and the fleet's %q", entries[0].Name, fleet[0].Name)
	}
	return orbit.OMM(kept), len(entries) - len(kept), nil
}

func readElements(path string, in io.Reader) ([]byte, error) {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		in = file
	}
	text, err := io.ReadAll(io.LimitReader(in, orbit.MaxFileBytes+1))
	if err == nil {
		text, err = orbit.Decode(text)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return text, nil
}

func (d *desk) showLoaded(answer client.OrbitResults) error {
	counts := map[string]int{}
	for _, r := range answer.Results {
		counts[r.Outcome]++
	}
	err := showRows(d, "SATELLITE|NAME|EPOCH|MOVED KM|OUTCOME", func(r client.OrbitResult) []any {
		return []any{r.Satellite, r.Name, showTime(r.Epoch), r.MovedKm, r.Outcome + wordIf(r.Reason != "", ": "+r.Reason)}
	}, answer.Results...)
	fmt.Fprintf(os.Stderr, "%d published, %d loaded for our own use, %d unchanged.%s%s\n",
		counts[client.OrbitPublished], counts[client.OrbitLoaded], counts[client.OrbitUnchanged],
		wordIf(answer.Absent > 0, fmt.Sprintf(" The file lacks %d of the fleet.", answer.Absent)),
		wordIf(answer.Unknown > 0, fmt.Sprintf(" Passed over, as not of the fleet: %d.", answer.Unknown)))
	if refused := counts[client.OrbitRefused]; err == nil && refused > 0 {
		err = fmt.Errorf("%d of %d sets of elements were refused", refused, len(answer.Results))
	}
	return err
}
