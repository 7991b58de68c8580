package feed

import (
	"crypto/ed25519"
	"sync/atomic"
	"testing"

	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/escrow"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/store"
	"accord.example/boreal/internal/wire"
)

// Nation 1's claims, which fill several chunks, reach nation 2 under its charter key. Then it gets a new key, and nation 0 can reach only nation 2.
func TestClaimsFromBeforeANewKeyComeThroughARelay(t *testing.T) {
	t.Parallel()
	const orders = 50_000
	r := newRig(t, charter.Size{Nations: 3, Replicas: 1}, usual)
	public, private := charter.NewKey()
	var voices atomic.Pointer[escrow.Voices]
	r.voicing = func(n int) *Voicing {
		return &Voicing{All: voices.Load, AwaitsSay: func(wire.Identity) bool { return false }, Own: func() []ed25519.PrivateKey {
			return []ed25519.PrivateKey{private}[:len(voices.Load().Of(n))]
		}}
	}
	r.cut(0, 1, links.Reset)
	heal := r.cut(0, 2, links.Reset)
	r.write(1, func(s store.Store) {
		var all []*msg.Claim
		for serial := range uint64(orders) {
			all = append(all, &msg.Claim{Order: serial + 1, Start: 100 + int64(serial), DurationS: 1, State: msg.State_ACCEPTED})
		}
		claims(1).AppendClaims(s, all)
	})
	r.startAll().until("the relay has them", func() bool { return r.leader(2).Partner(1).Orders == orders })

	mandates, certificate := escrow.NewMandates(r.charter), new(msg.Certificate)
	for _, voter := range []int32{0, 2} {
		vote := &msg.Vote{Voter: voter, Motion: &msg.Motion{Kind: msg.Motion_GRANT, Nation: 1, Mandate: 2, Key: public}}
		certificate.Votes = append(certificate.Votes, escrow.SignVote(r.charter.Fingerprint(), vote, r.keys.Nations[voter]))
	}
	_, err := mandates.Add(certificate)
	check(t, err)
	voices.Store(mandates.Voices())
	heal()
	r.until("they are relayed", func() bool { return r.leader(0).Partner(1).Orders == orders })
}
