package main

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

func init() {
	var of string
	cmd := &cobra.Command{Use: "roster", Short: "Show and change the nation's replicas and stations"}
	cmd.Flags().StringVar(&of, "of", "", "show a partner's instead, by `name` or number")
	atDesk(cmd, func(ctx context.Context, d *desk, _ []string) error { return d.showRoster(d.roster(ctx, of)) })
	cmd.AddCommand(changeReplicaCommand(), changeStationCommand(), addStationCommand(), removeStationCommand(),
		rosterHeardCommand(), rosterSaveCommand(), rosterRelistCommand(), rosterReclaimCommand())
	root.AddCommand(cmd)
}

// roster returns a nation's, or the desk's own if none is named.
func (d *desk) roster(ctx context.Context, of string) (client.Roster, error) {
	names, err := d.nationNames(ctx)
	if err != nil {
		return client.Roster{}, err
	}
	rosters, err := d.RostersPage(ctx)
	if err != nil {
		return client.Roster{}, err
	}
	noteIncomplete(rosters.Incomplete)
	for nation, r := range rosters.Items[:min(len(rosters.Items), len(names))] {
		if isNamed(of, names[nation], nation) || of == "" && nation == d.status.Nation {
			return r, nil
		}
	}
	return client.Roster{}, fmt.Errorf("the Accord has no nation %q", of)
}

func (d *desk) showRoster(r client.Roster, err error) error {
	if err != nil {
		return err
	} else if d.asJSON {
		return d.printJSON(r)
	}
	sheet := d.sheet()
	sheet.head("PROCESS|NAME|ADDRESS|API|KEY")
	for i, l := range slices.Concat(r.Replicas, r.Stations) {
		role := "station"
		if i < len(r.Replicas) {
			role = "replica"
		}
		sheet.row(fmt.Sprint(role, " ", l.Number), l.Name+wordIf(l.NoAntenna, " (no antenna)"), l.Address, l.API, base64.StdEncoding.EncodeToString(l.Key))
	}
	err = sheet.Flush()
	for i, change := range r.Changes {
		fmt.Fprintf(d.out, "version %d: %s\n", i+1, printable(change))
	}
	return err
}

func addListingFlags(cmd *cobra.Command, key *[]byte, address *string) {
	cmd.Flags().BytesBase64Var(key, "key", nil, "its public `key`, as \"boreal keys new\" prints it")
	cmd.Flags().StringVar(address, "address", "", "its `host:port` for other processes")
}

func changeReplicaCommand() *cobra.Command {
	var to client.Listing
	cmd := &cobra.Command{
		Use: "change-replica NUMBER", Short: "Give a replica a new key, address or machine", Args: cobra.ExactArgs(1),
		Long: `Give a replica a new key or address. That needs no vote and no partner, but the
other replicas must be a majority. Every process that hears shuts the old key out.
Then run "boreal roster save", and start the replica with its new key.`,
		Example: `  boreal keys new replica-1.key
  boreal roster change-replica 1 --key PUBLIC_KEY --address b2.example:7000 --api b2.example:7001`,
	}
	addListingFlags(cmd, &to.Key, &to.Address)
	cmd.Flags().StringVar(&to.API, "api", "", "its `host:port` for clients")
	return atDesk(cmd, func(ctx context.Context, d *desk, args []string) error {
		replica, err := strconv.Atoi(args[0])
		if err != nil {
			return fmt.Errorf("%q is not a replica's number", args[0])
		}
		d.findReplica(ctx)
		return d.showRoster(d.ChangeReplica(ctx, replica, to))
	})
}

// ownStation looks one of the nation's stations up by its name, or takes its number.
func (d *desk) ownStation(ctx context.Context, name string) (int, error) {
	own, err := d.roster(ctx, "")
	if number, notOne := strconv.Atoi(name); notOne == nil || err != nil {
		return number, err
	}
	for _, station := range slices.Concat(own.Stations, own.Removed) {
		if isNamed(name, station.Name, station.Number) {
			return station.Number, nil
		}
	}
	return 0, fmt.Errorf(`the nation has no station %q; "boreal roster" lists them`, name)
}

func changeStationCommand() *cobra.Command {
	var to client.Listing
	cmd := &cobra.Command{Use: "change-station STATION", Short: "Give a station a new key or address", Args: cobra.ExactArgs(1)}
	addListingFlags(cmd, &to.Key, &to.Address)
	return atDesk(cmd, func(ctx context.Context, d *desk, args []string) error {
		station, err := d.ownStation(ctx, args[0])
		if err != nil {
			return err
		}
		return d.showRoster(d.ChangeStation(ctx, station, to))
	})
}

func addStationCommand() *cobra.Command {
	var s client.NewStation
	cmd := &cobra.Command{
		Use: "add-station NAME", Short: "Add a station", Args: cobra.ExactArgs(1),
		Long: `Add a station. Then run "boreal roster save", and start it. Its first contacts
come after those that are planned already, in two days.`,
		Example: `  boreal roster add-station Vardo --lon 31.1 --lat 70.4 --address vardo.example:7100 --key PUBLIC_KEY`,
	}
	addListingFlags(cmd, &s.Key, &s.Address)
	flags := cmd.Flags()
	flags.Float64Var(&s.Position[0], "lon", 0, "its longitude in `degrees`")
	flags.Float64Var(&s.Position[1], "lat", 0, "its latitude in `degrees`")
	flags.Float64Var(&s.MaskDeg, "mask", 5, "the lowest elevation at which it can talk, in `degrees`")
	flags.Int32Var(&s.Antennas, "antennas", 1, "how many satellites it can talk to at once")
	needFlags(cmd, "key", "address", "lon", "lat")
	return atDesk(cmd, func(ctx context.Context, d *desk, args []string) error {
		s.Name = args[0]
		d.findReplica(ctx)
		return d.showRoster(d.AddStation(ctx, s))
	})
}

func removeStationCommand() *cobra.Command {
	return atDesk(&cobra.Command{
		Use: "remove-station STATION", Short: "Remove a station for good", Args: cobra.ExactArgs(1),
		Long: `Remove a station for good. Its key is shut out, and its contacts end. An order
that had no other way up expires, as if the station had failed.`,
	}, func(ctx context.Context, d *desk, args []string) error {
		station, err := d.ownStation(ctx, args[0])
		if err != nil {
			return err
		}
		return d.showRoster(d.RemoveStation(ctx, station))
	})
}

func rosterHeardCommand() *cobra.Command {
	return atDesk(&cobra.Command{
		Use: "heard", Short: "Check that every replica and station has the nation's newest roster",
		Long: `Call every replica and station of the Accord, and fail unless all have the
nation's newest roster. A satellite hears at its next contact with any of them.`,
	}, func(ctx context.Context, d *desk, _ []string) error {
		all, err := d.RosterHeard(ctx)
		if err != nil {
			return err
		}
		behind, rival := 0, ""
		for _, h := range all {
			if d.asJSON {
				err = errors.Join(err, d.printJSON(h))
			} else if !h.Current {
				fmt.Fprintf(d.out, "%s %d of nation %d %s%s\n", printable(h.Role), h.Number, h.Nation, wordIf(h.Answers, "has another roster"), wordIf(!h.Answers, "does not answer"))
			}
			if !h.Current {
				behind, rival = behind+1, cmp.Or(rival, h.Rival)
			}
		}
		if rival != "" {
			return fmt.Errorf(`some have a rival roster, in which %s; make those changes again, unless they are a thief's, and then have a new charter key granted`, printable(rival))
		} else if behind > 0 {
			return fmt.Errorf("%d of %d replicas and stations may not have heard", behind, len(all))
		} else if !d.asJSON {
			fmt.Fprintf(d.out, "All %d replicas and stations have heard.\n", len(all))
		}
		return err
	})
}
