package ledger

// Once the nation has a voice, a head that lacks it may be a thief's. But it may also be from before the
// grant, and show that this ledger is a copy from before then. An honest partner takes no more such heads
// once it knows of the grant, and shows what it holds whenever it calls. So each replica of each partner
// has one say, which can halt the nation as any head did before. After that only the voice counts.
// A new life assumes that the former lives have lost entries, so their keys have no say in it.

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"accord.example/boreal/internal/world/msg"
)

// Says are who has had its say since the nation's voice last changed. The value may be kept.
type Says struct {
	open bool
	had  []uint32
}

// Says returns them as they are now.
func (l *Ledger) Says() Says {
	return Says{len(l.mandates.Voices().Of(l.self)) > 0 && !l.totals.SaysClosed, l.totals.SaysHad}
}

// Awaits reports whether a partner's replica must have its say before it is sent the nation's logs.
func (s Says) Awaits(nation, replica int) bool {
	return s.open && !slices.Contains(s.had, sayer(nation, replica))
}

func sayer(nation, replica int) uint32 { return uint32(nation)<<8 | uint32(replica) }

func (l *Ledger) hearSay(say *Say) {
	if !l.Says().Awaits(int(say.Nation), int(say.Replica)) {
		return
	}
	l.totals.SaysHad = append(slices.Clip(l.totals.SaysHad), sayer(int(say.Nation), int(say.Replica)))
	for _, head := range say.Heads {
		for _, kind := range []msg.Log{msg.Log_AUTHORITY, msg.Log_CLAIMS} {
			if logOf(l.self, kind).Lost(l.store, l.charter, head, l.keysOfThisLife()...) {
				l.halt("a partner holds entries from before the nation's new key that its ledger lacks: it is an old copy, or its key was stolen")
			}
		}
	}
}

// keysOfThisLife returns those that have been granted since a new life began. In the first life there are none, and the charter key is enough.
func (l *Ledger) keysOfThisLife() (keys []ed25519.PublicKey) {
	for _, r := range l.mandates.Concerning(l.self) {
		if l.life.Mandate != 0 && r.Motion.Kind == msg.Motion_GRANT && r.Motion.Mandate >= l.life.Mandate {
			keys = append(keys, r.Motion.Key)
		}
	}
	return keys
}

// showVoice adds an empty entry to both logs, once the nation has the key of a new voice. A partner's copy gets
// a new head only with a new entry, and nobody takes from it a head that lacks the voice. So
// a log that is quiet could not otherwise be relayed.
func (l *Ledger) showVoice() {
	if l.halted() {
		return
	}
	for _, voice := range l.mandates.Voices().Of(l.self) {
		if !slices.ContainsFunc(l.totals.Keys, func(held []byte) bool { return bytes.Equal(held, voice) }) {
			continue
		}
		if !bytes.Equal(voice, l.totals.VoiceShown) {
			l.totals.VoiceShown = voice
			l.publish(new(msg.Notice))
			logOf(l.self, msg.Log_CLAIMS).Append(l.store, msg.Encode(new(msg.Claims)))
		}
		return
	}
}
