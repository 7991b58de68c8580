package roster

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Propose makes a change the next of its nation's roster, and checks it. It returns the charter key that must sign.
func (s *Set) Propose(change *msg.RosterChange) (signer ed25519.PublicKey, err error) {
	nation := int(change.Nation)
	change.Version, change.Previous = s.Head(nation).Version+1, s.Head(nation).Digest
	if l := change.GetStation(); l.GetSite() != nil {
		l.Number = int32(nextStation(s.edition, nation))
	}
	head, err := s.draft(nation, s.chains[nation]).check(change)
	return head.GetKey(), err
}

// OpenProposal checks a nation's next change, which its charter key has signed and its replicas have yet to.
func (s *Set) OpenProposal(nation int, signed *msg.Signed) (*msg.RosterChange, error) {
	change := new(msg.RosterChange)
	err := msg.Decode(signed.GetBody(), change)
	if err == nil {
		_, err = s.draft(nation, s.chains[nation]).open(change, signed)
	}
	return change, err
}

// InForce reports whether the roster already is as a change would make it. So a request is safe to repeat.
func (s *Set) InForce(change *msg.RosterChange) bool {
	nation := int(change.Nation)
	same := func(was charter.Replica, l *msg.Listing) bool {
		now := relisted(was, l)
		return len(l.Key)+len(l.Address)+len(l.Api) > 0 && now.Address == was.Address && now.API == was.API && now.Key.Equal(was.Key)
	}
	switch does := change.Does.(type) {
	case *msg.RosterChange_Replica:
		replicas := s.edition.Nations[nation].Replicas
		return uint(does.Replica.Number) < uint(len(replicas)) && same(replicas[does.Replica.Number], does.Replica)
	case *msg.RosterChange_Station:
		for number, was := range s.edition.Sites() {
			meant := int(does.Station.Number) == number
			if site := does.Station.Site; site != nil {
				s := stationAt(site, nation)
				meant = s.Name == was.Name && s.LonDeg == was.LonDeg && s.LatDeg == was.LatDeg && s.MaskDeg == was.MaskDeg && s.Antennas == was.Antennas
			}
			if meant && was.Nation == nation {
				return same(charter.Replica{Address: was.Address, Key: was.Key}, does.Station)
			}
		}
	case *msg.RosterChange_RemoveStation:
		was := s.edition.Station(int(does.RemoveStation))
		return was.Nation == nation && was.OutOfService && was.Name != ""
	}
	return false
}

// NewGrants returns the rulings that have given a nation its present charter key, if that has yet to sign its roster.
func (s *Set) NewGrants(nation int, m *escrow.Mandates) (grants []*escrow.Ruling) {
	for _, ruling := range m.VoiceGrants(nation) {
		if isLater(ruling.Motion, s.Head(nation)) {
			grants = append(grants, ruling)
		}
	}
	return grants
}

// Reclaim undoes all that follows one version of a nation's roster. It needs a new charter key, and the grant of that among some others.
func (s *Set) Reclaim(version uint32, key ed25519.PrivateKey, grants []*msg.Certificate) (*Set, error) {
	for _, certificate := range grants {
		grant, err := escrow.OpenVoiceGrant(s.founding, certificate)
		if err != nil || !bytes.Equal(grant.Key, key.Public().(ed25519.PublicKey)) {
			continue
		}
		chain := s.chains[grant.Nation]
		if version > headOf(chain).Version {
			return nil, invalid("version", "give 0 to %d", headOf(chain).Version)
		}
		signed := msg.Accord(s.founding.Fingerprint()).Sign(key, &msg.RosterChange{
			Nation: grant.Nation, Version: version + 1, Previous: chain[version].head.Digest,
			Does: &msg.RosterChange_Grant{Grant: certificate}, Reclaims: true,
		})
		return s.Merge(&msg.RosterChain{Nation: grant.Nation, Changes: []*msg.SignedRosterChange{{Change: signed}}})
	}
	return nil, errors.New("no grant of that key is saved, or it has signed a roster already: have a new key voted for, and run `boreal roster save` at a nation that has heard")
}

// SignWith makes a nation's next change with no running replica. Among the keys must be the charter key that signed its last, and most replicas'.
func (s *Set) SignWith(keys []ed25519.PrivateKey, change *msg.RosterChange) (*Set, error) {
	signer, err := s.Propose(change)
	if err != nil {
		return nil, err
	}
	sign := func(public ed25519.PublicKey) *msg.Signed {
		if i := slices.IndexFunc(keys, func(key ed25519.PrivateKey) bool { return public.Equal(key.Public()) }); i >= 0 {
			return msg.Accord(s.founding.Fingerprint()).Sign(keys[i], change)
		}
		return nil
	}
	signed := &msg.SignedRosterChange{Change: sign(signer)}
	if signed.Change == nil {
		return nil, fmt.Errorf("none of the keys is that of the nation's mandate %d", s.Head(int(change.Nation)).Mandate)
	}
	for _, replica := range s.edition.Nations[change.Nation].Replicas {
		signed.ByReplicas = append(signed.ByReplicas, sign(replica.Key).GetSignature())
	}
	return s.Merge(&msg.RosterChain{Nation: change.Nation, Changes: []*msg.SignedRosterChange{signed}})
}

// Describe says what a change does.
func Describe(change *msg.RosterChange) string {
	listed := func(l *msg.Listing) string {
		var parts []string
		if len(l.Key) > 0 {
			parts = append(parts, "a new key")
		}
		if l.Address != "" {
			parts = append(parts, "the address "+l.Address)
		}
		if l.Api != "" {
			parts = append(parts, "the API address "+l.Api)
		}
		return strings.Join(parts, " and ")
	}
	switch does := change.Does.(type) {
	case *msg.RosterChange_Replica:
		return fmt.Sprintf("replica %d gets %s", does.Replica.Number, listed(does.Replica))
	case *msg.RosterChange_Station:
		if l := does.Station; l.Site != nil && !stationAt(l.Site, 0).HasAntenna() {
			return fmt.Sprintf("station %d, %s, is added at %s, with no antenna", l.Number, l.Site.Name, l.Address)
		} else if l.Site != nil {
			return fmt.Sprintf("station %d, %s, is added at %s", l.Number, l.Site.Name, l.Address)
		}
		return fmt.Sprintf("station %d gets %s", does.Station.Number, listed(does.Station))
	case *msg.RosterChange_RemoveStation:
		return fmt.Sprintf("station %d is removed", does.RemoveStation)
	}
	if change.Reclaims {
		return "a new charter key reclaims the roster"
	}
	return "a new charter key takes over"
}
