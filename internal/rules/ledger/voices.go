package ledger

import (
	"crypto/ed25519"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
)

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
			l.copier.keepers.NewKey(l.store)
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
