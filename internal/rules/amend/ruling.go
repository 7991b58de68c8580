package amend

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const (
	assentBytes = 128 // at most, with its signature
	// MaxRulingBytes has room for any text, and the assents of the largest quorum.
	MaxRulingBytes = MaxBytes + assentBytes*charter.MaxNations
)

// ErrNotYet means that a ruling follows others that have not come.
var ErrNotYet = errors.New("earlier rulings have not come yet")

// Adopt returns the edition that an encoded ruling makes of c. That is c itself if c already has the ruling.
func Adopt(c *charter.Charter, encoded []byte) (*charter.Charter, error) {
	ruling, first, err := parse(encoded)
	if err != nil {
		return c, err
	}
	if edition := int64(first.Edition); edition <= int64(c.Edition()) {
		return c, nil
	} else if edition > int64(c.Edition())+1 {
		return c, ErrNotYet
	}
	bare, _, err := openQuorum(c, ruling, msg.Assent_COMMIT)
	if err != nil {
		return c, fmt.Errorf("ruling %d: %w", first.Edition, err)
	}
	next, err := amended(c, bare.Amendment)
	if err != nil {
		return c, fmt.Errorf("ruling %d: %w", first.Edition, err)
	}
	next.Rulings = append(next.Rulings, charter.Ruling{Amendment: ID(bare.Amendment), Encoded: msg.Encode(bare)})
	return next, nil
}

func parse(encoded []byte) (*msg.Ruling, *msg.Assent, error) {
	ruling, first := new(msg.Ruling), new(msg.Assent)
	if len(encoded) > MaxRulingBytes || msg.Decode(encoded, ruling) != nil || len(ruling.Assents) == 0 || msg.Decode(ruling.Assents[0].GetBody(), first) != nil {
		return nil, nil, errors.New("a malformed ruling")
	}
	return ruling, first, nil
}

// ClaimedEdition returns the edition that a ruling says it makes, or 0. It checks nothing.
func ClaimedEdition(encoded []byte) uint32 {
	_, first, _ := parse(encoded)
	return first.GetEdition()
}

// Follow adopts rulings in order, and returns the last edition that it could make.
func Follow(c *charter.Charter, rulings ...[]byte) (_ *charter.Charter, err error) {
	for i := 0; i < len(rulings) && err == nil; i++ {
		c, err = Adopt(c, rulings[i])
	}
	return c, err
}

// Since returns the rulings that an earlier edition lacks, as many as fit in so many bytes and in a segment.
func Since(c *charter.Charter, edition, maxBytes int) (rulings [][]byte) {
	for _, r := range c.Rulings[min(max(edition, 0), c.Edition()):] {
		if maxBytes -= len(r.Encoded); maxBytes < 0 || len(rulings) == msg.MaxSegmentRulings {
			break
		}
		rulings = append(rulings, r.Encoded)
	}
	return rulings
}

// Text returns the amendment that made one of the charter's editions, from 1 up to its own.
func Text(c *charter.Charter, edition int) *msg.Amendment { return rulingOf(c, edition).Amendment }

// QuorumOf returns how many nations had to commit the ruling that made an edition.
func QuorumOf(c *charter.Charter, edition int) (nations int) {
	for _, signed := range rulingOf(c, edition).Assents {
		if a := new(msg.Assent); a.UnmarshalVT(signed.Body) == nil && a.Step == msg.Assent_COMMIT {
			nations++
		}
	}
	return nations
}

func rulingOf(c *charter.Charter, edition int) *msg.Ruling {
	ruling := new(msg.Ruling)
	_ = ruling.UnmarshalVT(c.Rulings[edition-1].Encoded) // Adopt wrote it
	return ruling
}

// FirstWith returns the first edition of c that has a nation.
func FirstWith(c *charter.Charter, nation int) *charter.Charter {
	first := c.Founding()
	for i := 0; i < c.Edition() && nation >= len(first.Nations); i++ {
		first, _ = Adopt(first, c.Rulings[i].Encoded) // as it was adopted before
	}
	return first
}

// Enact makes a ruling at once, from the charter keys of a quorum, by nation. It is for tests, since nobody else has
// all those keys.
func Enact(c *charter.Charter, a *msg.Amendment, keys []ed25519.PrivateKey) []byte {
	ruling, id := &msg.Ruling{Amendment: a}, ID(a)
	if gift := a.GetGiveShare(); gift != nil {
		ruling.Pledge = msg.Accord(c.Fingerprint()).Sign(keys[gift.Giver], PledgeOf(c, a))
	}
	for nation, key := range keys {
		if key != nil {
			commit := &msg.Assent{Step: msg.Assent_COMMIT, Nation: int32(nation), Amendment: id[:], Edition: uint32(c.Edition()) + 1, Ballot: 1}
			ruling.Assents = append(ruling.Assents, msg.Accord(c.Fingerprint()).Sign(key, commit))
		}
	}
	return msg.Encode(ruling)
}

// openQuorum checks that a quorum took one step, in one ballot, to make an amendment the next
// edition, and that a gift has its pledge. It returns just enough of their assents, without padding.
func openQuorum(c *charter.Charter, r *msg.Ruling, step msg.Assent_Step) (bare *msg.Ruling, ballot uint32, err error) {
	if r.GetAmendment() == nil || len(r.Assents) < c.Quorum() {
		return nil, 0, fmt.Errorf("it needs a text and the assents of %d nations", c.Quorum())
	}
	bare = &msg.Ruling{Amendment: r.Amendment}
	if bare.Pledge, err = openPledge(c, r); err != nil {
		return nil, 0, err
	}
	id, counted, edition := ID(r.Amendment), map[int32]bool{}, c.Edition()+1
	if step == msg.Assent_SIGN {
		edition = 0
	}
	for i, signed := range r.Assents[:c.Quorum()] {
		a, err := openAssent(c, signed)
		if err != nil {
			return nil, 0, err
		}
		if i == 0 {
			ballot = a.Ballot
		}
		if a.Step != step || a.Ballot != ballot || int(a.Edition) != edition || !bytes.Equal(a.Amendment, id[:]) || counted[a.Nation] {
			return nil, 0, errors.New("its assents don't agree")
		}
		counted[a.Nation], bare.Assents = true, append(bare.Assents, signed.Bare())
	}
	return bare, ballot, nil
}

// openAssent checks an assent's form, and that it bears its nation's key in this edition.
func openAssent(c *charter.Charter, signed *msg.Signed) (*msg.Assent, error) {
	a := new(msg.Assent)
	err := msg.Accord(c.Fingerprint()).Open(signed, a, func() (ed25519.PublicKey, error) {
		if !wellFormed(c, a) || !msg.Canonical(signed.GetBody(), a) {
			return nil, errors.New("a malformed assent")
		}
		return c.Nations[a.Nation].Key, nil
	})
	return a, err
}

func wellFormed(c *charter.Charter, a *msg.Assent) bool {
	return a.Nation >= 0 && int(a.Nation) < len(c.Nations) && len(a.Amendment) == len(msg.Digest{}) && a.Step >= msg.Assent_SIGN && a.Step <= msg.Assent_PLEDGE
}

func carried(c *charter.Charter, id msg.Digest) bool { return EditionOf(c, id) > 0 }

// EditionOf returns the edition that an amendment made, or 0 if c doesn't have it.
func EditionOf(c *charter.Charter, id msg.Digest) int {
	return 1 + slices.IndexFunc(c.Rulings, func(r charter.Ruling) bool { return r.Amendment == id })
}
