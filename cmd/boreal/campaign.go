package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

func init() {
	root.AddCommand(commandGroup("campaign", "Order a whole area, or a place or an area again and again",
		campaignPreviewCommand(), campaignStartCommand(), campaignGetCommand(), campaignListCommand(), campaignScenesCommand(),
		campaignCancelCommand()))
}

func campaignGetCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "get ID", Short: "Show how much of a campaign is covered, planned and missing", Args: cobra.ExactArgs(1)}
	wait := cmd.Flags().Bool("wait", false, campaignWaitHelp)
	return atDesk(cmd, func(ctx context.Context, d *desk, args []string) error {
		campaign, err := d.Campaign(ctx, args[0])
		if err = d.showCampaign(campaign, err); err != nil || !*wait {
			return err
		}
		return d.followCampaign(ctx, campaign)
	})
}

func campaignCancelCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "cancel ID", Short: "Cancel a campaign and its open orders; those that are sealed may still run", Args: cobra.ExactArgs(1)}
	return atDesk(cmd, func(ctx context.Context, d *desk, args []string) error {
		d.findReplica(ctx)
		return d.showCampaign(d.CancelCampaign(ctx, args[0]))
	})
}

func campaignListCommand() *cobra.Command {
	var limit rowLimit
	cmd := &cobra.Command{Use: "list", Short: "List campaigns, newest first"}
	state := cmd.Flags().String("state", "", "only in this state")
	offerWords(cmd, "state", "active", "cancelling", "complete", "incomplete", "cancelled")
	limit.addTo(cmd)
	return atDesk(cmd, func(ctx context.Context, d *desk, _ []string) error {
		return showList(d, "ID|SCENES|ROUNDS|UNTIL|COVERED|PLANNED|PENDING|MISSING|STATE", func(c client.Campaign) []any {
			return []any{c.ID, c.Scenes, c.Rounds, showTime(c.NotAfter),
				c.Coverage.Covered, c.Coverage.Planned, c.Coverage.Pending, c.Coverage.Missing, c.State}
		}, limit, notingIncomplete(limit.paging(), func(paging client.Paging) (client.Page[client.Campaign], error) {
			return d.Campaigns(ctx, client.CampaignFilter{State: client.CampaignState(*state), Paging: paging})
		}))
	})
}

func campaignScenesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "scenes ID", Short: "List the scenes of one round; with --json, as GeoJSON for a map", Args: cobra.ExactArgs(1)}
	round := cmd.Flags().Int("round", 0, "counted from 0 (default the present one)")
	return atDesk(cmd, func(ctx context.Context, d *desk, args []string) error {
		if !cmd.Flags().Changed("round") {
			round = nil
		}
		scenes, err := d.Scenes(ctx, args[0], round)
		if err != nil {
			return err
		} else if d.asJSON {
			return d.printJSON(scenes)
		}
		return showRows(d, "SCENE|CENTRE|STATUS|START|ORDER|WHY", func(scene client.Scene) []any {
			p := scene.Properties
			return []any{p.Scene, fmt.Sprintf("%g,%g", p.Center[0], p.Center[1]), p.Status, wordIf(!p.Start.IsZero(), showTime(p.Start)), p.Order,
				p.Reason + wordIf(!p.Due.IsZero(), "; again at "+showTime(p.Due))}
		}, scenes.Features...)
	})
}

// showCampaign takes the results of a call.
func (d *desk) showCampaign(c client.Campaign, err error) error {
	if err != nil {
		return err
	} else if d.asJSON {
		return d.printJSON(c)
	}
	s := d.sheet()
	s.row("campaign", fmt.Sprintf("%s, sent by %s", c.ID, c.By))
	s.row("state", string(c.State)+wordIf(c.Reason != "", " ("+c.Reason+")"))
	s.row("area", showArea(c.AreaKm2, c.Scenes, c.SceneKm))
	s.row("time", showRounds(c.NotBefore, c.NotAfter, c.Rounds, c.EveryS))
	s.row("scenes", showCoverage(c.Coverage))
	s.row("granted", showCost(c.Cost))
	if c.MaxBorrowedS != nil {
		s.row("loans", showBorrowingCap(*c.MaxBorrowedS))
	}
	if c.Note != "" {
		s.row("note", c.Note)
	}
	return s.Flush()
}

const campaignWaitHelp = "follow the campaign until it ends, and exit with 0 only if every scene is covered"

func (d *desk) followCampaign(ctx context.Context, c client.Campaign) error {
	d.patience.Stop()
	for !c.State.Ended() {
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return fmt.Errorf("stopped following campaign %s, which goes on", c.ID)
		}
		next, err := d.Campaign(ctx, c.ID)
		switch {
		case err != nil || next.Coverage == c.Coverage && next.State == c.State:
		case d.asJSON:
			err = d.printJSON(next)
		default:
			_, err = fmt.Fprintf(d.out, "%s  %s: %s\n", c.ID, next.State, showCoverage(next.Coverage))
		}
		if c = next; err != nil {
			return err
		}
	}
	if c.State != client.CampaignComplete {
		return fmt.Errorf("campaign %s is %s; see what is missing with: boreal campaign scenes %[1]s", c.ID, c.State)
	}
	return nil
}

func showArea(km2 float64, scenes int, sceneKm float64) string {
	if km2 == 0 && scenes == 1 {
		return fmt.Sprintf("one scene of %g km", sceneKm)
	} else if km2 == 0 {
		return fmt.Sprintf("%d scenes of %g km", scenes, sceneKm)
	}
	return fmt.Sprintf("%.0f km², in %d scenes of %g km", km2, scenes, sceneKm)
}

func showRounds(from, to time.Time, rounds int, everyS int64) string {
	return showTime(from) + " to " + showTime(to) + wordIf(everyS > 0, fmt.Sprintf(", in %d rounds of %v", rounds, time.Duration(everyS)*time.Second))
}

func showCoverage(c client.Coverage) string {
	return fmt.Sprintf("%d covered, %d planned, %d pending, %d missing", c.Covered, c.Planned, c.Pending, c.Missing)
}

func showCost(c client.Cost) string {
	return fmt.Sprintf("%d orders, %d s, %d J, %d MB", c.Orders, c.DurationS, c.EnergyJ, c.StorageMB)
}
