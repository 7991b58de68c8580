package charter

import (
	"crypto/ed25519"
	"slices"
	"strings"
)

// An amended charter is a new value, called an edition. It keeps the founding fingerprint, and only gifts change its
// deal. Its lists only grow, so a number means the same in every edition that has it.

// A Ruling is an amendment that has carried, with the nations' assents. Package amend reads and checks them.
type Ruling struct {
	Amendment [32]byte // the digest of its text
	Encoded   []byte
}

// An Electorate is the charter key of each nation. Admitting a nation or replacing a key makes the
// next one. The founding electorate is number 0.
type Electorate []ed25519.PublicKey

// Majority is the least number of its nations that is more than half of them.
func (e Electorate) Majority() int { return len(e)/2 + 1 }

// Edition counts the rulings that the charter has.
func (c *Charter) Edition() int { return len(c.Rulings) }

// Founding returns the charter as the nations first signed it.
func (c *Charter) Founding() *Charter {
	if c.founding == nil {
		return c
	}
	return c.founding
}

// Amended returns a copy with some changes. The copy has its own lists of nations, stations and
// satellites, so change may assign to their fields. It may append to any other list of the
// charter's own. A list within a nation or a satellite must be replaced, and never written to.
func (c *Charter) Amended(change func(next *Charter)) *Charter {
	next := &Charter{
		Version: c.Version, Name: c.Name, Start: c.Start, Signatures: c.Signatures,
		UplinkBitS: c.UplinkBitS, DownlinkBitS: c.DownlinkBitS, CutoffS: c.CutoffS, HorizonS: c.HorizonS,
		Nations: slices.Clone(c.Nations), Stations: slices.Clone(c.Stations), Satellites: slices.Clone(c.Satellites),
		Rulings: slices.Clip(c.Rulings), FormerElectorates: slices.Clip(c.FormerElectorates), Upheld: slices.Clip(c.Upheld),
		Gifts: slices.Clip(c.Gifts), founding: c.Founding(),
	}
	change(next)
	return next
}

// Quorum is the least number of nations that is more than two thirds of them. A ruling needs so many.
func (c *Charter) Quorum() int { return 2*len(c.Nations)/3 + 1 }

// ElectorateNumber is that of the nations and keys in this edition.
func (c *Charter) ElectorateNumber() uint32 { return uint32(len(c.FormerElectorates)) }

// Electorate returns one by its number, or nil if that is later than this edition's.
func (c *Charter) Electorate(number uint32) (keys Electorate) {
	if number < c.ElectorateNumber() {
		return c.FormerElectorates[number]
	}
	if number == c.ElectorateNumber() {
		for _, nation := range c.Nations {
			keys = append(keys, nation.Key)
		}
	}
	return keys
}

// FirstKey is the charter key with which the nation joined, which is that of its first mandate.
func (n *Nation) FirstKey() ed25519.PublicKey {
	if len(n.FormerKeys) > 0 {
		return n.FormerKeys[0]
	}
	return n.Key
}

// CheckNewNation reports what is wrong with a nation that would be admitted.
//
// Like the two checks below, it looks at nothing that a nation can change by itself. So it says the
// same to all who have the same rulings.
func (c *Charter) CheckNewNation(n Nation) error {
	p := &problems{beside: c}
	p.within("the charter", "the number of nations", int64(len(c.Nations))+1, 1, MaxNations)
	n.Share = 1
	p.nation("the new nation", n)
	return p.err()
}

// CheckNewSatellite reports what is wrong with a satellite that would be added.
func (c *Charter) CheckNewSatellite(s Satellite) error {
	const where = "the new satellite"
	p := &problems{beside: c}
	p.within("the charter", "the number of satellites", int64(len(c.Satellites))+1, 1, maxSatellites)
	if err := s.Orbit.CheckRanges(); err != nil {
		p.add(where, "orbit: %w", err)
	}
	p.satellite(where, s)
	p.instrument(where, s)
	p.within(where, "pilot", int64(s.Pilot), 0, int64(len(c.Nations))-1)
	if len(s.Shares) > len(c.Nations) || !slices.ContainsFunc(s.Shares, func(share int64) bool { return share > 0 }) {
		p.add(where, "some of the charter's nations, and no others, must have shares of it")
	}
	for _, share := range s.Shares {
		p.within(where, "a share", share, 0, maxShare)
	}
	return p.err()
}

// CheckNewKey reports what is wrong with a charter key that would replace another.
func (c *Charter) CheckNewKey(key ed25519.PublicKey) error {
	p := &problems{beside: c}
	p.key("the new key", key)
	return p.err()
}

// holder finds the nation or satellite that has, or once had, a name or a key. It scans, since building an index
// would cost far more, and a hostile partner can have many amendments checked.
func (c *Charter) holder(what, value string) (name string, found bool) {
	has := func(noun, name string, key ed25519.PublicKey) bool {
		return what == "key" && string(key) == value || what == noun && strings.EqualFold(name, value)
	}
	for i := range c.Nations {
		n := &c.Nations[i]
		if has("nation name", n.Name, n.Key) {
			return n.Name, true
		}
		if slices.ContainsFunc(n.FormerKeys, func(key ed25519.PublicKey) bool { return has("", "", key) }) {
			return "an earlier key of " + n.Name, true
		}
	}
	for i := range c.Satellites {
		if s := &c.Satellites[i]; has("satellite name", s.Name, s.Key) {
			return s.Name, true
		}
	}
	return "", false
}
