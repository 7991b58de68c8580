package chain

import (
	"bytes"
	"crypto/ed25519"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Excerpt offers the entries of our own log after a position, or from the first that is kept, until one is not taken.
// It returns the unsigned head for the last that was, or nil.
func (l Log) Excerpt(r store.Reader, after uint64, take func(entry []byte) bool) (head *msg.Head) {
	for stretch := range l.stretches(r, after) { // in our own log each has one entry
		if !take(stretch.Entries[0]) {
			break
		}
		last := before(stretch).then(stretch.Entries...)
		head = &msg.Head{Nation: int32(l.Nation), Log: l.Kind, Position: last.position, Hash: last.hash[:]}
	}
	return head
}

// SignHead signs a head with the nation's charter key, and endorses it with its voices.
func SignHead(accord msg.Accord, head *msg.Head, key ed25519.PrivateKey, voices ...ed25519.PrivateKey) *msg.Signed {
	head.Endorsements = accord.Endorse(head, voices)
	return accord.Sign(key, head)
}

// Reached returns the position of a head that we signed for this very log, or 0 for anything else.
func (l Log) Reached(r store.Reader, c *charter.Charter, signed *msg.Signed) uint64 {
	head, err := l.open(c, signed)
	if err != nil || l.Lost(r, c, signed) {
		return 0
	}
	return head.Position
}

// A Ballot orders the ledgers that have signed heads of one log of changes.
type Ballot struct {
	Life uint32
	Site uint64
}

// BallotOf returns what a head says of its signer, and checks no signature.
func BallotOf(signed *msg.Signed) Ballot {
	claimed := new(msg.Head)
	if claimed.UnmarshalVT(signed.GetBody()) != nil {
		return Ballot{}
	}
	return Ballot{claimed.Life, claimed.Site}
}

// Below reports whether another ballot is higher.
func (b Ballot) Below(other Ballot) bool {
	return b.Life < other.Life || b.Life == other.Life && b.Site < other.Site
}

// Endorsed reports whether a head is of this log, and has our voice.
func (l Log) Endorsed(c *charter.Charter, signed *msg.Signed, voice ...ed25519.PublicKey) bool {
	head, err := l.open(c, signed)
	return err == nil && msg.Endorsed(head.Endorsements, voice)
}

// Has reports whether the log has some hash at a position.
func (l Log) Has(r store.Reader, position uint64, hash []byte) bool {
	ours, ok := l.at(r, position)
	return ok && bytes.Equal(ours.hash[:], hash)
}
