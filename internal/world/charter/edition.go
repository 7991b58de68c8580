package charter

import (
	"fmt"
	"iter"
	"slices"
)

// AddedStations is how many stations one nation may add in the life of an Accord. Each nation has
// so many numbers to itself, after the founding stations', and so needs to ask nobody which is free.
const AddedStations = 32

// Edition returns a copy whose replicas and stations may be changed, as rosters do. It keeps the fingerprint.
func (c *Charter) Edition() *Charter {
	e := &Charter{
		Version: c.Version, Name: c.Name, Start: c.Start, Satellites: c.Satellites, Signatures: c.Signatures,
		UplinkBitS: c.UplinkBitS, DownlinkBitS: c.DownlinkBitS, CutoffS: c.CutoffS, HorizonS: c.HorizonS, SmallShares: c.SmallShares,
		Nations: slices.Clone(c.Nations), Stations: slices.Clone(c.Stations), grownBy: c.grownBy, launched: c.launched,
	}
	for i := range e.Nations {
		e.Nations[i].Replicas = slices.Clone(e.Nations[i].Replicas)
	}
	e.fingerprint.Store(new(c.Fingerprint()))
	e.deal.Store(c.dealt())
	return e
}

// FirstAddedStation is the lowest of the numbers that a nation gives the stations that it adds.
func (c *Charter) FirstAddedStation(nation int) int {
	return len(c.Stations) - c.grownBy + nation*AddedStations
}

// StationNumbers is above every number that a station can ever have.
func (c *Charter) StationNumbers() int { return c.FirstAddedStation(len(c.Nations)) }

// Station returns the one with any number. For a number that has not been given it is out of service, and
// has only the Nation that may give it, or -1.
func (c *Charter) Station(number int) Station {
	switch {
	case number < 0 || number >= c.StationNumbers():
		return Station{Nation: -1, OutOfService: true}
	case number < len(c.Stations):
		return c.Stations[number]
	}
	return Station{Nation: (number - c.FirstAddedStation(0)) / AddedStations, OutOfService: true}
}

// SetStation changes or adds a station of an Edition.
func (c *Charter) SetStation(number int, s Station) {
	for len(c.Stations) <= number {
		c.Stations, c.grownBy = append(c.Stations, c.Station(len(c.Stations))), c.grownBy+1
	}
	c.Stations[number] = s
}

// Sites yields the stations that are in service, with their numbers. Those that have no antenna are among them.
func (c *Charter) Sites() iter.Seq2[int, *Station] {
	return func(yield func(int, *Station) bool) {
		for i := range c.Stations {
			if !c.Stations[i].OutOfService && !yield(i, &c.Stations[i]) {
				return
			}
		}
	}
}

// StationsInService is Sites, with only those that have an antenna.
func (c *Charter) StationsInService() iter.Seq2[int, *Station] {
	return func(yield func(int, *Station) bool) {
		for i := range c.Stations {
			if s := &c.Stations[i]; !s.OutOfService && s.HasAntenna() && !yield(i, s) {
				return
			}
		}
	}
}

// CountStations counts those that are in service, and have an antenna.
func (c *Charter) CountStations() (count int) {
	for range c.StationsInService() {
		count++
	}
	return count
}

// HasAntenna is false for a station that only keeps its nation's records. Such a one has no position, and partners don't call it.
func (s Station) HasAntenna() bool { return s.Antennas > 0 }

// CheckStation reports what is wrong with one station, taken by itself.
func (c *Charter) CheckStation(s Station) error {
	p := new(problems)
	p.station(fmt.Sprintf("station %.64q", s.Name), s, len(c.Nations))
	return p.err()
}
