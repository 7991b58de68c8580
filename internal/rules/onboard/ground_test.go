package onboard

import (
	"cmp"
	"crypto/ed25519"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/onboard/onboardtest"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A ground is three nations with one imager, and all their keys. Nation n is
// dealt seconds 20n to 20n+19 of each minute, and 84,000 J and 42,666 MB an hour.
type ground struct {
	charter *charter.Charter
	keys    *charter.Keyring
	accord  msg.Accord
	start   int64
}

func newGround(t testing.TB) *ground { return newGroundOf(t, 3) }

func newGroundOf(t testing.TB, nations int) *ground {
	t.Helper()
	c, keys, err := charter.Reference(charter.Size{Nations: nations, Stations: 3, Satellites: 6})
	if err != nil {
		t.Fatal(err)
	}
	return &ground{charter: c, keys: keys, accord: c.Fingerprint(), start: c.Start.Unix()}
}

func (g *ground) config() Config { return Config{Charter: g.charter, Key: g.keys.Satellites[0]} }

func (g *ground) boot(t testing.TB, id uint64, now int64, disk Disk) (*Computer, Output) {
	t.Helper()
	c, out, err := Boot(g.config(), id, now, disk)
	if err != nil {
		t.Fatal(err)
	}
	return c, out
}

// checkedOut starts boot 0 on an empty disk, and has every owner give it the time.
func (g *ground) checkedOut(t testing.TB, now int64) (*Computer, Output) {
	c, out := g.boot(t, 0, now, nil)
	for _, segment := range onboardtest.Greetings(g.charter, g.keys, 0, 0, now) {
		c.Receive(Moment{Now: now}, segment)
	}
	return c, out
}

func (g *ground) key(nation int, mandate uint32) ed25519.PrivateKey {
	if mandate == escrow.FirstMandate {
		return g.keys.Nations[nation]
	}
	seed := [ed25519.SeedSize]byte{byte(nation), byte(mandate)}
	return ed25519.NewKeyFromSeed(seed[:])
}

// sign signs a segment under its nation's first mandate. One with no date is from the start.
func (g *ground) sign(s *msg.Segment) *msg.Signed {
	s.Mandate, s.Written = escrow.FirstMandate, cmp.Or(s.Written, g.start)
	return g.accord.Sign(g.keys.Nations[s.Nation], s)
}

// deed signs a deed as nation 1, and as its witnesses.
func (g *ground) deed(d *msg.Deed) *msg.Signed {
	return escrow.SignAsAll(g.charter, g.keys, 1, g.keys.Nations[1], msg.Encode(d))
}

func (g *ground) certify(kind msg.Motion_Kind, nation int, mandate uint32, voters ...int) *msg.Certificate {
	motion := &msg.Motion{Kind: kind, Nation: int32(nation), Mandate: mandate}
	if kind == msg.Motion_GRANT {
		motion.Key = g.key(nation, mandate).Public().(ed25519.PublicKey)
	}
	return g.carry(motion, voters...)
}

func (g *ground) carry(motion *msg.Motion, voters ...int) *msg.Certificate {
	certificate := new(msg.Certificate)
	for _, voter := range voters {
		vote := &msg.Vote{Motion: motion, Voter: int32(voter), LastHour: g.start/escrow.HourS + 72}
		certificate.Votes = append(certificate.Votes, g.accord.Sign(g.keys.Nations[voter], vote))
	}
	return certificate
}

// command is one second of nation 0's. Higher serials come later.
func (g *ground) command(serial uint64) *msg.Command {
	i := int64(serial)
	return &msg.Command{
		Order: serial, Mandate: escrow.FirstMandate, LaneNumber: serial,
		Start: g.start + 600 + i/20*60 + i%20, DurationS: 1, EnergyJ: 50, StorageMb: 25,
	}
}

func (g *ground) open(t testing.TB, r Report) *msg.Report {
	t.Helper()
	report := new(msg.Report)
	if err := g.accord.Open(r.Signed, report, func() (ed25519.PublicKey, error) { return g.charter.Satellites[0].Key, nil }); err != nil {
		t.Fatal(err)
	}
	return report
}

// runUntil wakes the computer punctually for each window up to a time.
func runUntil(c *Computer, until int64, each func(Output)) {
	for next, ok := c.Next(); ok && next <= until; next, ok = c.Next() {
		each(c.Advance(Moment{Now: next}))
	}
	each(c.Advance(Moment{Now: until}))
}
