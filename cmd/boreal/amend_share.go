package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

func giveShareCommand() *cobra.Command {
	var gift client.ShareGift
	cmd := &cobra.Command{Use: "give-share NATION", Short: "Propose, and sign, to give part or all of this nation's share for good",
		Example: "  boreal amend give-share Havnor --percent 25",
		Long: `Propose, and sign, to give part or all of this nation's share for good.

It carries only if the nation has granted and lent nothing from its first hour on, when the last
signature comes. The default leaves the partners a day to sign, before any order can reach so far.

` + timeHelp}
	flags := cmd.Flags()
	flags.Int64Var(&gift.Percent, "percent", 0, "how much of what the nation has by the charter, 1 to 100")
	satellites := flags.String("satellites", "", "names, numbers and runs such as 0-11 (default all)")
	from := flags.String("from", "", "a `time` in the first hour (default a day beyond the horizon)")
	requireFlags(cmd, "percent")
	return amendmentCommand(cmd, func(ctx context.Context, d *desk, name string, change *client.Change) (err error) {
		change.GiveShare = &gift
		gift.To, err = d.lookUpNation(ctx, name)
		if err == nil && *satellites != "" {
			gift.Satellites, err = d.lookUpSatellites(ctx, *satellites)
		}
		if err == nil {
			gift.From, err = d.timeFlag(ctx, *from)
			gift.From = gift.From.Truncate(time.Hour)
		}
		return err
	})
}
