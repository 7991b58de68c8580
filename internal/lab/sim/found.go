package sim

import (
	"crypto/ed25519"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/charter"
)

// ampleBitS is an uplink that has room for all that a run can send.
const ampleBitS = 32_000

// found draws a charter, and starts all that it names. The fleet is tiny so that
// everyone's orders, deeds and faults meet on the same few satellites.
func (w *world) found() {
	nations := pick(w, 2, 3, 3, 3, 4, 5)
	if w.treacherous() {
		nations = 7
	} else if w.worldwide() {
		nations = worldwideNations
	}
	size := charter.Size{Nations: nations, Replicas: 1, Stations: nations + w.random.IntN(3), Satellites: pick(w, 2, 2, 3), Physical: w.physical()}
	for range nations {
		size.Shares = append(size.Shares, pick[int64](w, 1, 1, 2, 3))
	}
	if w.hasSmallShares() {
		size.Shares = w.drawSmallShares(nations)
	}
	c, err := charter.Draft(size)
	must(err)
	c.NameNearestWitnesses(w.roundTrip)
	c.HorizonS = pick[int64](w, 3, 3, 4, 4, 8) * escrow.HourS
	c.UplinkBitS = pick[int64](w, ampleBitS, ampleBitS, 2_000, 600)
	if w.Seed%4 == 1 { // so that data waits its turn, and some is erased
		c.DownlinkBitS, c.Satellites[0].RetentionS = 40_000_000, 2*escrow.HourS
	}
	w.start(c, size.Shares)
}

// start gives a draft its keys, and starts all that it names.
func (w *world) start(c *charter.Charter, shares []int64) {
	keys := new(charter.Keyring)
	for i := range c.Nations {
		keys.Nations = append(keys.Nations, w.newKey())
		c.Nations[i].Key, c.Nations[i].Replicas[0].Key = public(keys.Nations[i]), public(w.newKey())
	}
	for i := range c.Stations {
		c.Stations[i].Key = public(w.newKey())
	}
	for i := range c.Satellites {
		key := w.newKey()
		keys.Satellites = append(keys.Satellites, key)
		c.Satellites[i].Key, c.Satellites[i].SealKey = public(key), charter.SealKey(key).PublicKey().Bytes()
	}
	must(keys.SignAll(c))
	w.founding, c = c, w.withSpare(c, keys)

	// Another part of the orbits gives other passes, and some runs cross midnight.
	began := c.Start.Unix() + w.number(0, 48*escrow.HourS)
	w.charter, w.accord, w.sky = c, c.Fingerprint(), c.NewSky()
	w.record = &record.Record{Charter: c, Run: record.Run{Name: "simulation", Began: began, BeganUnixMs: began * 1000, Speed: speed}}
	w.tell("shares %v, %d stations, %d satellites, a horizon of %d h, %d bit/s up",
		shares, len(c.Stations), c.Founders(), c.HorizonS/escrow.HourS, c.UplinkBitS)

	for i := range c.Satellites {
		w.satellites = append(w.satellites, w.launch(onboard.Config{Charter: c, Satellite: i, Key: keys.Satellites[i]}))
	}
	for i := range c.Stations {
		w.stations = append(w.stations, w.newStation(i))
	}
	for i := range c.Nations {
		w.links = append(w.links, make([]link, len(c.Nations)))
		w.nations = append(w.nations, w.newNation(i, keys.Nations[i]))
	}
}

// drawSmallShares gives at least one share that is small, but seldom so small that a run would meet none of its pieces.
func (w *world) drawSmallShares(nations int) []int64 {
	shares := []int64{1, 100}
	for len(shares) < nations {
		shares = append(shares, pick[int64](w, 1, 1, 2, 30))
	}
	w.random.Shuffle(nations, func(i, j int) { shares[i], shares[j] = shares[j], shares[i] })
	return shares
}

func (w *world) newKey() ed25519.PrivateKey {
	seed := make([]byte, ed25519.SeedSize)
	for i := range seed {
		seed[i] = byte(w.random.Uint32())
	}
	return ed25519.NewKeyFromSeed(seed)
}

func public(key ed25519.PrivateKey) ed25519.PublicKey { return key.Public().(ed25519.PublicKey) }
