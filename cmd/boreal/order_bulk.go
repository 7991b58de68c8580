package main

import (
	"context"
	"errors"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

// filterFlags pick some of the nation's orders.
type filterFlags struct {
	filter    client.OrderFilter
	satellite optionalNumber
	span      spanFlags
	box       string
	states    func() []client.State
}

var filterNames = []string{"satellite", "campaign", "label", "note", "desk", "box", "state", "from", "until"}

func (f *filterFlags) addTo(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.Var(&f.satellite, "satellite", "only on this satellite")
	flags.StringVar(&f.filter.Campaign, "campaign", "", "only those of the campaign with this `id`")
	flags.StringVar(&f.filter.Label, "label", "", "only with this label")
	flags.Func("note", "only with this `text` in the note, in any case", func(text string) error {
		if f.filter.Note = text; text == "" {
			return errors.New("it is empty; give a value, or leave the flag out")
		}
		return nil
	})
	flags.StringVar(&f.filter.Desk, "desk", "", "only those sent with the token of this `name`")
	flags.StringVar(&f.box, "box", "", "only with a target between these degrees of `west,south,east,north`")
	f.states = stateFlag(cmd)
	f.span.addTo(cmd)
}

func (f *filterFlags) build(ctx context.Context, d *desk) (filter client.OrderFilter, err error) {
	filter = f.filter
	filter.Satellite, filter.States = f.satellite.value, f.states()
	if f.box != "" {
		box, err := client.ParseBox(f.box)
		if err != nil {
			return filter, err
		}
		filter.Box = &box
	}
	filter.From, filter.To, err = d.span(ctx, f.span)
	return filter, err
}

func orderExportCommand() *cobra.Command {
	var f filterFlags
	cmd := &cobra.Command{Use: "export", Short: "Write orders as CSV or GeoJSON, oldest first", Example: "  boreal order export --label ports --out ports.csv"}
	f.addTo(cmd)
	format := cmd.Flags().String("format", "csv", "csv or geojson")
	offerWords(cmd, "format", "csv", "geojson")
	out := cmd.Flags().String("out", "-", "the `file`, which is replaced only by a whole export; - is standard output")
	return atDesk(cmd, func(ctx context.Context, d *desk, _ []string) error {
		filter, err := f.build(ctx, d)
		if err != nil {
			return err
		}
		if d.asJSON && !cmd.Flags().Changed("format") {
			*format = string(client.GeoJSON)
		}
		return d.download(*out, func(to io.Writer) error {
			err := d.Export(ctx, filter, client.Format(*format), to)
			if errors.Is(err, client.ErrIncomplete) {
				noteIncomplete(strings.TrimPrefix(err.Error(), client.ErrIncomplete.Error()+": "))
				return nil
			}
			return err
		})
	})
}
