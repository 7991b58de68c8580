package wire

import (
	"context"
	"crypto/ed25519"
	"fmt"

	"google.golang.org/grpc/peer"

	"accord.example/boreal/internal/world/charter"
)

// Role is the kind of a process.
type Role int

// The roles. Zero is none of them, so that a forgotten check grants nothing.
const (
	Replica Role = iota + 1
	Station
	Satellite
)

// An Identity names one process of the charter. Index is the number of the
// replica within its nation, or of the station or satellite. A station's Nation
// is the one that the charter gives it, and a satellite's is 0; both are filled
// in for the caller, who need not set them.
type Identity struct {
	Role          Role
	Nation, Index int
}

func (id Identity) String() string {
	switch id.Role {
	case Replica:
		return fmt.Sprintf("replica %d of nation %d", id.Index, id.Nation)
	case Station:
		return fmt.Sprintf("station %d", id.Index)
	case Satellite:
		return fmt.Sprintf("satellite %d", id.Index)
	}
	return "nobody"
}

// Caller returns who made the call that a server's handler is serving. It
// says only who they are: the handler decides what they may do.
func Caller(ctx context.Context) (Identity, bool) {
	from, ok := peer.FromContext(ctx)
	if !ok {
		return Identity{}, false
	}
	info, ok := from.AuthInfo.(callerInfo)
	return info.caller, ok
}

// A member is what the charter says of one process.
type member struct {
	Identity
	address string
	key     ed25519.PublicKey
}

func lookUp(c *charter.Charter, id Identity) (member, error) {
	below := func(i, count int) bool { return 0 <= i && i < count }
	switch {
	case id.Role == Replica && below(id.Nation, len(c.Nations)) && below(id.Index, len(c.Nations[id.Nation].Replicas)):
		r := &c.Nations[id.Nation].Replicas[id.Index]
		return member{id, r.Address, r.Key}, nil
	case id.Role == Station && below(id.Index, len(c.Stations)):
		s := &c.Stations[id.Index]
		return member{Identity{Station, s.Nation, id.Index}, s.Address, s.Key}, nil
	case id.Role == Satellite && below(id.Index, len(c.Satellites)):
		s := &c.Satellites[id.Index]
		return member{Identity{Satellite, 0, id.Index}, s.Address, s.Key}, nil
	}
	return member{}, fmt.Errorf("the charter has no %v", id)
}

// holderOf finds the process that a key belongs to. A scan costs less than the
// handshake that asks for it, and spares each endpoint an index of its own.
func holderOf(c *charter.Charter, key ed25519.PublicKey) (Identity, bool) {
	for n := range c.Nations {
		for r, replica := range c.Nations[n].Replicas {
			if string(replica.Key) == string(key) {
				return Identity{Replica, n, r}, true
			}
		}
	}
	for i := range c.Stations {
		if string(c.Stations[i].Key) == string(key) {
			return Identity{Station, c.Stations[i].Nation, i}, true
		}
	}
	for i := range c.Satellites {
		if string(c.Satellites[i].Key) == string(key) {
			return Identity{Satellite, 0, i}, true
		}
	}
	return Identity{}, false
}
