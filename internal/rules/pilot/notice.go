// Package pilot says which of a satellite's flight notices counts (notice.go), and whether the elements in one can be
// believed (elements.go). The ground and the satellites use the same rules.
//
// A notice holds all that its pilot has to say, and of any two, one outranks the other. So notices can come in any
// order, from anyone and any number of times, and whoever has seen the same ones agrees. They move no quota: a false
// one can cost orders, but never makes two overlap or one run twice.
package pilot

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Limits on a notice. Every owner may have to carry it up in its own share of a contact.
const (
	MaxBlackouts   = 8
	MaxReasonBytes = 64
	MaxBytes       = 900
	// MinBlackoutS spans many of every nation's blocks, so a pilot can't close only its rivals' seconds.
	MinBlackoutS = 600
	// Forever is the end of a blackout that lasts until it is lifted.
	Forever = 1 << 37
)

// ErrNotAppointed means that no certificate seen so far makes a notice's signer the pilot.
var ErrNotAppointed = errors.New("no known ruling appoints the notice's pilot")

// A Notice is a well-formed flight notice. It never changes. A nil one stands for none.
type Notice struct {
	*msg.FlightNotice
	Signed *msg.Signed
	id     msg.Digest
	closed escrow.Runs
}

// Parse reads a notice that may be hostile, and checks its form. It checks neither signer nor signature.
func Parse(c *charter.Charter, signed *msg.Signed) (*Notice, error) {
	n := &Notice{FlightNotice: new(msg.FlightNotice), Signed: signed.Bare()}
	switch {
	case signed.WireBytes() > MaxBytes || msg.Decode(signed.GetBody(), n.FlightNotice) != nil:
		return nil, fmt.Errorf("%w flight notice: it is unreadable, or longer than %d bytes", escrow.ErrMalformed, MaxBytes)
	case !msg.Canonical(signed.GetBody(), n.FlightNotice): // the next pilot copies the blackouts, and has no room for padding
		return nil, fmt.Errorf("%w flight notice: it is padded", escrow.ErrMalformed)
	case n.Satellite < 0 || int(n.Satellite) >= len(c.Satellites) || n.Pilot < 0 || int(n.Pilot) >= len(c.Nations):
		return nil, fmt.Errorf("%w flight notice: no such satellite or pilot", escrow.ErrMalformed)
	case n.Number == 0 || len(n.Blackouts) > MaxBlackouts:
		return nil, fmt.Errorf("%w flight notice: it has no number, or more than %d blackouts", escrow.ErrMalformed, MaxBlackouts)
	}
	for _, b := range n.Blackouts {
		if err := CheckBlackout(b); err != nil {
			return nil, fmt.Errorf("%w flight notice: %w", escrow.ErrMalformed, err)
		}
		n.closed.Add(Span(b))
	}
	n.id = sha256.Sum256(signed.Body)
	return n, nil
}

// CheckBlackout says what is wrong with a blackout's form, if anything.
func CheckBlackout(b *msg.Blackout) error {
	switch {
	case b.Start <= 0 || b.End > Forever || Span(b).Len() < MinBlackoutS || b.End < b.Start:
		return fmt.Errorf("a blackout must lie within the mission, and last at least %d minutes", MinBlackoutS/60)
	case len(b.Reason) > MaxReasonBytes || !utf8.ValidString(b.Reason) || strings.ContainsFunc(b.Reason, unicode.IsControl):
		return fmt.Errorf("a blackout's reason must be at most %d bytes of printable text", MaxReasonBytes)
	}
	return nil
}

// Span is the seconds that a blackout closes.
func Span(b *msg.Blackout) escrow.Run { return escrow.Run{Start: b.Start, End: b.End} }

// Verify checks that a notice was signed by a nation that is, or once was, its satellite's pilot.
func (n *Notice) Verify(c *charter.Charter, mandates *escrow.Mandates) error {
	err := ErrNotAppointed
	for _, key := range mandates.PilotKeys(int(n.Pilot), int(n.Satellite), n.Appointment) {
		if err = msg.Accord(c.Fingerprint()).Open(n.Signed, new(msg.FlightNotice), func() (ed25519.PublicKey, error) { return key, nil }); err == nil {
			break
		}
	}
	return err
}

// ID names a notice by its contents. It is empty for none.
func (n *Notice) ID() []byte {
	if n == nil {
		return nil
	}
	return n.id[:]
}

// Closed returns the seconds in which the satellite is closed. The caller must not change them.
func (n *Notice) Closed() escrow.Runs {
	if n == nil {
		return nil
	}
	return n.closed
}

// Closes reports whether the satellite is closed in any of some seconds.
func (n *Notice) Closes(run escrow.Run) bool { return len(n.Closed().Overlapping(run)) > 0 }

// rank goes by appointment, and then by number. Should majorities give one appointment to two
// nations, the lower is the pilot.
func (n *Notice) rank(other *Notice) int {
	return cmp.Or(cmp.Compare(n.Appointment, other.Appointment), cmp.Compare(other.Pilot, n.Pilot), cmp.Compare(n.Number, other.Number))
}

// Outranks reports whether a notice replaces the one that is held. Between two that contradict each
// other, their digests decide, so that a lie leaves no lasting disagreement.
func (n *Notice) Outranks(held *Notice) bool {
	return held == nil || cmp.Or(n.rank(held), n.id.Compare(held.id)) > 0
}

// Contradicts reports whether two notices for a satellite differ, though they have one number. If
// both are signed, they prove that the pilot has lied.
func (n *Notice) Contradicts(other *Notice) bool {
	return other != nil && n.Satellite == other.Satellite && n.rank(other) == 0 && n.id != other.id
}
