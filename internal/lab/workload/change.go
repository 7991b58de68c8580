package workload

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"accord.example/boreal/internal/world/charter"
)

// A Change is something that operators do to the Accord while it runs. One that concerns a process
// names it as a Fault does, but a replica only by its number.
type Change struct {
	Do        string `json:"do"`
	Nation    *int   `json:"nation,omitempty"`
	Replica   *int   `json:"replica,omitempty"`
	Station   *int   `json:"station,omitempty"`
	Satellite *int   `json:"satellite,omitempty"`
	Like      *int   `json:"like,omitempty"`   // AddStation, AddSatellite: a founding one
	Shares    []int  `json:"shares,omitempty"` // AddSatellite: by nation; by default the founders' own

	// GiveShare gives Percent of the nation's share of some satellites, or of all, from a time on the hour.
	To         *int  `json:"to,omitempty"`
	Percent    int64 `json:"percent,omitempty"`
	Satellites []int `json:"satellites,omitempty"`
	From       int64 `json:"from,omitempty"`

	BackupAge int64 `json:"backup_age,omitempty"` // Recover: in seconds; without it there is no backup
}

// The values of Change.Do.
const (
	AddStation      = "add_station"
	RetireStation   = "retire_station"
	ReplaceKey      = "replace_key" // of a replica, of a station, or with only a nation its charter key
	AddSatellite    = "add_satellite"
	RetireSatellite = "retire_satellite"
	AppointPilot    = "appoint_pilot"
	AdmitNation     = "admit_nation"
	GiveShare       = "give_share"
	Recover         = "recover" // a nation loses the disks of all its replicas, and is granted a new life
	Restart         = "restart"
	Upgrade         = "upgrade"
	RollBack        = "roll_back"
	FinishUpgrade   = "finish_upgrade"
)

// Restarts reports whether the change is no more than a clean stop and start of one process.
func (c *Change) Restarts() bool { return c.Do == Restart || c.Do == Upgrade || c.Do == RollBack }

// A Step is a change that is played, with the numbers that it leaves unsaid filled in: those
// of what it adds, and a station's nation.
type Step struct {
	At float64
	Change
}

// Steps lists the changes that are played.
func (w *Workload) Steps() (steps []Step) {
	c := newCensus(w.Header)
	for _, event := range w.Events {
		if event.Change != nil && (w.Header.Ends == 0 || event.At <= w.Header.Ends) {
			steps = append(steps, Step{event.At, c.count(*event.Change)})
		}
	}
	return steps
}

// WithoutChanges leaves out the changes, and the orders that need them.
func (w *Workload) WithoutChanges() *Workload {
	h := w.Header
	return &Workload{Header: h, Events: slices.DeleteFunc(slices.Clone(w.Events), func(e Event) bool {
		return e.Change != nil || e.Cancel != nil && e.Cancel.Nation >= h.Nations ||
			e.Order != nil && (e.Order.Nation >= h.Nations || e.Order.Satellite != nil && *e.Order.Satellite >= h.Satellites)
	})}
}

// NewSatellite is what an AddSatellite adds, but for its keys and address. It flies about half an
// orbit behind the one that it is like.
func (s Step) NewSatellite(c *charter.Charter) charter.Satellite {
	added := c.Satellites[*s.Like]
	added.Name, added.Pilot, added.Retired, added.Shares = fmt.Sprint("Added-", *s.Satellite), *s.Nation, false, nil
	added.Orbit.AnomalyDeg = float64((int(added.Orbit.AnomalyDeg) + 180 + *s.Satellite%20) % 360)
	if s.Shares == nil {
		for _, founder := range c.Founding().Nations {
			added.Shares = append(added.Shares, founder.Share)
		}
	}
	for _, share := range s.Shares {
		added.Shares = append(added.Shares, int64(share))
	}
	return added
}

// NewStation is what an AddStation adds, but for its key and address. It stands beside the one that it is like.
func (s Step) NewStation(c *charter.Charter) charter.Station {
	added := c.Founding().Stations[*s.Like]
	added.Name, added.Nation = fmt.Sprint("Added-", *s.Station), *s.Nation
	return added
}

// A census is what the Accord has, after the changes so far.
type census struct {
	Header               // with the nations and satellites that have been added
	founding Header      // faults strike only these
	added    map[int]int // stations, by nation
}

func newCensus(h Header) *census { return &census{h, h, map[int]int{}} }

// count takes a change in, and returns it as a Step has it.
func (c *census) count(change Change) Change {
	switch change.Do {
	case AdmitNation:
		change.Nation = new(c.Nations)
		c.Nations++
	case AddSatellite:
		change.Satellite = new(c.Satellites)
		c.Satellites++
	case AddStation:
		change.Station = new(c.Stations + *change.Nation*charter.AddedStations + c.added[*change.Nation])
		c.added[*change.Nation]++
	}
	if change.Station != nil {
		change.Nation = new(c.owner(*change.Station))
	}
	return change
}

// owner returns -1 if there is no such station.
func (c *census) owner(station int) int {
	later := station - c.Stations
	switch nation := later / charter.AddedStations; {
	case 0 <= station && later < 0:
		return station % c.founding.Nations
	case 0 <= later && later%charter.AddedStations < c.added[nation]:
		return nation
	}
	return -1
}

// check wants a change to have the fields of its kind and no others, and to name only what is there.
func (c *census) check(change *Change) error {
	var has []string
	for field, given := range map[string]bool{
		"nation": change.Nation != nil, "replica": change.Replica != nil, "station": change.Station != nil,
		"satellite": change.Satellite != nil, "like": change.Like != nil, "shares": change.Shares != nil,
		"to": change.To != nil, "percent": change.Percent != 0, "satellites": change.Satellites != nil, "from": change.From != 0,
		"backup_age": change.BackupAge != 0,
	} {
		if given {
			has = append(has, field)
		}
	}
	slices.Sort(has)
	forms, known := changeForms[change.Do]
	if !known {
		return fmt.Errorf("do is %q, which is no change", change.Do)
	}
	if !slices.ContainsFunc(forms, func(form []string) bool { return slices.Equal(form, has) }) {
		return fmt.Errorf("%s has the fields %v: want one of %v", change.Do, has, forms)
	}
	if change.Station != nil && c.owner(*change.Station) < 0 {
		return fmt.Errorf("there is no station %d", *change.Station)
	}
	if change.Shares != nil && (len(change.Shares) != c.Nations || slices.Min(change.Shares) < 0 || slices.Max(change.Shares) == 0) {
		return errors.New("shares must have a weight for each nation, none below 0 and not all 0")
	}
	if change.Do == GiveShare {
		if err := c.checkGift(change); err != nil {
			return err
		}
	}
	if change.Do == Recover && *change.Nation >= c.founding.Nations {
		return errors.New("only a founding nation can be destroyed, as by any fault")
	}
	likes := c.founding.Satellites
	if change.Do == AddStation {
		likes = c.Stations
	}
	return cmp.Or(
		optional("nation", change.Nation, c.Nations), optional("replica", change.Replica, c.Replicas),
		optional("satellite", change.Satellite, c.Satellites), optional("like", change.Like, likes),
		within("backup_age", int(change.BackupAge), 0, maxSeconds),
	)
}

func (c *census) checkGift(gift *Change) error {
	for i, satellite := range gift.Satellites {
		if satellite < 0 || satellite >= c.Satellites || i > 0 && satellite <= gift.Satellites[i-1] {
			return errors.New("satellites must be the Accord's, once each and in order")
		}
	}
	if gift.From%hour != 0 || *gift.To == *gift.Nation {
		return errors.New("a share is given to another nation, from a time on the hour")
	}
	return cmp.Or(optional("to", gift.To, c.Nations), within("percent", int(gift.Percent), 1, 100), within("from", int(gift.From), hour, maxSeconds))
}

var aProcess = [][]string{{"nation", "replica"}, {"station"}, {"satellite"}}

// changeForms has the sets of fields that each change may have, in the order of the alphabet.
var changeForms = map[string][][]string{
	AddStation:      {{"like", "nation"}},
	RetireStation:   {{"station"}},
	ReplaceKey:      {{"nation"}, {"nation", "replica"}, {"station"}},
	AddSatellite:    {{"like", "nation"}, {"like", "nation", "shares"}},
	RetireSatellite: {{"satellite"}},
	AppointPilot:    {{"nation", "satellite"}},
	AdmitNation:     {nil},
	GiveShare:       {{"from", "nation", "percent", "to"}, {"from", "nation", "percent", "satellites", "to"}},
	Recover:         {{"nation"}, {"backup_age", "nation"}},
	Restart:         aProcess,
	Upgrade:         aProcess,
	RollBack:        aProcess,
	FinishUpgrade:   {{"nation"}},
}

func optional(field string, number *int, count int) error {
	if number == nil {
		return nil
	}
	return within(field, *number, 0, count-1)
}
