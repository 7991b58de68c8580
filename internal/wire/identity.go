package wire

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"slices"

	"google.golang.org/grpc/peer"

	"accord.example/boreal/internal/rules/roster"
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

// A member is what the charter and its rosters say of one process.
type member struct {
	Identity
	address, api string
	key          ed25519.PublicKey
}

func lookUp(c *charter.Charter, id Identity) (member, error) {
	below := func(i, count int) bool { return 0 <= i && i < count }
	switch {
	case id.Role == Replica && below(id.Nation, len(c.Nations)) && below(id.Index, len(c.Nations[id.Nation].Replicas)):
		r := &c.Nations[id.Nation].Replicas[id.Index]
		return member{id, r.Address, r.API, r.Key}, nil
	case id.Role == Station && below(id.Index, len(c.Stations)) && !c.Stations[id.Index].OutOfService:
		s := &c.Stations[id.Index]
		return member{Identity{Station, s.Nation, id.Index}, s.Address, "", s.Key}, nil
	case id.Role == Satellite && below(id.Index, len(c.Satellites)):
		s := &c.Satellites[id.Index]
		return member{Identity{Satellite, 0, id.Index}, s.Address, "", s.Key}, nil
	}
	return member{}, fmt.Errorf("the charter has no %v", id)
}

// lists reports whether a key is a process's.
func lists(c *charter.Charter, id Identity, key ed25519.PublicKey) bool {
	m, err := lookUp(c, id)
	return err == nil && m.key.Equal(key)
}

// listingWith returns how a process was last listed with a key. A replica may start with one that has been replaced,
// because a thief may have done that, and partners must then still ask it about the nation's next charter key.
func listingWith(rosters *roster.Set, id Identity, key ed25519.PrivateKey) (member, error) {
	now, err := lookUp(rosters.Charter(), id)
	if err != nil {
		return now, err
	}
	listings := []charter.Replica{{Address: now.address, Key: now.key}}
	if id.Role == Replica {
		listings = rosters.History(id.Nation, id.Index)
	}
	for _, was := range slices.Backward(listings) {
		if len(key) == ed25519.PrivateKeySize && was.Key.Equal(key.Public()) {
			return member{now.Identity, was.Address, was.API, was.Key}, nil
		}
	}
	return now, fmt.Errorf("this isn't the key that the charter lists for %v; if a roster lists it, run `boreal roster save` on the charter's file", id)
}

// callerIn finds the process whose key a caller has proved. A roster may list a key of another nation's, so
// where several have that key, the name in the caller's certificate decides. A scan costs less than the
// handshake that asks for it, and spares each endpoint an index of its own.
func callerIn(c *charter.Charter, state tls.ConnectionState) (caller Identity, known bool) {
	key := provenKey(state)
	consider := func(id Identity, listed ed25519.PublicKey) {
		if key != nil && string(listed) == string(key) && (!known || id.String() == state.PeerCertificates[0].Subject.CommonName) {
			caller, known = id, true
		}
	}
	for n := range c.Nations {
		for r := range c.Nations[n].Replicas {
			consider(Identity{Replica, n, r}, c.Nations[n].Replicas[r].Key)
		}
	}
	for i, station := range c.Sites() {
		consider(Identity{Station, station.Nation, i}, station.Key)
	}
	for i := range c.Satellites {
		consider(Identity{Satellite, 0, i}, c.Satellites[i].Key)
	}
	return caller, known
}
