package onboard

import (
	"crypto/ed25519"
	"testing"

	"accord.example/boreal/internal/world/msg"
)

// The change of key comes up before the reinstatement that it awaits. Meanwhile the old key raises the generation.
func TestAReinstatementAfterAChangeOfKeyFreesTheGeneration(t *testing.T) {
	g := newGround(t)
	c, _ := g.checkedOut(t, g.start)
	old := g.charter.Nations[0].Key
	change := &msg.Motion{
		Kind: msg.Motion_GRANT, Mandate: 3, Key: g.key(0, 3).Public().(ed25519.PublicKey),
		Continues: []uint32{1}, Awaits: []uint32{2}, Replaces: [][]byte{old},
	}
	c.takeCertificates([]*msg.Certificate{g.carry(change, 1, 2)})
	if c.live(0, 3) {
		t.Error("a grant that keeps a revocation commands before that is lifted")
	}
	c.listen(&msg.Segment{Mandate: 1, Generation: 99})
	c.takeCertificates([]*msg.Certificate{g.carry(&msg.Motion{Kind: msg.Motion_GRANT, Mandate: 2, Key: old}, 1, 2)})
	if !c.live(0, 3) || c.owners[0].generation != 0 {
		t.Errorf("the new key commands: %t, in generation %d", c.live(0, 3), c.owners[0].generation)
	}
}
