package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

func init() {
	root.AddCommand(closeCommand(), openCommand(),
		atDesk(&cobra.Command{Use: "blackouts", Short: "List the spans in which satellites are closed"},
			func(ctx context.Context, d *desk, _ []string) error { return d.showBlackouts(ctx)(d.Blackouts(ctx)) }),
		atDesk(&cobra.Command{Use: "outages", Short: "List the spans in which stations are closed"},
			func(ctx context.Context, d *desk, _ []string) error { return d.showOutages(ctx)(d.Outages(ctx)) }))
}

// subjectFlags name either a satellite or a station.
type subjectFlags struct{ satellite, station string }

func (f *subjectFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.satellite, "satellite", "", "a `satellite` that this nation pilots, by name or number")
	cmd.Flags().StringVar(&f.station, "station", "", "a `station` of this nation's, by name or number")
	cmd.MarkFlagsOneRequired("satellite", "station")
	cmd.MarkFlagsMutuallyExclusive("satellite", "station")
}

func (d *desk) findSubject(ctx context.Context, f subjectFlags) (int, error) {
	if number, err := strconv.Atoi(f.satellite + f.station); err == nil {
		d.findReplica(ctx)
		return number, nil
	}
	if f.station != "" {
		if number, err := d.ownStation(ctx, f.station); err == nil { // a partner's may have the same name
			return number, nil
		}
		stations, err := d.Stations(ctx)
		return findNamed("station", f.station, stations, err, func(s client.Station) (string, int) { return s.Name, s.Station })
	}
	satellites, err := d.Satellites(ctx)
	return findNamed("satellite", f.satellite, satellites, err, func(s client.Satellite) (string, int) { return s.Name, s.Satellite })
}

func findNamed[T any](noun, given string, all []T, err error, identify func(T) (name string, number int)) (int, error) {
	if err != nil {
		return 0, err
	}
	for _, item := range all {
		if name, number := identify(item); isNamed(given, name, number) {
			return number, nil
		}
	}
	return 0, fmt.Errorf(`there is no %s %q; "boreal %[1]ss" lists them`, noun, given)
}

func closeCommand() *cobra.Command {
	var subject subjectFlags
	var span spanFlags
	cmd := &cobra.Command{
		Use: "close", Short: "Announce a satellite's blackout, or a station's outage",
		Long: `Close a satellite that this nation pilots, or one of its stations, for ten
minutes or more. No nation grants an order into that time once it has heard.
Granted orders that can no longer run end as "blackout" or "station_outage",
and stay so if it is opened early.

` + timeHelp,
		Example: `  boreal close --satellite 21 --from 14:00 --for 2h --reason "orbit raise"
  boreal close --station 7 --reason "a new dish"`,
	}
	subject.addTo(cmd)
	cmd.Flags().StringVar(&span.from, "from", "", "close it from this `time` (default now)")
	cmd.Flags().StringVar(&span.to, "until", "", "up to this `time` (default until it is opened)")
	length := cmd.Flags().Duration("for", 0, "close it for this long, in place of --until")
	reason := cmd.Flags().String("reason", "", "why, for every nation to read")
	cmd.MarkFlagsMutuallyExclusive("until", "for")
	return atDesk(cmd, func(ctx context.Context, d *desk, _ []string) (err error) {
		if cmd.Flags().Changed("for") && *length <= 0 {
			return errors.New("--for must be ten minutes or more")
		} else if span.from == "" && *length > 0 {
			span.from = "now"
		}
		closing := client.Closing{Reason: *reason}
		if closing.Start, closing.End, err = d.span(ctx, span); err != nil {
			return err
		} else if *length > 0 {
			closing.End = closing.Start.Add(*length)
		}
		switch number, err := d.findSubject(ctx, subject); {
		case err != nil:
			return err
		case subject.station != "":
			return d.showOutages(ctx)(d.CloseStation(ctx, number, closing))
		default:
			return d.showBlackouts(ctx)(d.CloseSatellite(ctx, number, closing))
		}
	})
}

func openCommand() *cobra.Command {
	var subject subjectFlags
	cmd := &cobra.Command{Use: "open", Short: "Lift a satellite's blackouts or a station's outages, and list those that remain"}
	cmd.Long = cmd.Short + ".\n\n" + timeHelp
	subject.addTo(cmd)
	at := cmd.Flags().String("at", "", "lift only those that hold this `time`")
	return atDesk(cmd, func(ctx context.Context, d *desk, _ []string) error {
		when, err := d.when(ctx, *at)
		if err != nil {
			return err
		}
		switch number, err := d.findSubject(ctx, subject); {
		case err != nil:
			return err
		case subject.station != "":
			return d.showOutages(ctx)(d.OpenStation(ctx, number, client.Opening{At: when}))
		default:
			return d.showBlackouts(ctx)(d.OpenSatellite(ctx, number, client.Opening{At: when}))
		}
	})
}

func (d *desk) showBlackouts(ctx context.Context) func([]client.Blackout, error) error {
	return showClosures(ctx, d, "SATELLITE", "No blackout.", func(b client.Blackout) (int, client.Closure) { return b.Satellite, b.Closure })
}

func (d *desk) showOutages(ctx context.Context) func([]client.Outage, error) error {
	return showClosures(ctx, d, "STATION", "No outage.", func(o client.Outage) (int, client.Closure) { return o.Station, o.Closure })
}

// showClosures returns a function that shows the answer of a call.
func showClosures[T any](ctx context.Context, d *desk, column, none string, split func(T) (int, client.Closure)) func([]T, error) error {
	return func(closures []T, err error) error {
		if err != nil {
			return err
		}
		if len(closures) == 0 && !d.asJSON {
			_, err := fmt.Fprintln(d.out, none)
			return err
		}
		names, err := d.nationNames(ctx)
		if err != nil {
			return err
		}
		return showRows(d, column+"|FROM|UNTIL|BY|REASON", func(item T) []any {
			subject, c := split(item)
			until := "it is opened"
			if !c.End.IsZero() {
				until = showTime(c.End)
			}
			return []any{subject, showTime(c.Start), until, names[c.Nation], c.Reason}
		}, closures...)
	}
}
