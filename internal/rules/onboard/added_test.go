package onboard

import (
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

func TestAnAddedSatelliteKeepsRevocationsThatTogetherCoverEveryFounder(t *testing.T) {
	g, disk := newGround(t), Disk{}
	config := Config{Charter: g.charter.WithFleet(g.charter.Satellites[:1], nil, 0), Satellite: len(g.charter.Satellites), Key: g.keys.Satellites[0]}
	for boot, named := range [][]int32{{0, 1, 2}, {3, 4, 5}} {
		c, out, err := Boot(config, uint64(boot), g.start, disk)
		if err != nil {
			t.Fatal(err)
		}
		disk.Apply(out.Save)
		revocation := g.carry(&msg.Motion{Mandate: escrow.FirstMandate, Satellites: named}, 1, 2)
		segment := &msg.Segment{Nation: 1, Satellite: int32(config.Satellite), Boot: uint64(boot), Certificates: []*msg.Certificate{revocation}}
		disk.Apply(c.Receive(Moment{Now: g.start}, g.sign(segment)).Save)
		if _, live := c.mandates.Current(0, config.Satellite); live != (boot == 0) {
			t.Fatalf("after the revocation on %v, the mandate is live: %t", named, live)
		}
	}
}
