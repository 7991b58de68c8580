package controls

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/world/orbit"
)

// burn tells nobody, so the ground goes on by the old orbit until fresh elements are loaded.
func (p *Panel) burn(_ context.Context, r Request) (string, error) {
	if r.Satellite == "" || r.MS == 0 {
		return "", errors.New("give a satellite, and a change of speed in m/s")
	}
	c := p.accord.Edition()
	satellite, err := c.FindSatellite(string(r.Satellite))
	if err != nil {
		return "", err
	}
	return fmt.Sprintf(`changed the speed of %s by %g m/s; "boreal lab elements" has its new orbit`, c.Satellites[satellite].Name, r.MS), p.accord.Burn(satellite, r.MS)
}

// track returns where each satellite truly is now.
func (p *Panel) track() (entries []orbit.Entry, _ error) {
	fleet, err := p.accord.Truth()
	c, now := p.accord.Edition(), p.accord.Clock().Now()
	for satellite := range c.Satellites {
		entries = append(entries, fleet.Fit(c, satellite, now))
	}
	return entries, err
}

func (p *Panel) serveElements(w http.ResponseWriter, _ *http.Request) {
	entries, err := p.track()
	if err != nil {
		reply(w, http.StatusInternalServerError, Answer{Error: err.Error()})
		return
	}
	_, _ = w.Write(orbit.OMM(entries)) // fails only if the caller has gone
}

// trackDaily stands in for the pilots' operators, if orbits drift: at each midnight it loads their satellites' elements.
func (p *Panel) trackDaily(report func(done string)) {
	const dayS = 86_400
	fleet, _ := p.accord.Truth()
	for clock := p.accord.Clock(); fleet.Drifts && clock.SleepUntil(p.serving, (clock.Now()/dayS+1)*dayS) == nil; {
		entries, err := p.track()
		published := 0
		for nation := 0; err == nil && nation < len(p.accord.Edition().Nations); nation++ {
			published += p.publish(nation, entries)
		}
		report(fmt.Sprintf("had the pilots load the day's elements, for %d of %d satellites", published, len(entries)))
	}
}

// publish has a nation load the entries of the satellites that it pilots, and returns how many it published. That is none if it is down.
func (p *Panel) publish(nation int, entries []orbit.Entry) (published int) {
	desk, err := client.New(client.Config{Endpoints: p.accord.APIs(nation), Token: p.accord.Token(nation)})
	if err != nil {
		return 0
	}
	defer desk.Close()
	ctx, cancel := context.WithTimeout(p.serving, 10*time.Second)
	defer cancel()
	var piloted []orbit.Entry
	orbits, _ := desk.Orbits(ctx)
	for _, o := range orbits {
		if o.Pilot == nation && o.Satellite < len(entries) {
			piloted = append(piloted, entries[o.Satellite])
		}
	}
	answer, _ := desk.LoadOrbits(ctx, client.OrbitFile{Text: string(orbit.OMM(piloted))})
	for _, result := range answer.Results {
		if result.Outcome == client.OrbitPublished {
			published++
		}
	}
	return published
}
