package main

import (
	"context"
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
	cmd.AddCommand(chooseKeepersCommand(), addKeeperCommand(), verifyKeepersCommand())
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
	return fmt.Sprintf("%s%s; %s; %d of %d spares are level", strings.Join(names, ", "), wordIf(k.Changing, " (changing)"), quorum, level, spares)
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
	return atDesk(cmd, func(ctx context.Context, d *desk, args []string) (err error) {
		if automatic == (len(args) > 0) {
			return errors.New("name the stations, or else give --automatic")
		}
		stations := make([]int, len(args))
		for i, name := range args {
			if stations[i], err = d.ownStation(ctx, name); err != nil {
				return err
			}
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
