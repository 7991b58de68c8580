package main

import (
	"context"
	"encoding/json"
	"fmt"
	"runtime"
	"slices"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/node"
	"accord.example/boreal/internal/rules/keeperset"
	"accord.example/boreal/internal/world/release"
)

func init() { root.AddCommand(upgradeCommand(), versionCommand()) }

func upgradeCommand() *cobra.Command {
	cmd := atDesk(&cobra.Command{Use: "upgrade", Short: "Show which release the nation, its replicas and its partners run", Args: cobra.NoArgs},
		func(ctx context.Context, d *desk, _ []string) error { return d.showVersions(d.Versions(ctx)) })
	cmd.AddCommand(atDesk(&cobra.Command{
		Use: "apply", Short: "Restart the nation's replicas as the program that is installed", Args: cobra.NoArgs,
		Long: `Install the new program in the old one's place on every replica's machine, and
leave the replicas running. Then run this. They stop at one entry of their log,
restart themselves, and go on under the release that most of them then run.
Orders wait meanwhile. There is no way back from a new version of the ledger.`,
	}, func(ctx context.Context, d *desk, _ []string) error {
		if err := d.checkStationsForUpgrade(ctx); err != nil {
			return err
		}
		return d.showVersions(d.Upgrade(ctx))
	}))
	return cmd
}

// checkStationsForUpgrade makes the check that replicas make themselves from ledger 43 on.
func (d *desk) checkStationsForUpgrade(ctx context.Context) error {
	const firstThatChecks = 43
	if v, err := d.Versions(ctx); err != nil || v.Ledger >= firstThatChecks {
		return err
	}
	all, err := d.Stations(ctx)
	if err != nil {
		return err
	}
	own, err := d.roster(ctx, "")
	if err != nil {
		return err
	}
	keepers := slices.DeleteFunc(own.Stations[:min(len(own.Stations), keeperset.MostKeepers)], func(s client.Listed) bool { return s.Address == "" })
	var silent []int
	for _, keeper := range keepers {
		if slices.ContainsFunc(all, func(s client.Station) bool { return s.Station == keeper.Number && !s.Reachable }) {
			silent = append(silent, keeper.Number)
		}
	}
	if len(silent) > 0 && 2*len(silent) >= len(keepers) {
		return fmt.Errorf("%w: bring back stations %v first", node.ErrStationsMissing, silent)
	}
	return nil
}

func (d *desk) showVersions(v client.Versions, err error) error {
	if err != nil {
		return err
	} else if d.asJSON {
		return d.printJSON(v)
	}
	fmt.Fprintf(d.out, "The nation goes by ledger %d.\n", v.Ledger)
	for replica, p := range v.Replicas {
		if p.Answers {
			fmt.Fprintf(d.out, "replica %d runs ledger %d, from commit %s\n", replica, p.Ledger, printable(p.Commit))
		} else {
			fmt.Fprintf(d.out, "replica %d does not answer\n", replica)
		}
	}
	for nation, wire := range v.Wires {
		fmt.Fprintf(d.out, "nation %d reads wire %d\n", nation, wire)
	}
	return nil
}

func versionCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use: "version", Short: "Show this program's build and formats", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			platform := runtime.GOOS + "/" + runtime.GOARCH
			if asJSON {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(map[string]any{
					"commit": release.Commit(), "go": runtime.Version(), "platform": platform,
					"ledger": release.Ledger, "oldest_ledger": release.OldestLedger, "wire": release.Wire, "oldest_wire": release.OldestWire,
					"replica_disk": release.ReplicaDisk, "backup": release.Backup, "satellite_disk": release.SatelliteDisk,
					"station_disk": release.StationDisk, "mirror": release.Mirror, "charter": release.Charter, "lab_folder": release.LabFolder,
				})
			}
			cmd.Printf("boreal, from commit %s, built with %s for %s\n", release.Commit(), runtime.Version(), platform)
			cmd.Printf("ledger %d, which opens all from %d on\n", release.Ledger, release.OldestLedger)
			cmd.Printf("wire %d, which works with no program older than wire %d\n", release.Wire, release.OldestWire)
			cmd.Printf("replica disk %d, backup %d, %s, %s, mirror %d, charter %d, lab folder %d\n",
				release.ReplicaDisk, release.Backup, release.SatelliteDisk, release.StationDisk, release.Mirror, release.Charter, release.LabFolder)
			return nil
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}
