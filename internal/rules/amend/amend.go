// Package amend is how the nations change their charter while the Accord runs.
//
// Administrators sign an amendment. Once a quorum of nations has signed, their leaders agree by themselves on its
// place in the one sequence of rulings, and each ruling makes the next edition of the charter. The package promises
// that all who have the same number of rulings have the same ones, as long as less than a third of the nations in
// each electorate lie or have had their keys stolen.
//
// amend.go says what each kind of amendment does to the charter. council.go holds a nation's view of the open
// amendments, and ballots.go is the consensus on their order. ruling.go is how anyone checks the result. gift.go has
// the further step that a gift of a share needs. The models are spec/rulings.pml, spec/electorates.pml and
// spec/shares.pml.
package amend

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// MaxBytes bounds an amendment, since every satellite is sent every ruling.
const MaxBytes = 8 << 10

// MaxUpheld is how many motions one amendment can uphold, and still have room for the rest of any subject.
const MaxUpheld = 128

// ErrConflict means that an amendment doesn't fit the charter as it now is.
var ErrConflict = errors.New("it conflicts with the charter")

// ID names an amendment by its contents.
func ID(a *msg.Amendment) msg.Digest { return msg.DigestOf(a) }

// Check says why an amendment could not make the edition after c, if it could not.
func Check(c *charter.Charter, a *msg.Amendment) error {
	_, err := amended(c, a)
	return err
}

// CheckOrbit says what is wrong with the orbit of a satellite that an amendment adds. That takes floating point, in
// which processors may differ. So Check leaves it out, and each signer calls this outside its ledger.
func CheckOrbit(a *msg.Amendment) error {
	if add := a.GetAddSatellite(); add != nil {
		return UnpackSatellite(add).Orbit.Validate()
	}
	return nil
}

func amended(c *charter.Charter, a *msg.Amendment) (next *charter.Charter, err error) {
	switch {
	case a.SizeVT() > MaxBytes || !msg.Canonical(msg.Encode(a), new(msg.Amendment)):
		return nil, fmt.Errorf("it is over %d bytes, or has parts that this program does not know", MaxBytes)
	case len(a.GetReason()) > escrow.MaxReasonBytes:
		return nil, fmt.Errorf("its reason is longer than %d bytes", escrow.MaxReasonBytes)
	case carried(c, ID(a)):
		return nil, fmt.Errorf("%w: it has carried already", ErrConflict)
	}
	next = c.Amended(func(next *charter.Charter) { err = apply(next, a) })
	return next, err
}

// apply must depend only on the founding charter and its rulings, not on rosters, so that it does the same
// everywhere.
func apply(c *charter.Charter, a *msg.Amendment) error {
	switch subject := a.GetSubject().(type) {
	case *msg.Amendment_AddSatellite:
		return addSatellite(c, UnpackSatellite(subject.AddSatellite))
	case *msg.Amendment_RetireSatellite:
		return retireSatellite(c, int(subject.RetireSatellite.GetSatellite()))
	case *msg.Amendment_AdmitNation:
		return admitNation(c, subject.AdmitNation)
	case *msg.Amendment_ReplaceKey:
		return replaceKey(c, subject.ReplaceKey)
	case *msg.Amendment_Uphold:
		return uphold(c, subject.Uphold)
	case *msg.Amendment_GiveShare:
		return giveShare(c, subject.GiveShare)
	}
	return errors.New("it has no subject")
}

// Describe says in a few words what a checked amendment does. Any edition from the one before it will do.
func Describe(c *charter.Charter, a *msg.Amendment) string {
	switch subject := a.GetSubject().(type) {
	case *msg.Amendment_AddSatellite:
		return "add the satellite " + subject.AddSatellite.GetName()
	case *msg.Amendment_RetireSatellite:
		return "retire the satellite " + c.Satellites[subject.RetireSatellite.GetSatellite()].Name
	case *msg.Amendment_AdmitNation:
		return "admit " + subject.AdmitNation.GetName()
	case *msg.Amendment_ReplaceKey:
		if subject.ReplaceKey.GetNewLife() {
			return "grant a new life to " + c.Nations[subject.ReplaceKey.Nation].Name
		}
		return "replace the charter key of " + c.Nations[subject.ReplaceKey.GetNation()].Name
	case *msg.Amendment_Uphold:
		return fmt.Sprintf("uphold the last electorate's motions, %d of them", len(subject.Uphold.GetUpheld()))
	case *msg.Amendment_GiveShare:
		return describeGift(c, subject.GiveShare)
	}
	return "do nothing"
}

func addSatellite(c *charter.Charter, s charter.Satellite) error {
	if err := c.CheckNewSatellite(s); err != nil {
		return err
	}
	s.Electorate, s.Edition = c.ElectorateNumber(), c.Edition()+1
	c.Satellites = append(c.Satellites, s)
	return nil
}

func retireSatellite(c *charter.Charter, satellite int) error {
	switch {
	case satellite < 0 || satellite >= len(c.Satellites):
		return fmt.Errorf("the charter has no satellite %d", satellite)
	case c.Satellites[satellite].Retired:
		return fmt.Errorf("%w: %s is retired already", ErrConflict, c.Satellites[satellite].Name)
	}
	c.Satellites[satellite].Retired = true
	return nil
}

func admitNation(c *charter.Charter, admit *msg.AdmitNation) error {
	nation := charter.Nation{Name: admit.GetName(), Key: admit.GetKey()}
	for _, r := range admit.GetReplicas() {
		nation.Replicas = append(nation.Replicas, charter.Replica{Address: r.GetAddress(), API: r.GetApi(), Key: r.GetKey()})
	}
	if err := errors.Join(c.CheckNewNation(nation), succeed(c, admit.GetSuccession())); err != nil {
		return err
	}
	c.Nations = append(c.Nations, nation)
	return nil
}

func replaceKey(c *charter.Charter, replace *msg.ReplaceKey) error {
	if nation := int(replace.GetNation()); nation < 0 || nation >= len(c.Nations) {
		return fmt.Errorf("the charter has no nation %d", nation)
	}
	if replace.Mandate <= escrow.FirstMandate || replace.Mandate >= 1<<31 {
		return errors.New("it must name the nation's next mandate")
	}
	if err := errors.Join(c.CheckNewKey(replace.Key), succeed(c, replace.Succession)); err != nil {
		return err
	}
	n := &c.Nations[replace.Nation]
	n.FormerKeys, n.Key = append(slices.Clip(n.FormerKeys), n.Key), ed25519.PublicKey(replace.Key)
	if replace.NewLife {
		n.Life, n.LifeElectorate = n.Generation(), c.ElectorateNumber()
	}
	return nil
}

// SuccessionOf returns the Succession of an amendment that makes a new electorate, and otherwise nil.
func SuccessionOf(a *msg.Amendment) *msg.Succession {
	if a.GetAdmitNation() == nil && a.GetReplaceKey() == nil {
		return nil
	}
	return cmp.Or(a.GetAdmitNation().GetSuccession(), a.GetReplaceKey().GetSuccession(), new(msg.Succession))
}

// succeed ends the present electorate. The caller then changes its nations or keys.
func succeed(c *charter.Charter, s *msg.Succession) error {
	err := uphold(c, s)
	c.FormerElectorates = append(c.FormerElectorates, c.Electorate(c.ElectorateNumber()))
	return err
}

func uphold(c *charter.Charter, s *msg.Succession) error {
	if s.GetElectorate() != c.ElectorateNumber() {
		return fmt.Errorf("%w: another nation was admitted or another key replaced since it was written; propose it again", ErrConflict)
	}
	for i, id := range s.GetUpheld() {
		if len(id) != len(msg.Digest{}) || i > 0 && bytes.Compare(s.Upheld[i-1], id) >= 0 {
			return errors.New("it must name the motions that it upholds by their ids, in rising order")
		}
		c.Upheld = append(c.Upheld, [32]byte(id))
	}
	return nil
}

// PackSatellite is the text that adds a satellite, which must have its Shares.
func PackSatellite(s charter.Satellite) *msg.AddSatellite {
	return &msg.AddSatellite{
		Name: s.Name, Kind: int32(s.Kind), Orbit: pilot.Pack(s.Orbit), Shares: s.Shares, Pilot: int32(s.Pilot),
		EnergyJ: s.Budget.EnergyJ, StorageMb: s.Budget.StorageMB, Sensor: int32(s.Sensor), SlewS: s.SlewS,
		LeastJS: s.LeastRate.EnergyJ, LeastMbS: s.LeastRate.StorageMB, SceneKm: s.SceneKm,
		BatteryJ: s.BatteryJ, ChargeW: s.ChargeW, RecorderMb: s.RecorderMB, RetentionS: s.RetentionS,
		Address: s.Address, Key: s.Key, SealKey: s.SealKey,
	}
}

// UnpackSatellite undoes PackSatellite.
func UnpackSatellite(s *msg.AddSatellite) charter.Satellite {
	if s.GetOrbit() == nil {
		return charter.Satellite{Name: s.GetName()}
	}
	return charter.Satellite{
		Name: s.Name, Kind: charter.Kind(s.Kind), Orbit: pilot.Unpack(s.Orbit), Shares: s.Shares, Pilot: int(s.Pilot),
		Budget: charter.Budget{EnergyJ: s.EnergyJ, StorageMB: s.StorageMb}, Sensor: charter.Sensor(s.Sensor), SlewS: s.SlewS,
		LeastRate: charter.Budget{EnergyJ: s.LeastJS, StorageMB: s.LeastMbS}, SceneKm: s.SceneKm,
		BatteryJ: s.BatteryJ, ChargeW: s.ChargeW, RecorderMB: s.RecorderMb, RetentionS: s.RetentionS,
		Address: s.Address, Key: s.Key, SealKey: s.SealKey,
	}
}
