// Package fleet works out which satellites the Accord has now.
//
// A change adds some, which take the next numbers, or retires some, which keep theirs. A majority's votes decide on it
// (votes.go), and it counts once it has a place in the sequence of rulings. So every process that has the first so many
// changes has the same fleet. A ruling proves itself, whoever brings it. The charter's fingerprint stays, and so does
// each nation's share of every satellite.
package fleet

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/rules/sequence"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// MaxChangeBytes is room for about 150 new satellites.
const MaxChangeBytes = 32 << 10

// A Fleet is the founding satellites and the changes so far. It never changes.
type Fleet struct {
	edition *charter.Charter
	rulings []Ruling
}

// A Ruling is a change that has carried.
type Ruling struct {
	Change  *msg.FleetChange
	Assents *msg.Assents
}

// Founding returns the fleet with which the Accord began.
func Founding(c *charter.Charter) *Fleet { return &Fleet{edition: c} }

// Charter returns the charter with these satellites.
func (f *Fleet) Charter() *charter.Charter { return f.edition }

// Rulings returns them in order. The caller must not alter them.
func (f *Fleet) Rulings() []Ruling { return f.rulings }

// Next is the number of the next change.
func (f *Fleet) Next() uint32 { return uint32(len(f.rulings)) + 1 }

// Extend returns the fleet after a ruling, or f itself if that is not the next one.
func (f *Fleet) Extend(assents *msg.Assents) (*Fleet, error) {
	change := ChangeIn(assents.GetSubject())
	if change.GetNumber() != f.Next() {
		return f, nil
	}
	assents, err := sequence.OpenRuling(f.edition, assents)
	if err == nil {
		err = f.Check(change)
	}
	if err != nil {
		return f, fmt.Errorf("a change of the fleet: %w", err)
	}
	return &Fleet{f.edition.WithFleet(Added(change), change.Retire, change.RetireAt), append(slices.Clip(f.rulings), Ruling{change, assents})}, nil
}

// Check reports what is wrong with the form of a next change. Each voter has also made charter.CheckAdded, which takes floating point.
func (f *Fleet) Check(change *msg.FleetChange) error {
	const lastTime = 1 << 37
	switch c := f.edition; {
	case len(change.Add)+len(change.Retire) == 0:
		return errors.New("it must add or retire a satellite")
	case change.SizeVT() > MaxChangeBytes || len(c.Satellites)+len(change.Add) > charter.MaxSatellites:
		return errors.New("it names too many satellites")
	case (len(change.Retire) > 0) != (change.RetireAt != 0) || change.RetireAt < 0 || change.RetireAt > lastTime:
		return errors.New("a retirement, and nothing else, needs a time")
	}
	for i, satellite := range change.Retire {
		if satellite < 0 || int(satellite) >= len(f.edition.Satellites) || i > 0 && satellite <= change.Retire[i-1] {
			return errors.New("the satellites to retire must exist, in rising order")
		}
	}
	for _, s := range change.Add {
		if kind := charter.Kind(s.GetKind()); kind != charter.Imaging && kind != charter.Relay || s.GetElements() == nil ||
			s.Pilot < 0 || int(s.Pilot) >= len(f.edition.Nations) ||
			len(s.Amounts) != len(new(charter.Satellite).Amounts()) {
			return errors.New("a new satellite is malformed")
		}
	}
	for _, s := range Added(change) {
		if len(s.Key) != ed25519.PublicKeySize {
			return fmt.Errorf("the key of %.64q must be an Ed25519 public key, of %d bytes", s.Name, ed25519.PublicKeySize)
		} else if err := s.Orbit.CheckRanges(); err != nil {
			return fmt.Errorf("the orbit of %.64q: %w", s.Name, err)
		}
	}
	return nil
}

// ID names a change by its contents.
func ID(change *msg.FleetChange) msg.Digest { return msg.DigestOf(change) }

// Subject encodes a change for the sequence.
func Subject(change *msg.FleetChange) []byte {
	return msg.Encode(&msg.Subject{Is: &msg.Subject_Fleet{Fleet: change}})
}

// ChangeIn undoes Subject. It returns nil for anything else.
func ChangeIn(encoded []byte) *msg.FleetChange {
	subject := new(msg.Subject)
	if msg.Decode(encoded, subject) != nil {
		return nil
	}
	return subject.GetFleet()
}

// Listing describes a satellite for a change. It must name its pilot.
func Listing(s charter.Satellite) *msg.AddedSatellite {
	listing := &msg.AddedSatellite{
		Name: s.Name, Kind: int32(s.Kind), Sensor: int32(s.Sensor), Pilot: int32(*s.Pilot), Address: s.Address, Key: s.Key, SealKey: s.SealKey,
		Elements: pilot.Pack(s.Orbit),
	}
	for _, amount := range s.Amounts() {
		listing.Amounts = append(listing.Amounts, *amount.Value)
	}
	return listing
}

// Added undoes Listing, for a change that has passed Check.
func Added(change *msg.FleetChange) []charter.Satellite {
	added := make([]charter.Satellite, len(change.Add))
	for i, l := range change.Add {
		added[i] = charter.Satellite{
			Name: l.Name, Kind: charter.Kind(l.Kind), Sensor: charter.Sensor(l.Sensor), Pilot: new(int(l.Pilot)), Address: l.Address, Key: l.Key, SealKey: l.SealKey,
			Orbit: pilot.Unpack(l.Elements),
		}
		for j, amount := range added[i].Amounts() {
			*amount.Value = l.Amounts[j]
		}
	}
	return added
}

// Describe puts a change into words, for the audit trail.
func Describe(change *msg.FleetChange) string {
	return fmt.Sprintf("change %d of the fleet (%s), which adds %d satellites and retires %d", change.Number, ID(change), len(change.Add), len(change.Retire))
}
