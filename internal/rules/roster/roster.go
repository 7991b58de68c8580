// Package roster works out which replicas and stations each nation has now, with their keys and addresses.
//
// A nation's roster is a hash chain of changes to what the charter lists. Each change bears the nation's charter key, and
// the keys that most of its replicas had before it. So anyone can check a chain with the charter alone, whoever brings it,
// and the thief of one machine can sign none.
//
// The exception is a change that brings in a new charter key, with the certificate of its grant. It may reclaim the
// roster: follow any version, with no replica's signature. That is the way back from a thief who had most keys.
//
// change.go checks one change, and this file chooses among chains. fleet.go lets the changes of the fleet travel with them. spec/roster.pml is the model.
package roster

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/fleet"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// ErrOutranked means that a chain neither extends the one that is held, nor outranks it.
var ErrOutranked = errors.New("another change of the roster came first")

// A Set has every nation's roster. It never changes.
type Set struct {
	founding, edition *charter.Charter
	chains            [][]link // by nation and version
	fleet             *fleet.Fleet
	digest            msg.Digest
}

// A link is one version of a roster. That of version 0 has only a head.
type link struct {
	head   *msg.RosterHead
	change *msg.RosterChange
	signed *msg.SignedRosterChange
}

// Founding returns the rosters with which the Accord began.
func Founding(c *charter.Charter) *Set {
	s := &Set{founding: c, edition: c, fleet: fleet.Founding(c)}
	for _, nation := range c.Nations {
		s.chains = append(s.chains, []link{{head: &msg.RosterHead{Key: nation.Key, Mandate: escrow.FirstMandate}}})
	}
	return s
}

// InFile returns the rosters that a charter's file has.
func InFile(c *charter.Charter) (*Set, error) {
	s, err := Founding(c).MergeEncoded(c.Rosters)
	if err != nil {
		return nil, fmt.Errorf("the charter's rosters are damaged: %w; delete that line, and run `boreal roster save` again", err)
	}
	return s, nil
}

// Charter returns the charter as the rosters have changed it.
func (s *Set) Charter() *charter.Charter { return s.edition }

// Founding returns the charter before any change of a roster or of the fleet.
func (s *Set) Founding() *charter.Charter { return s.founding }

// Digest is the same for two sets only if they have the same rosters. It is zero for the founding ones.
func (s *Set) Digest() msg.Digest { return s.digest }

// Head says how far a nation's roster has got.
func (s *Set) Head(nation int) *msg.RosterHead { return headOf(s.chains[nation]) }

func headOf(chain []link) *msg.RosterHead { return chain[len(chain)-1].head }

func (s *Set) nationsHeads() (heads []*msg.RosterHead) {
	for _, chain := range s.chains {
		heads = append(heads, headOf(chain))
	}
	return heads
}

// outranks decides between two chains of which neither extends the other. A later charter key wins. Under one key, a
// chain that the replicas carried over to it beats one that was reclaimed, as the thief of one machine could.
func outranks(a, b *msg.RosterHead) bool {
	if bytes.Equal(a.GetKey(), b.GetKey()) {
		return b.GetReclaimed() && !a.GetReclaimed()
	}
	return a.GetMandate() > b.GetMandate()
}

func passesThrough(chain []link, version uint32, digest []byte) bool {
	return int64(version) < int64(len(chain)) && bytes.Equal(chain[version].head.Digest, digest)
}

// News returns what a process with some heads lacks and would take, beginning with one nation's. It stops after the
// chain that takes it past mostBytes.
func (s *Set) News(heads []*msg.RosterHead, first, mostBytes int) (news []*msg.RosterChain) {
	for i := 0; i < len(s.chains) && mostBytes >= 0; i++ {
		nation := (first + i) % len(s.chains)
		chain, theirs := s.chains[nation], s.chains[nation][0].head
		if nation < len(heads) {
			theirs = heads[nation]
		}
		lacking := &msg.RosterChain{Nation: int32(nation)}
		if passesThrough(chain, theirs.GetVersion(), theirs.GetDigest()) {
			chain = chain[theirs.GetVersion():]
		} else if !outranks(headOf(chain), theirs) {
			continue
		}
		for _, link := range chain[1:] {
			lacking.Changes = append(lacking.Changes, link.signed)
		}
		if len(lacking.Changes) > 0 {
			news, mostBytes = append(news, lacking), mostBytes-lacking.SizeVT()
		}
	}
	return append(news, s.fleetNews(heads, mostBytes)...)
}

// Since returns all that another set lacks and would take.
func (s *Set) Since(other *Set) []*msg.RosterChain {
	if s.digest == other.digest {
		return nil
	}
	return s.News(other.Heads(), 0, math.MaxInt)
}

// All returns every change.
func (s *Set) All() []*msg.RosterChain { return s.News(nil, 0, math.MaxInt) }

// Merge returns the set with whatever is news in some chains, or s itself if nothing is. The error
// says why some were left out.
func (s *Set) Merge(offered ...*msg.RosterChain) (_ *Set, refused error) {
	chains, changed := slices.Clone(s.chains), false
	next := &Set{founding: s.founding, chains: chains, fleet: s.fleet}
	for _, offer := range offered[:min(len(offered), len(chains)+1)] {
		nation := int(offer.GetNation())
		if nation == ofFleet {
			refused = errors.Join(refused, next.extendFleet(offer.Fleet))
		} else if nation < 0 || nation >= len(chains) {
			refused = fmt.Errorf("a roster of nation %d, which the charter lacks", nation)
		} else if chain, err := s.follow(nation, chains[nation], offer.Changes); err != nil {
			refused = err
		} else if headOf(chain) != headOf(chains[nation]) {
			chains[nation], changed = chain, true
		}
	}
	if !changed && next.fleet == s.fleet {
		return s, refused
	}
	next.edition, next.digest = next.editionAfter(chains...), next.digestNow()
	return next, refused
}

// MergeEncoded is Merge for the bytes of a msg.Rosters.
func (s *Set) MergeEncoded(encoded []byte) (*Set, error) {
	rosters := new(msg.Rosters)
	if err := rosters.UnmarshalVT(encoded); err != nil {
		return s, err
	}
	return s.Merge(rosters.Chains...)
}

// follow returns the chain to go by, of one that is held and one that some changes make.
func (s *Set) follow(nation int, held []link, changes []*msg.SignedRosterChange) ([]link, error) {
	var d *draft
	for _, signed := range changes {
		change := new(msg.RosterChange)
		if err := msg.Decode(signed.GetChange().GetBody(), change); err != nil {
			return nil, err
		}
		if d == nil {
			if digest := msg.DigestOf(change); passesThrough(held, change.Version, digest[:]) {
				continue
			}
			if !passesThrough(held, change.Version-1, change.Previous) {
				return nil, ErrOutranked
			}
			d = s.draft(nation, held[:change.Version])
		}
		if err := d.add(change, signed); err != nil {
			return nil, err
		}
	}
	switch head := headOf(held); {
	case d == nil:
		return held, nil
	case passesThrough(d.chain, head.Version, head.Digest) || outranks(headOf(d.chain), head):
		return d.chain, nil
	}
	return nil, ErrOutranked
}

func (s *Set) editionAfter(chains ...[]link) *charter.Charter {
	edition := s.fleet.Charter().Edition()
	for _, chain := range chains {
		for _, link := range chain[1:] {
			apply(edition, link.change)
		}
	}
	return edition
}

// HasListed reports whether a key is or was in the charter or a roster.
func (s *Set) HasListed(key ed25519.PublicKey) bool {
	return hasListed(s.fleet.Charter(), key, s.chains...)
}

// History returns all that a replica has been listed as, the oldest first.
func (s *Set) History(nation, replica int) []charter.Replica {
	history := []charter.Replica{s.founding.Nations[nation].Replicas[replica]}
	for _, link := range s.chains[nation] {
		if listing := link.change.GetReplica(); listing != nil && int(listing.Number) == replica {
			history = append(history, relisted(history[len(history)-1], listing))
		}
	}
	return history
}

// ReplicaKeys returns, by replica, every key that a nation's have had.
func (s *Set) ReplicaKeys(nation int) [][]ed25519.PublicKey {
	keys := make([][]ed25519.PublicKey, len(s.founding.Nations[nation].Replicas))
	for replica := range keys {
		for _, was := range s.History(nation, replica) {
			keys[replica] = append(keys[replica], was.Key)
		}
		keys[replica] = slices.CompactFunc(keys[replica], func(a, b ed25519.PublicKey) bool { return a.Equal(b) })
	}
	return keys
}

// Changes returns a nation's, in order. The caller must not alter them.
func (s *Set) Changes(nation int) (changes []*msg.RosterChange) {
	for _, link := range s.chains[nation][1:] {
		changes = append(changes, link.change)
	}
	return changes
}
