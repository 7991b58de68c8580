package trials

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

// beneath asks for a place that a satellite flies over in an hour, by day or by night.
func (tr trial) beneath(id string, satellite int, hour time.Time, day bool, image client.Image) client.Request {
	flight := orbit.NewPropagator(tr.accord.Charter.Satellites[satellite].Orbit)
	for at := hour; ; at = at.Add(time.Minute) {
		below, err := flight.Position(at.Unix())
		tr.must(err)
		if sunDeg := orbit.SunElevationDeg(below.LonDeg, below.LatDeg, at.Unix()); day && sunDeg > 15 || !day && sunDeg < -10 {
			return client.Request{
				ID: id, Satellite: &satellite, Target: &client.Point{below.LonDeg, below.LatDeg},
				NotBefore: at.Add(-5 * time.Minute), NotAfter: at.Add(5 * time.Minute), DurationS: 4, EnergyJ: 600, StorageMB: 240, Image: image, Acknowledge: client.InTurn,
			}
		}
	}
}

// postText sends a body as it is, to nation 0.
func (tr trial) postText(path, body string) (status int, answer string) {
	request, err := http.NewRequestWithContext(tr.ctx(), http.MethodPost, tr.accord.APIs(0)[0]+path, strings.NewReader(body))
	tr.must(err)
	request.Header.Set("Authorization", "Bearer "+tr.accord.Token(0))
	response, err := http.DefaultClient.Do(request)
	tr.must(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	tr.must(err)
	return response.StatusCode, string(text)
}

// Two of the physical fleet's imagers.
const optical, radar = 0, 1

func startPhysical(t *testing.T, speed float64) trial {
	tr := start(t, launch.Config{Speed: speed, SatellitesPerProcess: 6, Size: charter.Size{Stations: 6, Satellites: 6, Physical: true}})
	tr.awaitPartners()
	return tr
}

func TestADeskGetsAnImageThatIsOfUse(t *testing.T) {
	tr := startPhysical(t, 1)
	hour := tr.hour(5)
	best := tr.beneath("best", optical, hour, true, client.Image{Prefer: client.Steepest})

	tr.step("light and angle", func(tr trial) {
		found, err := tr.desks[0].Opportunities(tr.ctx(), client.Search{
			Target: *best.Target, From: best.NotBefore, To: best.NotAfter, Image: client.Image{Sensor: client.Optical, MaxOffNadirDeg: new(10.0), Prefer: client.Steepest},
		})
		if tr.must(err); len(found.Items) == 0 {
			tr.Fatal("there is no opportunity")
		}
		if o := found.Items[0]; o.Satellite != optical || o.View.OffNadirDeg > 0.3 || o.View.SunElevationDeg < 15 || o.End.Sub(o.Start) > 45*time.Second {
			tr.Errorf("the best opportunity is %+v", o)
		}
		if o := tr.granted(0, best); o.View.OffNadirDeg > 1 || o.View.SunElevationDeg < 14 || o.SlewS != 3 {
			tr.Errorf("the best angle is %+v, for %+v", o.View, o)
		}
		nearly := tr.beneath("nearly", optical, hour.Add(-2*time.Hour), true, client.Image{Prefer: client.BestAngle})
		if o := tr.granted(0, nearly); o.View.OffNadirDeg > 1+5 || o.Borrowed && o.View.OffNadirDeg > 1 {
			tr.Errorf("an order that may slant by 5 degrees more to spare a loan looks %+v: %+v", o.View, o)
		}
		if o := tr.granted(1, tr.beneath("earliest", radar, hour, false, client.Image{MaxOffNadirDeg: new(20.0)})); o.View.OffNadirDeg > 20 || o.View.SunElevationDeg > 0 {
			tr.Errorf("radar at night looks %+v", o.View)
		}
		dark := tr.submit(0, tr.beneath("dark", optical, hour, false, client.Image{}))
		if dark.Reason != "no_light" || dark.NextLight.Before(dark.NotAfter) || !strings.Contains(dark.Advice, dark.NextLight.Format(time.RFC3339)) {
			tr.Errorf("in the dark: %+v", dark)
		}
	})

	tr.step("each nation gets the best angle, whoever holds it", func(tr trial) {
		borrowed := 0
		for nation := range 6 {
			o := tr.granted(nation%3, tr.beneath(fmt.Sprint("steep", nation), radar, hour.Add(time.Duration(3+nation)*time.Hour), true, client.Image{Prefer: client.Steepest}))
			if o.Borrowed {
				borrowed++
			}
			if o.View.OffNadirDeg > 6 { // two may want one overflight
				tr.Errorf("%+v looks %+v", o, o.View)
			}
		}
		if borrowed == 0 {
			tr.Error("none borrowed")
		}
	})

	tr.step("what can't be done is turned away at the door", func(tr trial) {
		for body, field := range map[string]string{
			`"satellite": 0, "energy_j": 0`:                       "energy_j",
			`"target": [0, 0], "storage_mb": 239`:                 "storage_mb",
			`"satellite": 0, "sensor": "radar"`:                   "target",
			`"satellite": 0, "target": [0, 0], "sensor": "radar"`: "sensor",
			`"target": [0, 0], "max_off_nadir_deg": 0`:            "max_off_nadir_deg",
			`"target": [0, 0], "min_sun_deg": -5`:                 "min_sun_deg",
			`"target": [0, 0], "prefer": "cheapest"`:              "prefer",
		} {
			var problem client.Problem
			status, answer := tr.postText("/v1/orders", `{"id": "wrong", "duration_s": 4, `+body+`}`)
			if tr.must(json.Unmarshal([]byte(answer), &problem)); problem.Code != client.CodeInvalid || problem.Field != field {
				tr.Errorf("%s got %d %s", body, status, answer)
			}
		}
	})

	tr.step("STAPI", func(tr trial) {
		r := tr.beneath("", optical, hour.Add(2*time.Hour), true, client.Image{})
		body := fmt.Sprintf(`{"datetime": "%s/%s", "geometry": {"type": "Point", "coordinates": [%v, %v]}, "filter": {"op": "and", "args": [
			{"op": "<=", "args": [{"property": "view:off_nadir"}, 8]}, {"op": ">=", "args": [{"property": "view:sun_elevation"}, 12]}]}}`,
			r.NotBefore.Format(time.RFC3339), r.NotAfter.Format(time.RFC3339), r.Target[0], r.Target[1])
		type view struct {
			OffNadir float64 `json:"view:off_nadir"`
			Sun      float64 `json:"view:sun_elevation"`
		}
		var answers struct {
			Features   []struct{ Properties view }
			Properties struct {
				Granted view `json:"opportunity_properties"`
			}
		}
		for _, path := range []string{"opportunities", "orders"} {
			_, answer := tr.postText("/stapi/products/imaging/"+path, body)
			tr.must(json.Unmarshal([]byte(answer), &answers))
		}
		if granted := answers.Properties.Granted; len(answers.Features) != 1 || answers.Features[0].Properties.Sun < 12 || granted.Sun < 12 || granted.OffNadir > 8 {
			tr.Errorf("got %+v", answers)
		}
	})
}
