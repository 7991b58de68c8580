package msg

import (
	"crypto/ed25519"
	"slices"
)

// MaxEndorsements is how many of its later keys a nation signs with at once. The older ones are for
// partners that have not heard of the newest.
const MaxEndorsements = 4

// Endorse signs a record that has no endorsements yet with each of a nation's later keys.
func (a Accord) Endorse(r Record, keys []ed25519.PrivateKey) (endorsements []*Endorsement) {
	for _, key := range keys[:min(len(keys), MaxEndorsements)] {
		endorsements = append(endorsements, &Endorsement{Key: key.Public().(ed25519.PublicKey), Signature: a.Sign(key, r).Signature})
	}
	return endorsements
}

// CheckEndorsements checks the signatures in a field of r, which it empties meanwhile.
func (a Accord) CheckEndorsements(r Record, field *[]*Endorsement) error {
	endorsements := *field
	if len(endorsements) == 0 {
		return nil
	}
	*field = nil
	body := Encode(r)
	*field = endorsements
	forged := func(e *Endorsement) bool { return !a.Verifies(e.Key, r, &Signed{Body: body, Signature: e.Signature}) }
	if len(endorsements) > MaxEndorsements || slices.ContainsFunc(endorsements, forged) {
		return ErrForged
	}
	return nil
}

// Endorsed reports whether checked endorsements include one by any of the keys. If there are no keys, none is needed.
func Endorsed(endorsements []*Endorsement, keys []ed25519.PublicKey) bool {
	return len(keys) == 0 || slices.ContainsFunc(endorsements, func(e *Endorsement) bool {
		return slices.ContainsFunc(keys, func(key ed25519.PublicKey) bool { return key.Equal(ed25519.PublicKey(e.Key)) })
	})
}
