package controls

import (
	"context"
	"errors"
	"fmt"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/drill"
	"accord.example/boreal/internal/lab/record"
)

// burn tells nobody, so the ground goes on by the old orbit until the satellite is tracked.
func (p *Panel) burn(_ context.Context, r Request) (string, error) {
	if r.Satellite == "" || r.MS == 0 {
		return "", errors.New("give a satellite, and a change of speed in m/s")
	}
	satellite, err := p.accord.Edition().FindSatellite(string(r.Satellite))
	if err != nil {
		return "", err
	}
	done := fmt.Sprintf(`changed the speed of %s by %g m/s; "boreal lab track" has its pilot publish the new orbit`, p.accord.Edition().Satellites[satellite].Name, r.MS)
	return done, p.accord.Burn(satellite, r.MS)
}

// track has pilots publish where one satellite truly is, or all of them.
func (p *Panel) track(ctx context.Context, r Request) (string, error) {
	c := p.accord.Edition()
	first, end := 0, len(c.Satellites)
	if r.Satellite != "" {
		satellite, err := c.FindSatellite(string(r.Satellite))
		if err != nil {
			return "", err
		}
		first, end = satellite, satellite+1
	}
	fleet, err := p.accord.Truth()
	if err != nil {
		return "", err
	}
	published := 0
	for nation := range c.Nations {
		desk, err := client.New(client.Config{Endpoints: p.accord.APIs(nation), Token: p.accord.Token(nation)})
		if err != nil {
			return "", err
		}
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second+time.Duration(end-first)*10*time.Millisecond)
		orbits, _ := desk.Orbits(ctx) // a nation that is down publishes nothing
		for _, o := range orbits {
			if o.Pilot == nation && first <= o.Satellite && o.Satellite < end {
				notice := &record.Notice{Elements: new(fleet.Flight(c, o.Satellite).Fit(p.accord.Clock().Now()))}
				if drill.Publish(ctx, desk, c.Satellites[o.Satellite].Name, notice) == nil {
					published++
				}
			}
		}
		cancel()
		desk.Close()
	}
	return fmt.Sprintf("had pilots publish fresh orbits for %d of %d satellites", published, end-first), nil
}

// trackDaily stands in for the pilots' flight dynamics teams, at each midnight of mission time.
func (p *Panel) trackDaily(report func(done string)) {
	const dayS = 86_400
	for clock := p.accord.Clock(); clock.SleepUntil(p.serving, (clock.Now()/dayS+1)*dayS) == nil; {
		if done, err := p.track(p.serving, Request{}); err == nil {
			report(done)
		}
	}
}
