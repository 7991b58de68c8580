// Package charter is the Accord's signed founding file: who and what exists,
// and whose each second, joule and megabyte is before anything is lent.
//
// It promises that the deal gives every second of a satellite to exactly one
// nation, that an hour's shares never sum to more than its budget, and that both are
// functions of the charter alone, so that nations agree on them without
// talking. Times are Unix seconds of mission time. Nations, stations and
// satellites are indexes from 0. Only loading and saving touch a disk.
package charter

import (
	"crypto/ed25519"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"accord.example/boreal/internal/world/orbit"
	"accord.example/boreal/internal/world/release"
)

// Version is the format of charter that this program reads and writes.
// With SmallShares, it also names the deal that follows from a charter.
const Version = release.Charter

// A Charter is safe for concurrent use while nobody changes it. The deal and
// the fingerprint are worked out once, at first use; whoever changes a charter
// after that must sign it again, which works them out afresh.
type Charter struct {
	Version    int
	Name       string
	Start      time.Time // when mission time begins; on the hour
	Nations    []Nation
	Stations   []Station
	Satellites []Satellite

	UplinkBitS   int64
	DownlinkBitS int64
	CutoffS      int64 // how long before a contact its plan is sealed
	HorizonS     int64 // how far ahead an order may reach
	SmallShares  SmallShares

	Signatures [][]byte // of the fingerprint, by nation; nil where one is missing
	// Rosters is an encoded msg.Rosters, with which a process can start under a key that the founders didn't list.
	// They bear signatures of their own, and package roster reads them.
	Rosters []byte

	grownBy     int // how many of Stations an Edition has added
	launched    int // likewise, of Satellites
	deal        atomic.Pointer[deal]
	fingerprint atomic.Pointer[[32]byte]
}

// A Nation is one owner of the fleet.
type Nation struct {
	Name     string
	Share    int64             // its weight among the nations
	Key      ed25519.PublicKey // signs its feeds and votes, beside any later key, and commands under its first mandate
	Replicas []Replica

	Witnesses []int // nil: the next in the charter. Read them by Charter.Witnesses
}

// A Replica is one process of a nation's control node.
type Replica struct {
	Address string            // host:port for other processes
	API     string            // host:port for clients
	Key     ed25519.PublicKey // its TLS identity
}

// A Station belongs to one nation and carries everyone's commands.
type Station struct {
	Name           string
	Nation         int
	LonDeg, LatDeg float64
	MaskDeg        float64 // the lowest elevation at which it can talk
	Antennas       int
	Address        string
	Key            ed25519.PublicKey
	OutOfService   bool // only in an Edition: a roster has removed it, or has not given its number yet
}

// A Satellite is owned by all nations together.
type Satellite struct {
	Name   string
	Kind   Kind
	Orbit  orbit.Elements
	Budget Budget // for all owners together, each hour
	Pilot  *int   // nil: the nations in turn. Read it by Charter.Pilot

	Sensor    Sensor
	SlewS     int64  // the longest that it takes to turn and settle; every order claims this before its work
	LeastRate Budget // the least that a second of work takes

	BatteryJ   int64
	ChargeW    int64 // left for orders, averaged over an orbit
	RecorderMB int64
	RetentionS int64 // how long data that isn't downlinked stays on board

	Address string
	Key     ed25519.PublicKey
	SealKey []byte // the X25519 public key to which targets are encrypted

	RetiredAt int64 // only in an Edition: no window is granted that ends later. 0 if it is not retired
}

// Pilot is the nation that publishes a satellite's orbit, and may close it.
func (c *Charter) Pilot(satellite int) int {
	if named := c.Satellites[satellite].Pilot; named != nil {
		return *named
	}
	return satellite % max(len(c.Nations), 1) // a draft may have none
}

// A Budget is an amount of energy and storage, such as one hour's of one satellite.
type Budget struct{ EnergyJ, StorageMB int64 }

// Kind is what a satellite does.
type Kind int

// The kinds of satellite.
const (
	Imaging Kind = iota
	Relay
)

func (k Kind) String() string {
	switch k {
	case Imaging:
		return "imaging"
	case Relay:
		return "relay"
	}
	return "kind " + strconv.Itoa(int(k))
}

// ParseKind undoes Kind.String.
func ParseKind(name string) (Kind, error) {
	for _, kind := range []Kind{Imaging, Relay} {
		if name == kind.String() {
			return kind, nil
		}
	}
	return 0, fmt.Errorf("the kind is %q; it must be imaging or relay", name)
}

// Majority is the least number of nations that is more than half of them.
func (c *Charter) Majority() int { return len(c.Nations)/2 + 1 }

// NewSky flies the charter's fleet. A Sky caches, so make one and share it.
func (c *Charter) NewSky() *orbit.Sky {
	var fleet []orbit.Elements
	var imagers []int
	for i, satellite := range c.Satellites {
		fleet = append(fleet, satellite.Orbit)
		if satellite.Kind == Imaging {
			imagers = append(imagers, i)
		}
	}
	return orbit.NewSky(fleet, imagers)
}

// FindNation looks a nation up by its name, in any case, or by its number.
func (c *Charter) FindNation(name string) (int, error) {
	return find("nation", name, len(c.Nations), func(i int) string { return c.Nations[i].Name })
}

// FindStation looks a station up by its name, in any case, or by its number.
func (c *Charter) FindStation(name string) (int, error) {
	return find("station", name, len(c.Stations), func(i int) string { return c.Stations[i].Name })
}

// FindSatellite looks a satellite up by its name, in any case, or by its number.
func (c *Charter) FindSatellite(name string) (int, error) {
	return find("satellite", name, len(c.Satellites), func(i int) string { return c.Satellites[i].Name })
}

func find(noun, name string, count int, nameOf func(int) string) (int, error) {
	if i, err := strconv.Atoi(name); err == nil && i >= 0 && i < count {
		return i, nil
	}
	var named []int
	for i := range count {
		if strings.EqualFold(nameOf(i), name) {
			named = append(named, i)
		}
	}
	if len(named) == 1 {
		return named[0], nil
	} else if len(named) > 1 && name != "" { // nations add stations without asking each other
		return 0, fmt.Errorf("%ss %v are all called %q; give the number", noun, named, name)
	}
	return 0, fmt.Errorf("the charter has no %s %q; give a name from it, or a number below %d", noun, name, count)
}
