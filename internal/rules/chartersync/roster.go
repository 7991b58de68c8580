package chartersync

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// MaxRosterBytes has room for every station that a nation may add, and hundreds of founding ones.
const MaxRosterBytes = 64 << 10

func rankOf(r *msg.Roster) charter.Rank { return charter.RankOf(r.Generation, r.Version) }

// Adopt returns the edition that a roster makes of c. That is c itself if c has one of that rank or higher.
func Adopt(c *charter.Charter, roster *msg.Signed) (*charter.Charter, error) {
	return Follow(c, &msg.Changes{Rosters: []*msg.Signed{roster}}, nil)
}

// openRoster checks a roster's signature. It returns nil for one that is no news.
func openRoster(c *charter.Charter, signed *msg.Signed) (*msg.Roster, error) {
	if len(signed.GetBody()) > MaxRosterBytes {
		return nil, fmt.Errorf("a roster may have at most %d bytes", MaxRosterBytes)
	}
	r, old := new(msg.Roster), errors.New("no news")
	err := msg.Accord(c.Fingerprint()).Open(signed, r, func() (ed25519.PublicKey, error) {
		if r.Nation < 0 || int(r.Nation) >= len(c.Nations) || c.Nations[r.Nation].KeyOf(r.Generation) == nil {
			return nil, errors.New("a roster of a nation, or under a key, that this edition of the charter lacks")
		}
		if rankOf(r) <= c.Nations[r.Nation].Roster.Rank {
			return nil, old
		}
		return c.Nations[r.Nation].KeyOf(r.Generation), nil
	})
	if errors.Is(err, old) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return r, nil
}

// adopt applies a roster to what the nation had when it joined, so it doesn't matter which rosters came between.
func adopt(c *charter.Charter, r *msg.Roster, signed *msg.Signed) (next *charter.Charter, err error) {
	next = c.Amended(func(next *charter.Charter) {
		n := &next.Nations[r.Nation]
		if n.Roster.Rank == 0 {
			n.Roster.FirstReplicas = n.Replicas
		}
		n.Roster.Rank, n.Roster.Body, n.Roster.Signature = rankOf(r), signed.GetBody(), signed.GetSignature()
		err = cmp.Or(setReplicas(n, r), setStations(next, r))
	})
	if err = cmp.Or(err, next.CheckOwn(int(r.Nation))); err != nil {
		return nil, err
	}
	return next, nil
}

func setReplicas(n *charter.Nation, r *msg.Roster) error {
	n.Replicas = slices.Clone(n.Roster.FirstReplicas)
	last := int32(-1)
	for _, entry := range r.Replicas {
		if entry.GetReplica() <= last || int(entry.Replica) >= len(n.Replicas) {
			return errors.New("a roster must list the nation's own replicas, once each and in order")
		}
		last = entry.Replica
		replica := &n.Replicas[last]
		replica.Address, replica.API = cmp.Or(entry.Address, replica.Address), cmp.Or(entry.Api, replica.API)
		if len(entry.Key) > 0 {
			replica.Key = entry.Key
		}
	}
	return nil
}

// setStations makes room for all the station numbers that the nation may use, so that no later roster shortens the
// list.
func setStations(c *charter.Charter, r *msg.Roster) error {
	nation, founding := int(r.Nation), c.Founding().Stations
	first := c.FirstAddedStation(nation)
	for i := len(c.Stations); i < first+charter.AddedStations; i++ {
		c.Stations = append(c.Stations, charter.Station{Nation: (i - len(founding)) / charter.AddedStations})
	}
	for i := range c.Stations {
		if c.Stations[i].Nation != nation {
			continue
		}
		if c.Stations[i] = (charter.Station{Nation: nation}); i < len(founding) {
			c.Stations[i] = founding[i]
		}
	}
	last := int32(-1)
	for _, entry := range r.Stations {
		if entry.GetStation() <= last || int(entry.Station) >= len(c.Stations) || c.Stations[entry.Station].Nation != nation {
			return errors.New("a roster must list the nation's own stations, once each and in order")
		}
		last = entry.Station
		s := &c.Stations[last]
		if int(last) >= first {
			s.Name, s.LonDeg, s.LatDeg, s.MaskDeg, s.Antennas = entry.Name, entry.LonDeg, entry.LatDeg, entry.MaskDeg, int(entry.Antennas)
		}
		if s.Vacant() {
			return errors.New("a station needs a name")
		}
		s.Address, s.Retired = cmp.Or(entry.Address, s.Address), entry.Retired
		if len(entry.Key) > 0 {
			s.Key = entry.Key
		}
	}
	return nil
}

// Describe says in a few words how a nation's replicas and stations differ between two editions.
func Describe(was, now *charter.Charter, nation int) string {
	const most = 8
	var changes []string
	compare := func(process string, newKey, moved bool) {
		if newKey {
			changes = append(changes, "a new key for "+process)
		}
		if moved {
			changes = append(changes, "a new address for "+process)
		}
	}
	for i, r := range now.Nations[nation].Replicas {
		old := was.Nations[nation].Replicas[i]
		compare(fmt.Sprint("replica ", i), !r.Key.Equal(old.Key), r.Address != old.Address || r.API != old.API)
	}
	for i, s := range now.Stations {
		switch {
		case s.Nation != nation || s.Vacant():
		case i >= len(was.Stations) || was.Stations[i].Vacant():
			changes = append(changes, "added "+s.Name)
		case s.Retired && !was.Stations[i].Retired:
			changes = append(changes, "retired "+s.Name)
		default:
			compare(s.Name, !s.Key.Equal(was.Stations[i].Key), s.Address != was.Stations[i].Address)
		}
	}
	if len(changes) > most {
		changes = append(changes[:most], fmt.Sprintf("and %d more", len(changes)-most))
	}
	return cmp.Or(strings.Join(changes, ", "), "signed again")
}
