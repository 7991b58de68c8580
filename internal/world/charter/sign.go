package charter

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
)

// Fingerprint identifies the Accord. It covers everything but signatures and
// addresses, so a machine can be replaced without a new round of signing. An
// address needs no signature, because whoever answers there must prove its key.
func (c *Charter) Fingerprint() [32]byte {
	if sum := c.fingerprint.Load(); sum != nil {
		return *sum
	}
	var t transcript
	if c.SmallShares != "" { // a charter without the field keeps its fingerprint
		t.text("small shares", string(c.SmallShares))
	}
	t.text("boreal charter")
	t.text(c.Name)
	t.whole(int64(c.Version), c.Start.Unix(), c.UplinkBitS, c.DownlinkBitS, c.CutoffS, c.HorizonS)
	t.whole(int64(len(c.Nations)), int64(len(c.Stations)), int64(len(c.Satellites)))
	for _, n := range c.Nations {
		t.text(n.Name, string(n.Key))
		t.whole(n.Share, int64(len(n.Replicas)))
		for _, r := range n.Replicas {
			t.text(string(r.Key))
		}
	}
	for _, s := range c.Stations {
		t.text(s.Name, string(s.Key))
		t.whole(int64(s.Nation), int64(s.Antennas))
		t.real(s.LonDeg, s.LatDeg, s.MaskDeg)
	}
	for _, s := range c.Satellites {
		t.text(s.Name, string(s.Key), string(s.SealKey))
		t.whole(int64(s.Kind), s.Budget.EnergyJ, s.Budget.StorageMB, s.BatteryJ, s.ChargeW, s.RecorderMB, s.RetentionS)
		o := s.Orbit
		t.whole(o.Epoch.UnixNano())
		t.real(o.InclinationDeg, o.NodeDeg, o.Eccentricity, o.PerigeeDeg, o.AnomalyDeg, o.MotionRevDay, o.Drag)
	}
	// The first charters had none of these fields, and keep their fingerprints.
	for i, s := range c.Satellites {
		if s.Pilot != nil || s.Sensor != NoSensor || s.SlewS != 0 || s.LeastRate != (Budget{}) {
			t.whole(int64(i), int64(c.Pilot(i)), int64(s.Sensor), s.SlewS, s.LeastRate.EnergyJ, s.LeastRate.StorageMB)
		}
	}
	t.witnesses(c.Nations)
	sum := sha256.Sum256(t)
	c.fingerprint.Store(&sum)
	return sum
}

// A transcript encodes values unambiguously, whatever the file's layout was.
type transcript []byte

func (t *transcript) whole(values ...int64) {
	for _, v := range values {
		*t = binary.BigEndian.AppendUint64(*t, uint64(v))
	}
}

func (t *transcript) real(values ...float64) {
	for _, v := range values {
		if v == 0 {
			v = 0 // a file doesn't keep the sign of zero
		}
		t.whole(int64(math.Float64bits(v)))
	}
}

func (t *transcript) text(values ...string) {
	for _, v := range values {
		t.whole(int64(len(v)))
		*t = append(*t, v...)
	}
}

// signed is what a nation signs. The prefix keeps the signature from meaning
// anything else under the same key.
func (c *Charter) signed() []byte {
	sum := c.Fingerprint()
	return append([]byte("boreal charter signature\x00"), sum[:]...)
}

// Sign adds a nation's signature to the charter as it now stands.
func (c *Charter) Sign(nation int, key ed25519.PrivateKey) error {
	if nation < 0 || nation >= len(c.Nations) {
		return fmt.Errorf("the charter has no nation %d", nation)
	}
	if len(key) != ed25519.PrivateKeySize || !c.Nations[nation].Key.Equal(key.Public()) {
		return fmt.Errorf("this isn't the key that the charter lists for %s", c.Nations[nation].Name)
	}
	c.forgetDerived()
	for len(c.Signatures) < len(c.Nations) {
		c.Signatures = append(c.Signatures, nil)
	}
	c.Signatures[nation] = ed25519.Sign(key, c.signed())
	return nil
}

// HasSignatures reports whether any nation has signed the charter, as it stands or as it once was.
func (c *Charter) HasSignatures() bool {
	return slices.ContainsFunc(c.Signatures, func(signature []byte) bool { return len(signature) > 0 })
}

// Unsigned names the nations that have not signed the charter as it stands.
func (c *Charter) Unsigned() []string {
	var names []string
	message := c.signed()
	for i, n := range c.Nations {
		if i >= len(c.Signatures) || len(n.Key) != ed25519.PublicKeySize || !ed25519.Verify(n.Key, message, c.Signatures[i]) {
			names = append(names, n.Name)
		}
	}
	return names
}

// Verify checks that every nation has signed the charter as it stands.
func (c *Charter) Verify() error {
	if names := c.Unsigned(); len(names) > 0 {
		return fmt.Errorf("the charter is not signed by %s, or was changed since; each must run `boreal charter sign`",
			strings.Join(names, ", "))
	}
	return nil
}
