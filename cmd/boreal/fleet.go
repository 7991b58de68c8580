package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

func init() {
	root.AddCommand(quotaCommand(), passesCommand(), opportunitiesCommand(), satellitesCommand(), stationsCommand())
}

func quotaCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "quota --satellite N", Short: "Show who holds a satellite's time, energy and storage, and what is free"}
	cmd.Long = cmd.Short + ".\n\n" + timeHelp
	satellite := cmd.Flags().Int("satellite", 0, "the satellite")
	from := cmd.Flags().String("from", "", "start with the hour of this `time` (default now)")
	hours := cmd.Flags().Int("hours", 2, "how many hours")
	needFlags(cmd, "satellite")
	return atDesk(cmd, func(ctx context.Context, d *desk, _ []string) error {
		first, err := d.when(ctx, *from)
		if err != nil {
			return err
		}
		quota, err := d.Quota(ctx, *satellite, first, *hours)
		if err != nil {
			return err
		}
		if d.asJSON {
			return d.printJSON(quota)
		}
		names, err := d.nationNames(ctx)
		if err != nil {
			return err
		}
		s := d.sheet()
		s.head("HOUR|NATION|SECONDS FREE/HELD|JOULES FREE/HELD|MB FREE/HELD")
		for _, hour := range quota.Hours {
			for _, h := range hour.Nations {
				s.row(showTime(hour.Hour), names[h.Nation]+wordIf(h.Frozen, " (frozen)")+wordIf(h.Uncleared, " (uncleared)"),
					fmt.Sprintf("%d/%d", h.Free.Seconds, h.Held.Seconds),
					fmt.Sprintf("%d/%d", h.Free.EnergyJ, h.Held.EnergyJ),
					fmt.Sprintf("%d/%d", h.Free.StorageMB, h.Held.StorageMB))
			}
		}
		return s.Flush()
	})
}

func passesCommand() *cobra.Command {
	var (
		satellite, station optionalNumber
		span               spanFlags
		limit              rowLimit
	)
	cmd := &cobra.Command{Use: "passes", Short: "List the coming contacts, with their cutoffs and whose segments are in"}
	cmd.Flags().Var(&satellite, "satellite", "only of this satellite")
	cmd.Flags().Var(&station, "station", "only over this station")
	span.addTo(cmd)
	limit.addTo(cmd)
	return atDesk(cmd, func(ctx context.Context, d *desk, _ []string) error {
		from, to, err := d.span(ctx, span)
		if err != nil {
			return err
		}
		names, err := d.nationNames(ctx)
		if err != nil {
			return err
		}
		return showList(d, "START|LENGTH|SATELLITE|STATION|OWNER|CUTOFF|SEGMENTS IN", func(p client.Pass) []any {
			return []any{showTime(p.Start), p.End.Sub(p.Start), p.Satellite, p.Station, names[p.Nation] + wordIf(!p.Reachable, " (unreachable)"),
				showOffset(p.Cutoff, d.status.MissionTime), showNations(p.Segments, names)}
		}, limit, notingIncomplete(limit.paging(), func(paging client.Paging) (client.Page[client.Pass], error) {
			return d.Passes(ctx, client.PassFilter{Satellite: satellite.value, Station: station.value, From: from, To: to, Paging: paging})
		}))
	})
}

func opportunitiesCommand() *cobra.Command {
	var (
		search client.Search
		span   spanFlags
		limit  rowLimit
	)
	cmd := &cobra.Command{Use: "opportunities --target LON,LAT", Short: "List when a point can be imaged, and on whose quota"}
	target := cmd.Flags().String("target", "", "the point, as `lon,lat`")
	duration := cmd.Flags().Duration("duration", client.DefaultDurationS*time.Second, "how long the order would run")
	cmd.Flags().Int64Var(&search.EnergyJ, "energy", 0, "the `joules` that it would need (default 200 a second)")
	cmd.Flags().Int64Var(&search.StorageMB, "storage", 0, "the `megabytes` that it would need (default 100 a second)")
	cmd.Flags().StringVar((*string)(&search.Priority), "priority", "", "routine (the default) or urgent, as for an order")
	offerWords(cmd, "priority", "routine", "urgent")
	addImageFlags(cmd, &search.Image)
	span.addTo(cmd)
	limit.addTo(cmd)
	needFlags(cmd, "target")
	verdicts := map[string]string{"own": "on our quota", "borrow": "needs borrowing", "none": "can't be had"}
	return atDesk(cmd, func(ctx context.Context, d *desk, _ []string) (err error) {
		if search.Target, err = parseLonLat(*target); err != nil {
			return err
		}
		if search.From, search.To, err = d.span(ctx, span); err != nil {
			return err
		}
		search.DurationS = int64(*duration / time.Second)
		search.ZeroEnergy, search.ZeroStorage = cmd.Flags().Changed("energy"), cmd.Flags().Changed("storage")
		return showList(d, "START|LENGTH|SATELLITE|SENSOR|SUN|BEST ANGLE|AVAILABILITY|LACKING", func(o client.Opportunity) []any {
			return []any{showTime(o.Start), o.End.Sub(o.Start), o.Satellite, o.Sensor, showDegrees(o.View.SunElevationDeg), showDegrees(o.View.OffNadirDeg),
				cmp.Or(wordIf(o.Silent, "its satellite is silent"), verdicts[o.Availability]), o.Reason}
		}, limit, client.All(limit.paging(), func(paging client.Paging) (client.Page[client.Opportunity], error) {
			search.Paging = paging
			page, err := d.Opportunities(ctx, search)
			if err == nil && len(page.Items) == 0 && paging.Cursor == "" && !d.asJSON {
				cmd.PrintErrln("No imager can take such an image in that time. An optical one needs the sun, and radar doesn't.")
			}
			return page, err
		}))
	})
}

func satellitesCommand() *cobra.Command {
	return atDesk(&cobra.Command{Use: "satellites", Short: "List the fleet"}, func(ctx context.Context, d *desk, _ []string) error {
		fleet, err := d.Satellites(ctx)
		if err != nil {
			return err
		}
		return showRows(d, "SATELLITE|NAME|KIND|OVER|KM|JOULES AN HOUR|MB AN HOUR|LAST HEARD", func(s client.Satellite) []any {
			return []any{s.Satellite, s.Name, s.Kind + wordIf(s.Sensor != "", " ("+string(s.Sensor)+")"), showLonLat(s.Position), int(s.AltitudeKm), s.EnergyJ, s.StorageMB, showHeard(s)}
		}, fleet...)
	})
}

func stationsCommand() *cobra.Command {
	return atDesk(&cobra.Command{Use: "stations", Short: "List the ground stations"}, func(ctx context.Context, d *desk, _ []string) error {
		stations, err := d.StationsPage(ctx)
		if err != nil {
			return err
		}
		noteIncomplete(stations.Incomplete)
		names, err := d.nationNames(ctx)
		if err != nil {
			return err
		}
		return showRows(d, "STATION|NAME|OWNER|AT|ANTENNAS|REACHABLE", func(s client.Station) []any {
			return []any{s.Station, s.Name, names[s.Nation], showLonLat(s.Position), s.Antennas, wordIf(s.Reachable, "yes")}
		}, stations.Items...)
	})
}

func showHeard(s client.Satellite) string {
	return cmp.Or(wordIf(s.LastHeard.IsZero(), "never"), showTime(s.LastHeard)) + wordIf(s.Silent, fmt.Sprintf(" (SILENT for %d passes)", s.MissedPasses))
}

func showLonLat(p client.Point) string { return fmt.Sprintf("%.1f,%.1f", p[0], p[1]) }
