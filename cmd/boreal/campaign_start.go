package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

type campaignFlags struct {
	request             client.CampaignRequest
	file, target, box   string
	satellite           optionalNumber
	notBefore, notAfter string
	every, duration     time.Duration
}

const maxAreaBytes = 16 << 20 // with its features' properties, which are not sent

const campaignAreaUse = "(--area FILE | --box W,S,E,N | --target LON,LAT)"

func (f *campaignFlags) addTo(cmd *cobra.Command) {
	cmd.Long = cmd.Short + ".\n\n" + timeHelp
	flags := cmd.Flags()
	flags.StringVar(&f.file, "area", "", "a GeoJSON `file` with polygons or points (- is standard input)")
	flags.StringVar(&f.box, "box", "", "the area between these degrees of `west,south,east,north`")
	flags.StringVar(&f.target, "target", "", "one place, as `lon,lat`")
	flags.StringVar(&f.notBefore, "not-before", "", "the `time` to begin (default now)")
	flags.StringVar(&f.notAfter, "not-after", "", "the `time` to end (default, without --every, 72 hours after it begins)")
	flags.DurationVar(&f.every, "every", 0, "image it once in each such period (default once only)")
	flags.Float64Var(&f.request.SceneKm, "scene-km", client.DefaultSceneKm, "the side of a scene")
	flags.Var(&f.satellite, "satellite", "use only this imager")
	flags.DurationVar(&f.duration, "duration", client.DefaultDurationS*time.Second, "how long each scene takes, in whole seconds")
	flags.Int64Var(&f.request.EnergyJ, "energy", 0, "`joules` for each scene (default 200 a second)")
	flags.Int64Var(&f.request.StorageMB, "storage", 0, "`megabytes` for each scene (default 100 a second)")
	flags.StringVar(&f.request.Note, "note", "", "free text, which stays within the nation")
	flags.StringVar(&f.request.Label, "label", "", "a name by which to find, export or cancel orders together")
	flags.StringVar((*string)(&f.request.Priority), "priority", "", "routine (the default), or urgent to let its orders go ahead in their lanes")
	offerWords(cmd, "priority", "routine", "urgent")
	addImageFlags(cmd, &f.request.Image)
	addBorrowingFlag(cmd, &f.request.MaxBorrowedS, "for all its scenes")
	cmd.MarkFlagsOneRequired("area", "box", "target")
	cmd.MarkFlagsMutuallyExclusive("area", "box", "target")
}

func (f *campaignFlags) build(ctx context.Context, d *desk) (r client.CampaignRequest, err error) {
	r = f.request
	r.Satellite, r.EveryS, r.DurationS = f.satellite.value, int64(f.every/time.Second), int64(f.duration/time.Second)
	if r.Geometry, err = f.geometry(d); err == nil {
		r.NotBefore, r.NotAfter, err = d.span(ctx, spanFlags{f.notBefore, f.notAfter})
	}
	return r, err
}

func (f *campaignFlags) geometry(d *desk) (geometry client.Geometry, _ error) {
	switch {
	case f.target != "":
		at, err := parseLonLat(f.target)
		return client.Place(at), err
	case f.box != "":
		box, err := client.ParseBox(f.box)
		return box.Polygon(), err
	}
	text, err := d.readText(f.file, maxAreaBytes)
	if err != nil {
		return geometry, err
	}
	err = json.Unmarshal(text, &geometry)
	if wrong, ok := errors.AsType[*json.SyntaxError](err); ok {
		return geometry, fmt.Errorf("%s: line %d is not valid JSON: %w", f.file, 1+bytes.Count(text[:wrong.Offset], []byte("\n")), err)
	} else if err != nil {
		return geometry, fmt.Errorf("%s: %w", f.file, err)
	}
	return geometry, nil
}

func campaignPreviewCommand() *cobra.Command {
	var f campaignFlags
	cmd := &cobra.Command{Use: "preview " + campaignAreaUse, Short: "Show what a campaign would order, and what that would cost"}
	f.addTo(cmd)
	return atDesk(cmd, func(ctx context.Context, d *desk, _ []string) error {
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
		s := d.sheet()
		s.row("area", showArea(p.AreaKm2, p.Scenes, p.SceneKm))
		s.row("time", showRounds(p.NotBefore, p.NotAfter, p.Rounds, request.EveryS))
		s.row("cost", showCost(p.Cost))
		s.row("share", fmt.Sprintf("%g%% of what the nation's own quota can image there", p.SharePercent))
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
  boreal campaign start --area coast.geojson --sensor radar
  boreal campaign start --target 18.9,69.6 --every 6h --not-after 168h`,
	}
	f.addTo(cmd)
	cmd.Flags().StringVar(&f.request.ID, "id", "", "the campaign's name; the same again is a retry (default random)")
	wait := cmd.Flags().Bool("wait", false, campaignWaitHelp)
	return atDesk(cmd, func(ctx context.Context, d *desk, _ []string) error {
		request, err := f.build(ctx, d)
		if err != nil {
			return err
		}
		request.ID = cmp.Or(request.ID, freshID())
		if earlier, err := d.Campaign(ctx, request.ID); err == nil && d.status != nil {
			// As for an order, the same command again is a retry, though a time such as 2h has moved.
			times := client.Request{NotBefore: request.NotBefore, NotAfter: request.NotAfter}
			asked := client.Order{ID: earlier.ID, NotBefore: earlier.NotBefore, NotAfter: earlier.NotAfter, History: []client.Event{{At: earlier.Created}}}
			submitFlags{notBefore: f.notBefore, notAfter: f.notAfter}.keepTimes(&times, asked, d.status.Speed, d.timeout)
			if request.NotBefore = times.NotBefore; f.notAfter != "" {
				request.NotAfter = times.NotAfter
			}
		}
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
