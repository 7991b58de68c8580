package chartersync

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// ErrInvalid means that a nation may not make some change to its roster.
var ErrInvalid = errors.New("the roster can't be changed so")

func refuse(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrInvalid, fmt.Errorf(format, args...))
}

// A Draft is a nation's next roster. Each of its changes is safe to repeat.
type Draft struct {
	charter *charter.Charter
	nation  int
	roster  *msg.Roster

	replica    int // that countersigns, if replicaKey is set
	replicaKey ed25519.PrivateKey
}

// NewDraft starts from the nation's roster in an edition.
func NewDraft(c *charter.Charter, nation int) *Draft {
	d := &Draft{charter: c, nation: nation, roster: new(msg.Roster)}
	_ = d.roster.UnmarshalVT(c.Nations[nation].Roster.Body) // it was decoded when it was adopted
	d.roster.Nation = int32(nation)
	return d
}

// Sign returns the roster, or nil if the edition has one that says the same under the same key.
func (d *Draft) Sign(key ed25519.PrivateKey) (*msg.Signed, error) {
	n, r := &d.charter.Nations[d.nation], d.roster
	if r.Generation != n.Generation() {
		r.Generation, r.Version, r.Countersignatures = n.Generation(), 0, nil
	} else if bytes.Equal(msg.Encode(r), n.Roster.Body) || n.Roster.Rank == 0 && len(r.Replicas)+len(r.Stations) == 0 {
		return nil, nil
	}
	r.Version++
	if d.replicaKey != nil && len(n.Replicas) > 1 {
		next, err := adopt(d.charter, r, nil)
		if err != nil {
			return nil, refuse("%w", err)
		}
		if err := d.countersign(&next.Nations[d.nation]); err != nil {
			return nil, err
		}
	}
	signed := msg.Accord(d.charter.Fingerprint()).Sign(key, r)
	if _, err := Adopt(d.charter, signed); err != nil {
		return nil, refuse("%w", err)
	}
	return signed, nil
}

// AddStation gives a station the nation's next number.
func (d *Draft) AddStation(s charter.Station) (number int, err error) {
	for i, other := range d.charter.Stations {
		if other.Vacant() || !strings.EqualFold(other.Name, s.Name) {
			continue
		}
		if other.Nation == d.nation && !other.Retired && other.Key.Equal(s.Key) && other.Address == s.Address &&
			other.LonDeg == s.LonDeg && other.LatDeg == s.LatDeg && other.MaskDeg == s.MaskDeg && other.Antennas == s.Antennas {
			return i, nil
		}
		return 0, refuse("station %d has or had the name %s; choose another", i, other.Name)
	}
	first := d.charter.FirstAddedStation(d.nation)
	number = first
	if listed := d.roster.Stations; len(listed) > 0 {
		number = max(first, int(listed[len(listed)-1].Station)+1)
	}
	switch {
	case number == first+charter.AddedStations:
		return 0, refuse("the nation has added %d stations, which is all that it may", charter.AddedStations)
	case s.Address == "":
		return 0, refuse("a new station needs an address")
	case s.Antennas != int(int32(s.Antennas)):
		return 0, refuse("no station has %d antennas", s.Antennas)
	}
	d.roster.Stations = append(d.roster.Stations, &msg.Roster_Station{
		Station: int32(number), Name: s.Name, LonDeg: s.LonDeg, LatDeg: s.LatDeg, MaskDeg: s.MaskDeg,
		Antennas: int32(s.Antennas), Address: s.Address, Key: s.Key,
	})
	return number, d.checkUnused(s.Key)
}

// RetireStation takes a station out of service for good.
func (d *Draft) RetireStation(number int) error {
	if err := d.checkOwn(number); err != nil {
		return err
	}
	d.station(number).Retired = true
	return nil
}

// ChangeStation replaces a station's key and address, or whichever of them is given.
func (d *Draft) ChangeStation(number int, key ed25519.PublicKey, address string) error {
	if err := d.checkOwn(number); err != nil {
		return err
	}
	now := &d.charter.Stations[number]
	if now.Retired {
		return refuse("%s is retired; add a new station", now.Name)
	}
	if address != "" {
		d.station(number).Address = address
	}
	if len(key) == 0 || key.Equal(now.Key) {
		return nil
	}
	d.station(number).Key = key
	return d.checkUnused(key)
}

// ChangeReplica replaces those of a replica's key and addresses that are given.
func (d *Draft) ChangeReplica(number int, to charter.Replica) error {
	replicas := d.charter.Nations[d.nation].Replicas
	if number < 0 || number >= len(replicas) {
		return refuse("the nation's replicas are 0 to %d", len(replicas)-1)
	}
	newKey := len(to.Key) > 0 && !to.Key.Equal(replicas[number].Key)
	if !newKey && to.Address == "" && to.API == "" {
		return nil
	}
	i, listed := slices.BinarySearchFunc(d.roster.Replicas, int32(number), func(r *msg.Roster_Replica, n int32) int { return cmp.Compare(r.Replica, n) })
	if !listed {
		d.roster.Replicas = slices.Insert(d.roster.Replicas, i, &msg.Roster_Replica{Replica: int32(number)})
	}
	entry := d.roster.Replicas[i]
	if entry.Address, entry.Api = cmp.Or(to.Address, entry.Address), cmp.Or(to.API, entry.Api); !newKey {
		return nil
	}
	entry.Key = to.Key
	return d.checkUnused(to.Key)
}

// station returns a station's entry, which it adds if there is none.
func (d *Draft) station(number int) *msg.Roster_Station {
	i, listed := slices.BinarySearchFunc(d.roster.Stations, int32(number), func(s *msg.Roster_Station, n int32) int { return cmp.Compare(s.Station, n) })
	if !listed {
		d.roster.Stations = slices.Insert(d.roster.Stations, i, &msg.Roster_Station{Station: int32(number)})
	}
	return d.roster.Stations[i]
}

func (d *Draft) checkOwn(station int) error {
	c := d.charter
	if station < 0 || station >= len(c.Stations) || c.Stations[station].Vacant() {
		return refuse("there is no station %d", station)
	}
	if s := &c.Stations[station]; s.Nation != d.nation {
		return refuse("only %s, which owns %s, can change it", c.Nations[s.Nation].Name, s.Name)
	}
	return nil
}

// checkUnused refuses the nation's own charter keys, and those that its processes have or began with.
// Other nations' are not looked at, since they could list any key.
func (d *Draft) checkUnused(key ed25519.PublicKey) error {
	n := &d.charter.Nations[d.nation]
	used := append([]ed25519.PublicKey{n.Key}, n.FormerKeys...)
	for _, r := range slices.Concat(n.Replicas, n.Roster.FirstReplicas) {
		used = append(used, r.Key)
	}
	for _, s := range slices.Concat(d.charter.Stations, d.charter.Founding().Stations) {
		if s.Nation == d.nation && !s.Vacant() {
			used = append(used, s.Key)
		}
	}
	if slices.ContainsFunc(used, func(other ed25519.PublicKey) bool { return other.Equal(key) }) {
		return refuse("that key is in use, or was; make another with `boreal keys new`")
	}
	return nil
}
