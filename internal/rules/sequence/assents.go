package sequence

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"slices"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// maxSubjectBytes is far more than a motion that names every satellite.
const maxSubjectBytes = 64 << 10

var (
	// ErrNoQuorum means that too few nations have committed a ruling.
	ErrNoQuorum = errors.New("it lacks the signatures of more than two thirds of the nations")
	// ErrMalformed means that assents make no sense under the charter.
	ErrMalformed = errors.New("malformed assents")
)

// Used reports whether an Accord has a sequence. Among three nations or fewer a quorum
// would be all of them, so any one could block every ruling.
func Used(c *charter.Charter) bool { return Tolerated(c) > 0 }

// Quorum is more than two thirds of the nations.
func Quorum(c *charter.Charter) int { return 2*len(c.Nations)/3 + 1 }

// Tolerated is how many nations may lie. Any two quorums share more than that.
func Tolerated(c *charter.Charter) int { return len(c.Nations) - Quorum(c) }

// Sign adds a nation's signature to a statement, and reports whether it could. That takes its charter key,
// and among the other keys the voice that the statement names for it.
func Sign(accord msg.Accord, a *msg.Assents, nation int, charterKey ed25519.PrivateKey, others ...ed25519.PrivateKey) bool {
	body := statement(a)
	signature := accord.SignBody(charterKey, a, body).Signature
	if voice := ed25519.PublicKey(a.Voices[nation]); len(voice) > 0 {
		i := slices.IndexFunc(others, func(key ed25519.PrivateKey) bool { return voice.Equal(key.Public()) })
		if i < 0 {
			return false
		}
		signature = append(signature, accord.SignBody(others[i], a, body).Signature...)
	}
	if a.Signatures == nil {
		a.Signatures = make([][]byte, len(a.Voices))
	}
	a.Signatures[nation] = signature
	return true
}

// OpenRuling checks that a quorum has committed a subject, and returns the ruling without any padding.
//
// It needs no earlier ruling, so a satellite with an empty disk can take them in any order. The voices that the ruling
// names can be believed, since a quorum has an honest nation, which knew all earlier rulings when it signed.
func OpenRuling(c *charter.Charter, a *msg.Assents) (*msg.Assents, error) {
	if !wellFormed(c, a) {
		return nil, ErrMalformed
	}
	signers := Signers(a)
	if a.Step != msg.Assents_COMMIT || len(signers) < Quorum(c) {
		return nil, ErrNoQuorum
	}
	if !verifies(c, a, signers[:Quorum(c)]...) {
		return nil, msg.ErrForged
	}
	return only(a, signers[:Quorum(c)]...), nil
}

// Signers returns the nations whose signatures are there, unchecked.
func Signers(a *msg.Assents) (nations []int) {
	for nation, signature := range a.GetSignatures() {
		if len(signature) > 0 {
			nations = append(nations, nation)
		}
	}
	return nations
}

func wellFormed(c *charter.Charter, a *msg.Assents) bool {
	return a.GetPlace() > 0 && a.Ballot > 0 && (a.Step == msg.Assents_PREPARE || a.Step == msg.Assents_COMMIT) &&
		len(a.Subject) <= maxSubjectBytes && len(a.Voices) == len(c.Nations) && len(a.Signatures) == len(c.Nations) &&
		!slices.ContainsFunc(a.Voices, func(key []byte) bool { return len(key) != 0 && len(key) != ed25519.PublicKeySize })
}

// verifies reports whether well-formed assents bear the signatures of all these nations.
func verifies(c *charter.Charter, a *msg.Assents, nations ...int) bool {
	accord, body := msg.Accord(c.Fingerprint()), statement(a)
	for _, nation := range nations {
		keys := []ed25519.PublicKey{c.Nations[nation].Key}
		if len(a.Voices[nation]) > 0 {
			keys = append(keys, a.Voices[nation])
		}
		if len(a.Signatures[nation]) != len(keys)*ed25519.SignatureSize {
			return false
		}
		for i, key := range keys {
			if !accord.Verifies(key, a, &msg.Signed{Body: body, Signature: a.Signatures[nation][i*ed25519.SignatureSize:][:ed25519.SignatureSize]}) {
				return false
			}
		}
	}
	return true
}

func unsigned(a *msg.Assents) *msg.Assents {
	return &msg.Assents{Place: a.Place, Ballot: a.Ballot, Step: a.Step, Subject: a.Subject, Voices: a.Voices}
}

func statement(a *msg.Assents) []byte { return msg.Encode(unsigned(a)) }

// only returns a copy with just these nations' signatures.
func only(a *msg.Assents, nations ...int) *msg.Assents {
	some := unsigned(a)
	some.Signatures = make([][]byte, len(a.Signatures))
	for _, nation := range nations {
		some.Signatures[nation] = a.Signatures[nation]
	}
	return some
}

// merge joins nations' own assents, which may be nil, where they are to the same statement.
func merge(byNation []*msg.Assents) (merged []*msg.Assents) {
	byStatement := map[string]*msg.Assents{}
	for nation, a := range byNation {
		if a == nil {
			continue
		}
		said := string(statement(a))
		if byStatement[said] == nil {
			byStatement[said] = only(a)
			merged = append(merged, byStatement[said])
		}
		byStatement[said].Signatures[nation] = a.Signatures[nation]
	}
	return merged
}

func sameVoices(a, b [][]byte) bool { return slices.EqualFunc(a, b, bytes.Equal) }
