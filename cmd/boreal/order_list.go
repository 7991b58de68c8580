package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

// searchFlags gives a command the ways to find orders.
func searchFlags(cmd *cobra.Command) func(context.Context, *desk) (client.OrderFilter, error) {
	var (
		filter    client.OrderFilter
		satellite nameOrNumber
		span      spanFlags
	)
	flags := cmd.Flags()
	flags.StringVar(&filter.Words, "words", "", "only those with all these `words` in the note or the id")
	flags.StringVar(&filter.By, "by", "", "only those sent with the token of this `name`")
	flags.StringVar(&filter.Campaign, "campaign", "", "only those of the campaign with this `id`")
	flags.Float64SliceVar(&filter.Box, "box", nil, "only those whose target is within `west,south,east,north`")
	areaPath := flags.String("area", "", "only those whose target is in the polygon of this GeoJSON `file`")
	flags.Var(&satellite, "satellite", "only on this satellite")
	states := stateFlag(cmd)
	span.addTo(cmd)
	return func(ctx context.Context, d *desk) (_ client.OrderFilter, err error) {
		if *areaPath != "" {
			polygon, err := readGeometry(*areaPath)
			if err != nil {
				return filter, err
			}
			filter.Area = &polygon
		}
		filter.Satellite, filter.States = satellite.value, states()
		filter.From, filter.To, err = d.span(ctx, span)
		return filter, err
	}
}

func orderListCommand() *cobra.Command {
	var limit rowLimit
	cmd := &cobra.Command{Use: "list", Short: "Find orders, newest first"}
	search := searchFlags(cmd)
	limit.addTo(cmd)
	return clientCommand(cmd, func(ctx context.Context, d *desk, _ []string) error {
		filter, err := search(ctx, d)
		if err != nil {
			return err
		}
		filter.Newest, filter.Paging = true, limit.paging()
		return showList(d, "ID|SERIAL|SATELLITE|START|SECONDS|JOULES|MB|LANE|STATE", func(o client.Order) []any {
			return []any{o.ID, o.Serial, &nameOrNumber{value: o.Satellite}, showStart(o), o.DurationS, o.EnergyJ, o.StorageMB,
				wordIf(o.LaneNumber > 0, fmt.Sprint(o.LaneNumber)), describeState(o)}
		}, limit, d.AllOrders(ctx, filter))
	})
}

func orderExportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "export csv|geojson", Short: "Write out all the orders that a search finds, oldest first",
		Example:   "  boreal order export geojson --words flood --state executed > flood.geojson",
		ValidArgs: []string{"csv", "geojson"}, Args: cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
	}
	search := searchFlags(cmd)
	return clientCommand(cmd, func(ctx context.Context, d *desk, args []string) error {
		filter, err := search(ctx, d)
		if err == nil {
			_, err = d.cachedStatus(ctx)
		}
		if err != nil {
			return err
		}
		d.timeout.Stop()
		return d.ExportOrders(ctx, filter, args[0], d.out)
	})
}
