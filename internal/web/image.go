package web

import (
	"fmt"
	"math"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

var sensorWords = [...]client.Sensor{charter.NoSensor: "", charter.Optical: client.Optical, charter.Radar: client.Radar}

// checkImage checks the words of an Image. The ledger's request checks its numbers.
func checkImage(in client.Image) (*ledger.Image, *problem) {
	sensor, err := charter.ParseSensor(string(in.Sensor))
	switch {
	case err != nil || sensorWords[sensor] != in.Sensor:
		return nil, invalid.about("sensor", "give optical or radar, not %.40q", in.Sensor)
	case in.Prefer != "" && in.Prefer != client.Earliest && in.Prefer != client.BestAngle:
		return nil, invalid.about("prefer", "give earliest or best_angle, not %.40q", in.Prefer)
	case in == client.Image{} || in == client.Image{Prefer: client.Earliest}:
		return nil, nil
	}
	return &ledger.Image{Sensor: int32(sensor), MinSunDeg: in.MinSunDeg, MaxOffNadirDeg: in.MaxOffNadirDeg, BestAngle: in.Prefer == client.BestAngle}, nil
}

func viewImage(image *ledger.Image) (view client.Image) {
	if image == nil {
		return view
	}
	view = client.Image{Sensor: sensorWords[image.Sensor], MinSunDeg: image.MinSunDeg, MaxOffNadirDeg: image.MaxOffNadirDeg}
	if image.BestAngle {
		view.Prefer = client.BestAngle
	}
	return view
}

// amountNotGiven is preset in the amounts before a body is decoded, so that an explicit 0 can be told
// from a missing field.
const amountNotGiven = math.MinInt64

// A requestBody is a client.Request that knows whether it has named its amounts.
type requestBody struct{ client.Request }

func newRequestBody() requestBody {
	return requestBody{client.Request{EnergyJ: amountNotGiven, StorageMB: amountNotGiven}}
}

// check is checkRequest, which takes an amount of 0 as left out. It also refuses an explicit 0 for work
// that has a least cost.
func (b *requestBody) check(c *charter.Charter) (*ledger.Request, *problem) {
	noEnergy, noStorage := b.EnergyJ == 0, b.StorageMB == 0
	for _, amount := range [...]*int64{&b.EnergyJ, &b.StorageMB} {
		if *amount == amountNotGiven {
			*amount = 0
		}
	}
	request, wrong := checkRequest(c, &b.Request)
	if wrong != nil || !noEnergy && !noStorage {
		return request, wrong
	}
	least, _ := request.LeastCost(c)
	if noEnergy = noEnergy && least.EnergyJ > 0; noEnergy || noStorage && least.StorageMB > 0 {
		return nil, toProblem(request.UnderCost(least, noEnergy))
	}
	return request, nil
}

// viewAt is the geometry at a time, given the angle.
func viewAt(lonDeg, latDeg float64, t int64, offNadirDeg float64) client.View {
	rounded := func(deg float64) float64 { return math.Round(deg*100) / 100 }
	return client.View{SunElevationDeg: rounded(orbit.SunElevationDeg(lonDeg, latDeg, t)), OffNadirDeg: rounded(offNadirDeg)}
}

// viewOf is the geometry in the middle of an order's window: as its satellite reported it, or else
// by the newest orbit. That orbit may not reach back to an order that ended without running.
func viewOf(sky *orbit.Sky, o *ledger.Order) *client.View {
	target, middle := o.Request.Target, o.Start+o.Request.DurationS/2
	switch {
	case target == nil || o.Start == 0:
		return nil
	case o.OffNadirDeg != nil:
		return new(viewAt(target.LonDeg, target.LatDeg, middle, float64(*o.OffNadirDeg)))
	case !o.State.Claims():
		return nil
	}
	return new(viewAt(target.LonDeg, target.LatDeg, middle, sky.OffNadirDeg(int(o.Satellite), target.LonDeg, target.LatDeg, middle)))
}

// explainNoLight explains a refusal for want of light.
func explainNoLight(c *charter.Charter, o *ledger.Order) explanation {
	next, came := o.Advice.GetNextLight(), o.History[0].At
	s := explanations[o.Reason]
	s.what += fmt.Sprintf(" Whenever an optical imager sees the target, the sun is below %g degrees.", o.Request.Aim().MinSunDeg)
	switch {
	case next == 0:
		s.what += " It never stands that high there."
	case next < came+c.HorizonS-o.Request.DurationS:
		s.what += fmt.Sprintf(" It would fit at %s, with a later not_after and a new id.", fromUnix(next).Format(time.RFC3339))
	default:
		s.what += fmt.Sprintf(" No lit window can be had as far as orders reach. After that the sun is first high enough at %s.", fromUnix(next).Format(time.RFC3339))
	}
	return s
}
