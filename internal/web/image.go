package web

import (
	"fmt"
	"math"
	"reflect"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/imaging"
	"accord.example/boreal/internal/world/orbit"
)

// checkImage checks the words of an Image, and the ledger checks its numbers. A default is left out,
// so that a retry may spell it out or not.
func checkImage(in client.Image) (*ledger.Image, *problem) {
	if in.MinSunDeg != nil && *in.MinSunDeg == imaging.DefaultMinSunDeg {
		in.MinSunDeg = nil
	}
	if in.MaxOffNadirDeg != nil && *in.MaxOffNadirDeg == imaging.DefaultMaxOffNadirDeg {
		in.MaxOffNadirDeg = nil
	}
	if in == (client.Image{}) || in == (client.Image{Prefer: client.Earliest}) {
		return nil, nil
	}
	sensor, _ := charter.ParseSensor(string(in.Sensor))
	switch {
	case sensor.Word() != string(in.Sensor):
		return nil, invalid.about("sensor", "give optical or radar, not %.40q", in.Sensor)
	case in.Prefer != "" && in.Prefer != client.Earliest && in.Prefer != client.BestAngle && in.Prefer != client.Steepest:
		return nil, invalid.about("prefer", "give earliest, best_angle or steepest, not %.40q", in.Prefer)
	}
	steepest := in.Prefer == client.Steepest
	return &ledger.Image{
		Sensor: int32(sensor), MinSunDeg: in.MinSunDeg, MaxOffNadirDeg: in.MaxOffNadirDeg, BestAngle: steepest || in.Prefer == client.BestAngle, Steepest: steepest,
	}, nil
}

func viewImage(image *ledger.Image) (view client.Image) {
	if image != nil {
		view = client.Image{Sensor: client.Sensor(charter.Sensor(image.Sensor).Word()), MinSunDeg: image.MinSunDeg, MaxOffNadirDeg: image.MaxOffNadirDeg}
	}
	if image.GetSteepest() {
		view.Prefer = client.Steepest
	} else if image.GetBestAngle() {
		view.Prefer = client.BestAngle
	}
	return view
}

// showImage adds an order's limits to its view, and the angle that its satellite has reported.
func showImage(view *client.Order, o *ledger.Order) {
	view.Image = viewImage(o.Request.Image)
	view.NextLight = moment(o.Advice.GetNextLight())
	switch at, middle := view.Target, o.Start+view.DurationS/2; {
	case at != nil && len(o.PositionKm) == 3:
		view.View = new(viewAt(*at, middle, orbit.OffNadirFrom([3]float32(o.PositionKm), at[0], at[1])))
	case at != nil && o.OffNadirDeg != nil:
		view.View = new(viewAt(*at, middle, float64(*o.OffNadirDeg)))
	}
}

// forecastView adds a grant's slew, and its view by the newest orbit unless the satellite has reported that.
func (s *server) forecastView(view *client.Order) {
	if view.Window == nil {
		return
	}
	if view.SlewS = s.node.Edition().Satellites[*view.Satellite].SlewS; view.Target != nil && view.View == nil {
		at, middle := *view.Target, view.Window.Start.Unix()+view.DurationS/2
		view.View = new(viewAt(at, middle, s.node.Sky().OffNadirDeg(*view.Satellite, at[0], at[1], middle)))
	}
}

// viewAt is the geometry at a time, given the angle.
func viewAt(target client.Point, t int64, offNadirDeg float64) client.View {
	rounded := func(deg float64) float64 { return math.Round(deg*100) / 100 }
	return client.View{SunElevationDeg: rounded(orbit.SunElevationDeg(target[0], target[1], t)), OffNadirDeg: rounded(offNadirDeg)}
}

// explainNoLight says when there will be light, and what needs none.
func explainNoLight(o *ledger.Order) sentence {
	s := sentences[o.Reason]
	if next, leastDeg := o.Advice.GetNextLight(), o.Request.Aim().MinSunDeg; next == 0 {
		s.what += fmt.Sprintf(" It never reaches %g degrees there.", leastDeg)
	} else {
		s.what += fmt.Sprintf(" The first light of %g degrees is at %s.", leastDeg, moment(next).Format(time.RFC3339))
	}
	if o.Request.Image.GetSensor() == 0 && !o.Request.OnSatellite {
		s.remedy = "Radar needs no light: allow a wider range, so that one passes over."
	}
	return s
}

// ImageQuery is a client.Image in a query.
type ImageQuery struct {
	Sensor         string  `query:"sensor" enum:"optical,radar" doc:"Left out: any"`
	MinSunDeg      degrees `query:"min_sun_deg" doc:"The sun's least elevation for an optical image, from 0 to 90. Left out: 10"`
	MaxOffNadirDeg degrees `query:"max_off_nadir_deg" doc:"The widest angle from straight down, from 1 to 45. Left out: 45"`
	Prefer         string  `query:"prefer" enum:"earliest,best_angle,steepest" doc:"Which are listed first. Left out: earliest"`
}

func (q ImageQuery) image() client.Image {
	return client.Image{Sensor: client.Sensor(q.Sensor), MinSunDeg: q.MinSunDeg.pointer(), MaxOffNadirDeg: q.MaxOffNadirDeg.pointer(), Prefer: client.Prefer(q.Prefer)}
}

// degrees is an angle for which 0 and left out differ.
type degrees struct {
	value float64
	given bool
}

func (degrees) Schema(huma.Registry) *huma.Schema { return &huma.Schema{Type: huma.TypeNumber} }
func (d *degrees) Receiver() reflect.Value        { return reflect.ValueOf(&d.value).Elem() }
func (d *degrees) OnParamSet(given bool, _ any)   { d.given = given }

func (d degrees) pointer() *float64 {
	if !d.given {
		return nil
	}
	return &d.value
}
