package workload

import "errors"

// A Scale is the size of a crisis like `large`, for seeing how costs grow.
type Scale struct {
	Nations, Satellites, Stations int
	PerHour                       float64 // orders
	Ends                          float64
}

// Large is the scale of the built-in workload of that name.
var Large = Scale{Nations: 32, Satellites: 5000, Stations: 500, PerHour: 1_000_000, Ends: 6 * hour}

// Generate makes the crisis. A tenth of the nations are hungry at a time, and as
// many are cut off for half of it.
func (s Scale) Generate(seed uint64) (*Workload, error) {
	if err := s.check(0); err != nil {
		return nil, err
	}
	return s.script(seed).finish(), nil
}

// check allows for a history with as many orders as so many seconds of the crisis have.
func (s Scale) check(historyS float64) error {
	const mostOrders = 50e6
	switch {
	case s.Nations < 3 || s.Nations > 1000 || s.Satellites < 20 || s.Satellites > 1e5 || s.Stations < s.Nations || s.Stations > 1e4:
		return errors.New("a crisis needs 3 to 1,000 nations, 20 to 100,000 satellites, and from one station a nation to 10,000 in all")
	case !(s.PerHour > 0 && s.Ends > 0 && s.PerHour*(historyS+s.Ends)/hour <= mostOrders):
		return errors.New("a crisis needs a length and a load above 0, and may have 50 million orders at most")
	}
	return nil
}

func (s Scale) script(seed uint64) *script {
	header := Header{Nations: s.Nations, Satellites: s.Satellites, Stations: s.Stations, Speed: 10, RTTMs: 80, MbitS: 100, Ends: s.Ends}
	tenth := max(1, s.Nations/10)
	return crisis{header: &header, perHour: s.PerHour, hungry: tenth, cutOff: tenth}.script(seed)
}
