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

// Caller returns who made the call that a server's handler is serving. That
// caller may use the method, or the handler would not have been called.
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
		if !s.InService() {
			return member{}, fmt.Errorf("%v is not in service", id)
		}
		return member{Identity{Station, s.Nation, id.Index}, s.Address, s.Key}, nil
	case id.Role == Satellite && below(id.Index, len(c.Satellites)):
		s := &c.Satellites[id.Index]
		return member{Identity{Satellite, 0, id.Index}, s.Address, s.Key}, nil
	}
	return member{}, fmt.Errorf("the charter has no %v", id)
}

// holderOf finds the process that a key belongs to. A nation's roster may list another's key as its
// own, so the name that the holder gives comes first. A scan costs less than the handshake that asks
// for it, and spares each endpoint an index of its own.
func holderOf(c *charter.Charter, key ed25519.PublicKey, name string) (holder Identity, known bool) {
	consider := func(id Identity, listed ed25519.PublicKey) {
		if string(listed) == string(key) && (!known || id.String() == name) {
			holder, known = id, true
		}
	}
	for n := range c.Nations {
		for r, replica := range c.Nations[n].Replicas {
			consider(Identity{Replica, n, r}, replica.Key)
		}
	}
	for i := range c.Stations {
		if s := &c.Stations[i]; s.InService() {
			consider(Identity{Station, s.Nation, i}, s.Key)
		}
	}
	for i := range c.Satellites {
		consider(Identity{Satellite, 0, i}, c.Satellites[i].Key)
	}
	return holder, known
}
