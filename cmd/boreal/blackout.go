package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

func init() {
	list := clientCommand(&cobra.Command{Use: "blackouts", Short: "List the spans in which satellites are closed, and the orders that they cost"},
		func(ctx context.Context, d *desk, _ []string) error {
			blackouts, err := d.Blackouts(ctx)
			if err != nil {
				return err
			}
			return d.showBlackouts(ctx, blackouts...)
		})
	root.AddCommand(list, closeCommand(), openCommand())
}

func closeCommand() *cobra.Command {
	var span spanFlags
	cmd := &cobra.Command{Use: "close (SATELLITE | --station STATION)", Short: "Close a satellite that this nation pilots, or one of its stations"}
	station := satelliteOrStation(cmd)
	cmd.Long = cmd.Short + `.

A satellite is closed for ten minutes or more. Every nation stops granting there,
and orders in that span expire as "blackout". It heeds that from its next contact on.

A station's contacts move to the nation's other antennas, where those have room.

` + timeHelp
	cmd.Flags().StringVar(&span.from, "from", "", "close it from this `time` (default now)")
	cmd.Flags().StringVar(&span.to, "until", "", "up to this `time` (default until it is opened)")
	length := cmd.Flags().Duration("for", 0, "or for so long")
	reason := cmd.Flags().String("reason", "", "why; every nation can read that of a satellite")
	cmd.MarkFlagsMutuallyExclusive("until", "for")
	return clientCommand(cmd, func(ctx context.Context, d *desk, args []string) error {
		closing, err := d.closing(ctx, span, *length, *reason)
		if err != nil {
			return err
		}
		if station.value != nil {
			return d.showOutages(d.CloseStation(ctx, *station.value, closing))
		}
		satellite, err := d.lookUpSatellite(ctx, args[0])
		if err != nil {
			return err
		}
		blackout, err := d.CloseSatellite(ctx, satellite, closing)
		if err != nil {
			return err
		}
		return d.showBlackouts(ctx, blackout)
	})
}

// satelliteOrStation makes a command take one argument, or else --station.
func satelliteOrStation(cmd *cobra.Command) *nameOrNumber {
	station := new(nameOrNumber)
	cmd.Flags().Var(station, "station", "a station, in place of a satellite")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if cmd.Flags().Changed("station") {
			return cobra.ExactArgs(0)(cmd, args)
		}
		return cobra.ExactArgs(1)(cmd, args)
	}
	return station
}

func (d *desk) showOutages(station client.Station, err error) error {
	if err != nil {
		return err
	}
	if len(station.Outages) == 0 && !d.asJSON {
		_, err = fmt.Fprintf(d.out, "Station %d has no outage now.\n", station.Station)
		return err
	}
	return showRows(d, "STATION|FROM|UNTIL|REASON", func(o client.Outage) []any {
		return []any{station.Station, showTime(o.Start), showUntil(o.End), o.Reason}
	}, station.Outages...)
}

func showUntil(end time.Time) string {
	if end.IsZero() {
		return "it is opened"
	}
	return showTime(end)
}

func (d *desk) closing(ctx context.Context, span spanFlags, length time.Duration, reason string) (closing client.Closing, err error) {
	if span.from == "" && length != 0 {
		span.from = "now"
	}
	if closing.Start, closing.End, err = d.span(ctx, span); length != 0 {
		closing.End = closing.Start.Add(length)
	}
	closing.Reason = reason
	return closing, err
}

func openCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "open (SATELLITE | --station STATION)", Short: "Lift a satellite's blackouts or a station's outages, and list those that remain"}
	station := satelliteOrStation(cmd)
	cmd.Long = cmd.Short + ".\n\n" + timeHelp
	at := cmd.Flags().String("at", "", "lift only those that hold this `time`")
	return clientCommand(cmd, func(ctx context.Context, d *desk, args []string) error {
		when, err := d.timeFlag(ctx, *at)
		if err != nil {
			return err
		}
		if station.value != nil {
			return d.showOutages(d.OpenStation(ctx, *station.value, client.Opening{At: when}))
		}
		satellite, err := d.lookUpSatellite(ctx, args[0])
		if err != nil {
			return err
		}
		left, err := d.OpenSatellite(ctx, satellite, client.Opening{At: when})
		if err != nil {
			return err
		}
		if len(left) == 0 && !d.asJSON {
			_, err = fmt.Fprintf(d.out, "Satellite %d has no blackout now.\n", satellite)
			return err
		}
		return d.showBlackouts(ctx, left...)
	})
}

func (d *desk) showBlackouts(ctx context.Context, blackouts ...client.Blackout) error {
	names, err := d.nationNames(ctx)
	if err != nil {
		return err
	}
	return showRows(d, "SATELLITE|FROM|UNTIL|PILOT|SATELLITE KNOWS|OUR ORDERS EXPIRED|STILL IN IT|REASON", func(b client.Blackout) []any {
		knows := "not yet"
		if b.OnBoard {
			knows = "yes"
		}
		return []any{b.Satellite, showTime(b.Start), showUntil(b.End), names[b.Pilot], knows, b.Expired, b.Spoiled, b.Reason}
	}, blackouts...)
}
