// Frozen at version 40, as commit d0f5ced has it. Do not edit: see package compat.

package chain

import (
	"bytes"
	"crypto/ed25519"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Only a log's owner can sign the checkpoint at which a reader starts who is further behind than
// the log reaches. So the owner sends its present one along with its chunks, and each copy keeps the
// newest, and the entries after it. A relay can then make a reader skip only what the owner would.

// checkpoint returns the newest checkpoint that our copy has. If there is none, it is nil and its head is empty.
func (l Log) checkpoint(r store.Reader) (*msg.Signed, *msg.Head) {
	value, ok := r.Get(l.key(partCheckpoint))
	if !ok {
		return nil, new(msg.Head)
	}
	signed := decode(value, new(msg.Signed))
	return signed, decode(signed.Body, new(msg.Head))
}

// consider takes the checkpoint that came with a chunk, if it is good, and is later than ours or
// bears a voice that ours lacks. Any other is passed over, since the chunk is good without it.
func (e *Extension) consider(r store.Reader, c *charter.Charter, offered *msg.Signed, voice []ed25519.PublicKey) {
	var ours *msg.Head
	e.Checkpoint, ours = e.log.checkpoint(r)
	head := new(msg.Head)
	if head.UnmarshalVT(offered.Body) != nil || head.TrimmedAt == 0 || !msg.Endorsed(head.Endorsements, voice) ||
		head.Position <= ours.Position && msg.Endorsed(ours.Endorsements, voice) {
		return
	}
	k, ok := e.log.at(r, head.Position)
	if e.from.position < head.Position && head.Position <= e.to.position {
		k, ok = e.from.then(e.Fresh[:head.Position-e.from.position]...), true
	}
	if !ok || !bytes.Equal(k.hash[:], head.Hash) {
		return
	}
	if _, err := e.log.open(c, offered); err == nil {
		e.Checkpoint, e.renews = offered.Bare(), true
	}
}
