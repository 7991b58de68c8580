package main

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

func init() {
	cmd := &cobra.Command{
		Use: "keepers", Short: "Show and choose the stations that must hold a change before it is confirmed",
		Long: `The nation confirms a change once most of its keepers have flushed it. Its other
stations are spares. The leader has a spare stand in for a keeper that fails.`,
	}
	atDesk(cmd, func(ctx context.Context, d *desk, _ []string) error {
		status, err := d.Status(ctx)
		return d.showKeepers(status.Keepers, err)
	})
	cmd.AddCommand(chooseKeepersCommand(), addKeeperCommand(), aloneCommand(), appealCommand(), verifyKeepersCommand())
	root.AddCommand(cmd)
}

func (d *desk) showKeepers(k client.Keepers, err error) error {
	if err != nil {
		return err
	} else if d.asJSON {
		return d.printJSON(k)
	}
	sheet := d.sheet()
	sheet.head("STATION|NAME|ROLE|STATE|ROUND TRIP|CHOSEN")
	for _, s := range k.Stations {
		sheet.row(s.Station, s.Name, s.Role, s.State, wordIf(s.State == "level" || s.State == "behind", fmt.Sprint(s.RoundTripMs, " ms")), wordIf(slices.Contains(k.Chosen, s.Station), "yes"))
	}
	err = sheet.Flush()
	fmt.Fprintln(d.out, printable(describeKeepers(k)))
	return err
}

func describeKeepers(k client.Keepers) string {
	var names []string
	spares, level := 0, 0
	for _, s := range k.Stations {
		if s.Role == "keeper" {
			names = append(names, s.Name+wordIf(s.State != "level", " ("+s.State+")"))
		} else if spares++; s.State == "level" {
			level++
		}
	}
	if names == nil {
		return "none, since the nation has no station"
	}
	quorum := "too few are level"
	if k.QuorumMs != nil {
		quorum = fmt.Sprintf("a majority is %d ms away; %d more may fail at once", *k.QuorumMs, k.CanLose) + wordIf(!k.Logged, "; too few have the log for a recovery")
	}
	alone := wordIf(k.GoesAlone != "", "; the "+k.GoesAlone+" may go on alone") + wordIf(k.AloneWaits != "", " once "+k.AloneWaits)
	return fmt.Sprintf("%s%s; %s; %d of %d spares are level%s", strings.Join(names, ", "), wordIf(k.Changing, " (changing)"), quorum, level, spares, alone)
}

func (d *desk) ownStations(ctx context.Context, names []string) (stations []int, err error) {
	stations = make([]int, len(names))
	for i, name := range names {
		if stations[i], err = d.ownStation(ctx, name); err != nil {
			return nil, err
		}
	}
	return stations, nil
}

func chooseKeepersCommand() *cobra.Command {
	var automatic bool
	cmd := &cobra.Command{
		Use: "choose STATION...", Short: "Choose the keepers, by name or number", Args: cobra.ArbitraryArgs,
		Long: `Choose the keepers: three or five, near the replicas, of which no majority can
fail together. The leader changes to them once they are level.`,
		Example: "  boreal keepers choose Annex Vault Vardo\n  boreal keepers choose --automatic",
	}
	cmd.Flags().BoolVar(&automatic, "automatic", false, "let the leader choose: those with no antenna, and then the nearest")
	return atDesk(cmd, func(ctx context.Context, d *desk, args []string) error {
		if automatic == (len(args) > 0) {
			return errors.New("name the stations, or else give --automatic")
		}
		stations, err := d.ownStations(ctx, args)
		if err != nil {
			return err
		}
		return d.showKeepers(d.ChooseKeepers(ctx, stations...))
	})
}

func addKeeperCommand() *cobra.Command {
	var k client.NewKeeper
	cmd := &cobra.Command{
		Use: "add NAME", Short: "Add a station with no antenna, to be a keeper", Args: cobra.ExactArgs(1),
		Long: `Add a station with no antenna to the roster. Then run "boreal roster save", and
start it with "boreal station". Unless you have chosen others, it becomes a keeper
once it has caught up. Change or remove it with "boreal roster".`,
		Example: `  boreal keepers add Annex --address annex.example:7100 --key PUBLIC_KEY`,
	}
	addListingFlags(cmd, &k.Key, &k.Address)
	needFlags(cmd, "key", "address")
	return atDesk(cmd, func(ctx context.Context, d *desk, args []string) error {
		k.Name = args[0]
		d.findReplica(ctx)
		return d.showRoster(d.AddKeeper(ctx, k))
	})
}

func aloneCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "alone keepers|centre", Short: "Choose which may go on without the other",
		ValidArgs: []string{client.AloneKeepers, client.AloneCentre}, Args: cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		Long: `The centre (the replicas) and its keepers can't both go on without the other, so
choose beforehand. By default the keepers may: the nation can be recovered from
them with no partner. The centre may instead remove keepers that are dead. The
other needs the partners' vote. A change back from the centre takes effect with
the nation's next charter key.`,
	}
	return atDesk(cmd, func(ctx context.Context, d *desk, args []string) error {
		return d.showKeepers(d.ChooseWhoGoesAlone(ctx, args[0]))
	})
}

func appealCommand() *cobra.Command {
	var key []byte
	cmd := &cobra.Command{
		Use: "appeal STATION...", Short: "Ask the partners for other keepers, when most are lost", Args: cobra.MinimumNArgs(1),
		Long: `Ask the partners to let these replicas go on with the stations that you name as
their keepers. First make a new charter key with "boreal keys new", and put it in
each replica's --mandate-keys folder. Open orders keep their windows.`,
		Example: "  boreal keepers appeal Annex Vardo --key PUBLIC_KEY",
	}
	cmd.Flags().BytesBase64Var(&key, "key", nil, "the new charter key's public half, in `base64`")
	needFlags(cmd, "key")
	return atDesk(cmd, func(ctx context.Context, d *desk, args []string) error {
		stations, err := d.ownStations(ctx, args)
		if err != nil {
			return err
		}
		d.findReplica(ctx)
		m, err := d.AppealForKeepers(ctx, client.Appeal{Stations: stations, Key: key})
		switch {
		case err != nil:
			return err
		case d.asJSON:
			return d.printJSON(m)
		case m.Carried:
			fmt.Fprintln(d.out, "The motion has carried, and those stations are the keepers.")
		default:
			fmt.Fprintf(d.out, "This nation's vote can't leave it. Read this out to the partners, who each run:\n\n  boreal motion grant %d --key %s --reason %q\n",
				m.Nation, base64.StdEncoding.EncodeToString(m.Key), m.Reason)
		}
		return nil
	})
}
