// Package msg holds the records that Boreal signs, stores and sends, and the
// one way in which they are signed.
//
// A signature covers a record's exact bytes, its kind and the charter, so it
// can't be passed off as another kind of record or in another Accord.
package msg

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"
)

// ErrForged means that a record was not signed by whom it names.
var ErrForged = errors.New("the signature does not match")

// A Record is any message of this package.
type Record interface {
	proto.Message
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// An Accord is a charter's fingerprint.
type Accord [32]byte

// Encode returns a record's bytes.
func Encode(r Record) []byte {
	b, err := r.MarshalVT()
	if err != nil {
		panic(err) // no record has a field that can fail to encode
	}
	return b
}

// Canonical reports whether body is exactly what Encode would write for this kind of record,
// with no unknown fields or other padding. Deeds and votes must be, because other nations have
// to carry them to satellites, and a signer could otherwise pad one until no uplink had room
// for it.
func Canonical(body []byte, kind Record) bool {
	known := kind.ProtoReflect().New().Interface().(Record)
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(body, known) == nil && bytes.Equal(Encode(known), body)
}

// Bare returns s without whatever its carriers added, which no signature covers.
func (s *Signed) Bare() *Signed { return &Signed{Body: s.GetBody(), Signature: s.GetSignature()} }

// BareDeed is Bare for a deed, which keeps its countersignatures.
func (s *Signed) BareDeed() *Signed {
	return &Signed{Body: s.GetBody(), Signature: s.GetSignature(), Countersignatures: s.GetCountersignatures()}
}

// Sign encodes and signs a record.
func (a Accord) Sign(key ed25519.PrivateKey, r Record) *Signed {
	return a.SignBody(key, r, Encode(r))
}

// SignBody signs a record that is already encoded. It uses only the type of kind.
func (a Accord) SignBody(key ed25519.PrivateKey, kind Record, body []byte) *Signed {
	return &Signed{Body: body, Signature: ed25519.Sign(key, a.digest(kind, body))}
}

// Open decodes s into r, then asks signer whose key it should bear and checks
// it. The signer reads r, and must treat it as hostile. So must the caller,
// unless Open returns nil.
func (a Accord) Open(s *Signed, r Record, signer func() (ed25519.PublicKey, error)) error {
	if err := Decode(s.GetBody(), r); err != nil {
		return fmt.Errorf("malformed %s: %w", r.ProtoReflect().Descriptor().Name(), err)
	}
	key, err := signer()
	if err != nil {
		return err
	}
	if !a.Verifies(key, r, s) {
		return ErrForged
	}
	return nil
}

// Verifies reports whether s bears a key's signature. It uses only the type of kind.
func (a Accord) Verifies(key ed25519.PublicKey, kind Record, s *Signed) bool {
	return verify(key, a.digest(kind, s.GetBody()), s.GetSignature())
}

func (a Accord) digest(r Record, body []byte) []byte {
	h := sha256.New()
	h.Write(a[:])
	h.Write([]byte(r.ProtoReflect().Descriptor().FullName()))
	h.Write([]byte{0})
	h.Write(body)
	return h.Sum(nil)
}
