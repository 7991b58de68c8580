package launch

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"net"
	"net/netip"
	"strconv"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/world/charter"
)

// A Spread lays an Accord out over several machines. Each works out the same
// charter, keys and addresses from it, so nothing has to be copied between them.
// Each also has its own links, which delay what its replicas dial.
type Spread struct {
	Hosts  []string  // names or addresses, by which they reach each other
	Self   string    // the one that is this machine
	Port   int       // each machine keeps this one for its launcher, and uses those after it
	Secret string    // whoever knows it holds every key of the Accord
	Start  time.Time // of the mission clock. From then on a machine may stop, and rejoin with its folder
}

// place deals the processes to the machines in turn. With three machines or
// more, no two replicas of a nation share one.
func (s *Spread) place(c *charter.Charter, satellitesPerProcess int) {
	taken := make([]int, len(s.Hosts))
	on := func(turn int) string {
		host := turn % len(s.Hosts)
		taken[host]++
		return net.JoinHostPort(s.Hosts[host], strconv.Itoa(s.Port+taken[host]))
	}
	turn := 0
	for _, nation := range c.Nations {
		for i := range nation.Replicas {
			nation.Replicas[i].API, nation.Replicas[i].Address = on(turn), on(turn)
			turn++
		}
	}
	for i := range c.Stations {
		c.Stations[i].Address = on(turn)
		turn++
	}
	for i := range c.Satellites {
		c.Satellites[i].Address = on(turn + i/satellitesPerProcess)
	}
}

func (s *Spread) isHere(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == s.Self
}

// Token returns a password for some purpose, which every machine agrees on.
func (s *Spread) Token(purpose string) string { return token(s.Secret, purpose) }

func token(secret, purpose string) string {
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte("boreal token for " + purpose))
	return hex.EncodeToString(mac.Sum(nil)[:16])
}

// Preview returns the charter that Start would found on each machine of a
// Spread, and the way in to every nation. It starts nothing.
func Preview(config Config) (*charter.Charter, client.Profile, error) {
	var profile client.Profile
	c, _, tokens, err := draw(config)
	if err != nil {
		return nil, profile, err
	}
	for n, nation := range c.Nations {
		access := client.Access{Nation: n, Name: nation.Name, Token: tokens[n]}
		for _, replica := range nation.Replicas {
			endpoint := replica.API
			if at, err := netip.ParseAddrPort(endpoint); err == nil && at.Addr().IsLoopback() {
				endpoint = "http://" + endpoint // like any drill on one machine; the address is the caller's own
			}
			access.Endpoints, access.Keys = append(access.Endpoints, endpoint), append(access.Keys, replica.Key)
		}
		profile.Nations = append(profile.Nations, access)
	}
	return c, profile, nil
}
