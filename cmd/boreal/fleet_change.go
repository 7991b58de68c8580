package main

import (
	"context"
	"encoding/base64"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

func init() {
	list := atDesk(&cobra.Command{Use: "changes", Short: "List the changes of the fleet, carried and open"}, func(ctx context.Context, d *desk, _ []string) error {
		changes, err := d.FleetChanges(ctx)
		if err != nil {
			return err
		}
		return d.showFleetChanges(ctx, changes...)
	})
	vote := atDesk(&cobra.Command{Use: "vote CHANGE", Short: "Vote for a change, in place of any other open one", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, d *desk, args []string) error {
			d.findReplica(ctx)
			change, err := d.VoteOnFleet(ctx, args[0])
			if err != nil {
				return err
			}
			return d.showFleetChanges(ctx, change)
		})
	root.AddCommand(commandGroup("fleet", "Propose to add or retire satellites, and vote on that", fleetAddCommand(), fleetRetireCommand(), list, vote))
}

func fleetAddCommand() *cobra.Command {
	var s client.NewSatellite
	var pilot, reason string
	cmd := &cobra.Command{
		Use: "add ORBIT", Short: "Propose, and vote, to add a satellite", Args: cobra.ExactArgs(1),
		Long: `Propose to add the satellite whose TLE or OMM is in the file ORBIT. It gets the next
number, and each nation its usual share. "boreal keys show" prints both its keys.`,
		Example: "  boreal fleet add new.tle --sensor radar --address sat.example:7200 --key KEY --seal-key KEY",
	}
	addListingFlags(cmd, &s.Key, &s.Address)
	flags := cmd.Flags()
	flags.BytesBase64Var(&s.SealKey, "seal-key", nil, "the public `key` to which targets are encrypted")
	flags.StringVar(&s.Name, "name", "", "its name (default the one in the file)")
	flags.StringVar(&s.Kind, "kind", "imaging", "imaging or relay")
	flags.StringVar(&s.Sensor, "sensor", "", "optical, radar or none (default optical, if the fleet's imagers have sensors)")
	flags.StringToInt64Var(&s.Model, "model", nil, "budgets and hardware that differ from the reference, as a `list` such as energy_j=40000,slew_s=5")
	flags.StringVar(&pilot, "pilot", "", "the `nation` that flies it (default this one)")
	flags.StringVar(&reason, "reason", "", "why, for the partners to read")
	needFlags(cmd, "address", "key", "seal-key")
	return atDesk(cmd, func(ctx context.Context, d *desk, args []string) error {
		text, err := readElements(args[0], cmd.InOrStdin())
		if s.Elements = string(text); err == nil && pilot != "" {
			s.Pilot = new(int)
			*s.Pilot, err = d.needNation(ctx, pilot)
		}
		if err != nil {
			return err
		}
		return d.proposeFleetChange(ctx, client.FleetProposal{Add: []client.NewSatellite{s}, Reason: reason})
	})
}

func fleetRetireCommand() *cobra.Command {
	var p client.FleetProposal
	cmd := &cobra.Command{
		Use: "retire SATELLITES", Short: "Propose, and vote, to retire some satellites", Args: cobra.ExactArgs(1),
		Long: `Propose to retire the satellites in a list such as 17 or 0-11,40, for good. No nation
that has heard grants a window there that ends later. Orders that have one are withdrawn.`,
	}
	at := cmd.Flags().String("at", "", "the `time`, or an offset such as +6h (default beyond the horizon)")
	cmd.Flags().StringVar(&p.Reason, "reason", "", "why, for the partners to read")
	return atDesk(cmd, func(ctx context.Context, d *desk, args []string) (err error) {
		if p.Retire, err = parseNumberList(args[0]); err != nil {
			return err
		}
		if p.RetireAt, err = d.when(ctx, *at); err != nil {
			return err
		}
		return d.proposeFleetChange(ctx, p)
	})
}

func (d *desk) proposeFleetChange(ctx context.Context, p client.FleetProposal) error {
	d.findReplica(ctx)
	change, err := d.ProposeFleetChange(ctx, p)
	if err != nil {
		return err
	}
	return d.showFleetChanges(ctx, change)
}

// showFleetChanges shows a new satellite's keys too, since those are what a voter must check. --json has the rest.
func (d *desk) showFleetChanges(ctx context.Context, changes ...client.FleetChange) error {
	names, err := d.nationNames(ctx)
	if err != nil {
		return err
	}
	return showRows(d, "CHANGE|VOTES|VOTERS|REASON|TO", func(c client.FleetChange) []any {
		var steps []string
		for _, s := range c.Add {
			steps = append(steps, fmt.Sprintf("add %s as satellite %d, at %s with key %s and seal key %s",
				s.Name, s.Satellite, s.Address, base64.StdEncoding.EncodeToString(s.Key), base64.StdEncoding.EncodeToString(s.SealKey)))
		}
		if len(c.Retire) > 0 {
			steps = append(steps, fmt.Sprintf("retire %s at %s", showNumbers(c.Retire, ""), showTime(c.RetireAt)))
		}
		votes := showVotes(client.Motion{Voters: c.Voters, Needed: c.Needed, SignersNeeded: c.SignersNeeded, Carried: c.Carried})
		return []any{c.ID, votes, showNations(c.Voters, names), c.Reason, strings.Join(steps, "; ")}
	}, changes...)
}
