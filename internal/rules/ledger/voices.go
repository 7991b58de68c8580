package ledger

import (
	"crypto/ed25519"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// ErrNoVoice means that the nation's own vote lacks the key that has replaced its charter key.
var ErrNoVoice = invalid("motion", "a vote needs the key of the nation's newest mandate: put it in the --mandate-keys folder of every replica")

// voiced reports whether a checked vote bears the key that speaks for its voter now.
func (l *Ledger) voiced(vote *msg.Vote) bool {
	return msg.Endorsed(vote.Endorsements, l.mandates.Voices().Of(int(vote.Voter)))
}

// namesOldVoice reports whether a checked vote names a key that isn't its nation's voice now. If that key is lost, the vote
// can't count beside that nation's.
func (l *Ledger) namesOldVoice(vote *msg.Vote) bool {
	return slices.ContainsFunc(vote.Voices, func(v *msg.Voice) bool {
		return !slices.ContainsFunc(l.mandates.Voices().Of(int(v.Nation)), func(key ed25519.PublicKey) bool { return key.Equal(ed25519.PublicKey(v.Key)) })
	})
}

// withoutDisowned returns votes that can make a certificate together. Open votes all bear their present voices, so
// one that disowns another names an old voice. It is left out instead if that keeps more, or one liar could strike out many.
func withoutDisowned(votes []*msg.Vote) []*msg.Vote {
	without := func(clash func(vote, other *msg.Vote) bool) []*msg.Vote {
		return slices.DeleteFunc(slices.Clone(votes), func(vote *msg.Vote) bool {
			return slices.ContainsFunc(votes, func(other *msg.Vote) bool { return clash(vote, other) })
		})
	}
	kept := without(func(vote, other *msg.Vote) bool { return escrow.Disowns(other, vote) })
	if others := without(escrow.Disowns); len(others) > len(kept) {
		return others
	}
	return kept
}

// changeVoices follows a ruling, before which the voices were those given.
func (l *Ledger) changeVoices(before *escrow.Voices) {
	now := l.mandates.Voices()
	if now != before {
		l.lapseVotes()
	}
	for nation := range l.charter.Nations {
		switch {
		case slices.EqualFunc(now.Of(nation), before.Of(nation), func(a, b ed25519.PublicKey) bool { return a.Equal(b) }):
		case nation == l.self:
			l.totals.SaysHad, l.totals.SaysClosed = nil, false
			l.life.keepFormerVoice(l.store, before.Of(nation))
		default:
			l.fleetVotes.Forget(l.store, nation)
			l.store.Set(key(newVoicePrefix, uint64(nation)), []byte{})
			l.followNewVoice(nation)
		}
	}
}

func (life *LifeState) keepFormerVoice(s store.Store, voice []ed25519.PublicKey) {
	if life.FormerVoice == nil {
		life.FormerVoice = new(FormerVoice)
		for _, key := range voice {
			life.FormerVoice.Keys = append(life.FormerVoice.Keys, key)
		}
		life.save(s)
	}
}

func (v *FormerVoice) voice() (keys []ed25519.PublicKey) {
	for _, key := range v.Keys {
		keys = append(keys, key)
	}
	return keys
}
