package antenna

import (
	"slices"
	"testing"

	"accord.example/boreal/internal/world/charter"
)

// Its four antennas take nine hours to go round the fleet.
func TestASmallNationSeesItsPiecesShortlyBeforehand(t *testing.T) {
	c := reference(t, charter.Size{Nations: 2, Shares: []int64{1, 399}, Stations: 2, Antennas: 4})
	const hours = 30
	first, contacts := c.Start.Unix()/3600, schedule(c, 0, hours)
	pieces, served := 0, 0
	for satellite := range c.Satellites {
		for hour := first + leadHours; hour < first+hours; hour++ {
			if c.DealtBudget(satellite, 0, hour).EnergyJ == 0 {
				continue
			}
			pieces++
			if slices.ContainsFunc(contacts, func(c Contact) bool {
				return c.Satellite == satellite && c.End >= (hour-leadHours)*3600 && c.Start < hour*3600
			}) {
				served++
			}
		}
	}
	unseen := gaps(c, contacts, hours)
	t.Logf("%d of %d pieces have a contact in the hours before; gaps: %s", served, pieces, minutes(unseen))
	if pieces == 0 || 100*served < 95*pieces || slices.Max(unseen) > 18*3600 {
		t.Fail()
	}
}
