package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

type campaignFlags struct {
	request             client.CampaignRequest
	file, target        string
	box                 []float64
	satellite           nameOrNumber
	notBefore, notAfter string
	every, duration     time.Duration
}

const campaignAreaUse = "(--area FILE | --box W,S,E,N | --target LON,LAT)"

func (f *campaignFlags) addTo(cmd *cobra.Command) {
	cmd.Long = cmd.Short + ".\n\n" + timeHelp
	flags := cmd.Flags()
	flags.StringVar(&f.file, "area", "", "a GeoJSON `file` with polygons (- is standard input)")
	flags.Float64SliceVar(&f.box, "box", nil, "the area between these degrees of `west,south,east,north`")
	flags.StringVar(&f.target, "target", "", "one place, as `lon,lat`")
	flags.StringVar(&f.notBefore, "not-before", "", "the `time` to begin (default now)")
	flags.StringVar(&f.notAfter, "not-after", "", "the `time` to end (default, without --every, 72 hours after it begins)")
	flags.DurationVar(&f.every, "every", 0, "image it once in each such period (default once only)")
	flags.Float64Var(&f.request.SceneKm, "scene-km", 0, "the side of a scene (default the most that every suitable imager covers)")
	flags.Var(&f.satellite, "satellite", "use only this imager")
	flags.DurationVar(&f.duration, "duration", 4*time.Second, "how long each scene takes, in whole seconds")
	flags.Int64Var(&f.request.EnergyJ, "energy", 0, "`joules` for each scene (default the least that its satellite needs)")
	flags.Int64Var(&f.request.StorageMB, "storage", 0, "`megabytes` for each scene (default likewise)")
	flags.IntVar(&f.request.Priority, "priority", 0, priorityHelp)
	flags.StringVar(&f.request.Note, "note", "", "free text, which stays within the nation")
	addImageFlags(cmd, &f.request.Image)
	cmd.MarkFlagsOneRequired("area", "box", "target")
	cmd.MarkFlagsMutuallyExclusive("area", "box", "target")
}

func (f *campaignFlags) build(ctx context.Context, d *desk) (r client.CampaignRequest, err error) {
	if f.every%time.Second != 0 || f.duration%time.Second != 0 {
		return r, errors.New("--every and --duration must be whole seconds")
	}
	r = f.request
	r.Satellite, r.EveryS, r.DurationS = f.satellite.value, int64(f.every/time.Second), int64(f.duration/time.Second)
	if r.Geometry, err = f.geometry(); err == nil {
		r.NotBefore, r.NotAfter, err = d.span(ctx, spanFlags{f.notBefore, f.notAfter})
	}
	return r, err
}

func (f *campaignFlags) geometry() (client.Geometry, error) {
	switch {
	case f.target != "":
		at, err := parseLonLat(f.target)
		return client.Place(at), err
	case f.box != nil:
		return parseBox(f.box)
	}
	return readGeometry(f.file)
}

func readGeometry(path string) (geometry client.Geometry, err error) {
	var text []byte
	if path == "-" {
		text, err = io.ReadAll(os.Stdin)
	} else {
		text, err = os.ReadFile(path)
	}
	if err != nil {
		return geometry, err
	}
	if err := json.Unmarshal(text, &geometry); err != nil {
		return geometry, fmt.Errorf("%s: %w", path, err)
	}
	return geometry, nil
}

// parseBox gives the box a corner at every degree of longitude, so that its edges keep to their parallels.
// It crosses the antimeridian if its east is less than its west.
func parseBox(box []float64) (client.Geometry, error) {
	if len(box) != 4 || !(math.Abs(box[0]) <= 180 && math.Abs(box[2]) <= 180 && box[1] < box[3]) {
		return client.Geometry{}, errors.New("write a box as west,south,east,north in degrees, such as 18,69,20,70")
	}
	west, south, width, north := box[0], box[1], box[2]-box[0], box[3]
	if width < 0 {
		width += 360
	}
	steps := max(1, int(math.Ceil(width)))
	ring := make([]client.Point, 2*steps+3)
	for step := range steps + 1 {
		lon := math.Remainder(west+width*float64(step)/float64(steps), 360)
		ring[step], ring[2*steps+1-step] = client.Point{lon, south}, client.Point{lon, north}
	}
	ring[2*steps+2] = ring[0]
	return client.Polygon(ring), nil
}

func campaignPreviewCommand() *cobra.Command {
	var f campaignFlags
	cmd := &cobra.Command{Use: "preview " + campaignAreaUse, Short: "Show what a campaign would order, and what that would cost"}
	f.addTo(cmd)
	return clientCommand(cmd, func(ctx context.Context, d *desk, _ []string) error {
		request, err := f.build(ctx, d)
		if err != nil {
			return err
		}
		p, err := d.PreviewCampaign(ctx, request)
		if err != nil {
			return err
		} else if d.asJSON {
			return d.printJSON(p)
		}
		s := d.table()
		s.row("area", showArea(p.AreaKm2, p.Scenes, p.SceneKm))
		s.row("time", showRounds(p.NotBefore, p.NotAfter, p.Rounds, request.EveryS))
		s.row("cost", showCost(p.Cost))
		s.row("share", fmt.Sprintf("%g%% of the nation's time over the area", p.SharePercent))
		for _, warning := range p.Warnings {
			s.row("warning", warning)
		}
		return s.Flush()
	})
}

func campaignStartCommand() *cobra.Command {
	var f campaignFlags
	cmd := &cobra.Command{
		Use: "start " + campaignAreaUse, Short: "Save a campaign, whose scenes the node then orders",
		Example: `  boreal campaign start --id fjords --box 18,69,20,70 --wait
  boreal campaign start --area coast.geojson --priority -3
  boreal campaign start --target 18.9,69.6 --every 6h --not-after 168h`,
	}
	f.addTo(cmd)
	cmd.Flags().StringVar(&f.request.ID, "id", "", "the campaign's name; the same again, with the same times, is a retry (default random)")
	wait := cmd.Flags().Bool("wait", false, campaignWaitHelp)
	return clientCommand(cmd, func(ctx context.Context, d *desk, _ []string) error {
		request, err := f.build(ctx, d)
		if err != nil {
			return err
		}
		request.ID = cmp.Or(request.ID, freshID())
		campaign, err := d.StartCampaign(ctx, request)
		if err != nil && client.CodeOf(err) == "" {
			return fmt.Errorf("%w; it may have been saved, so look with: boreal campaign get %s", err, request.ID)
		}
		if err = d.showCampaign(campaign, err); err != nil || !*wait {
			return err
		}
		return d.followCampaign(ctx, campaign)
	})
}
