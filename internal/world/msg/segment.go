package msg

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// Limits on one segment. Each signature in it costs the satellite time, and an
// empty record of two bytes decodes to more than a hundred.
const (
	MaxSegmentBytes        = 2 << 20
	MaxSegmentCertificates = 256
	MaxSegmentDeeds        = 8192
	MaxSegmentCommands     = 32768
	MaxSegmentBranches     = 1024
	MaxSegmentRulings      = 64

	maxSegmentNested = 4 * MaxSegmentCommands
	maxSegmentParts  = MaxSegmentCertificates + MaxSegmentDeeds + MaxSegmentCommands + MaxSegmentBranches + MaxSegmentRulings + maxSegmentNested
)

// MaxLaneOrders bounds the orders that one nation may have open on one satellite,
// which has room for that many from each.
const MaxLaneOrders = 90_000

// ErrSegmentTooLarge means that a segment is beyond one of its limits.
var ErrSegmentTooLarge = errors.New("the segment is too large")

// WireBytes is what a signed record costs on an uplink.
func (s *Signed) WireBytes() int { return len(s.GetBody()) + len(s.GetSignature()) }

// DecodeSegment decodes a segment that may be hostile, in bounded memory. It does not check the signature.
func DecodeSegment(signed *Signed) (*Segment, error) {
	if signed.WireBytes() > MaxSegmentBytes {
		return nil, fmt.Errorf("%w: more than %d bytes", ErrSegmentTooLarge, MaxSegmentBytes)
	}
	const certificates, deeds, commands, branches, rulings = 8, 9, 10, 25, 121 // Segment's field numbers
	var counts [rulings + 1]int
	nested := 0
	countNested := func(protowire.Number, []byte) error { nested++; return nil }
	err := eachRecord(signed.GetBody(), func(field protowire.Number, record []byte) error {
		if field <= rulings {
			counts[field]++
		}
		if field < certificates || field > commands {
			return nil
		}
		return eachRecord(record, countNested)
	})
	if err != nil {
		return nil, fmt.Errorf("malformed Segment: %w", err)
	}
	if !withinCounts(counts[certificates], counts[deeds], counts[commands], nested) || counts[branches] > MaxSegmentBranches || counts[rulings] > MaxSegmentRulings {
		return nil, fmt.Errorf("%w: too many records", ErrSegmentTooLarge)
	}
	segment := new(Segment)
	if err := segment.UnmarshalVT(signed.GetBody()); err != nil {
		return nil, fmt.Errorf("malformed Segment: %w", err)
	}
	return segment, nil
}

// WithinCounts reports whether DecodeSegment would accept so many records.
func (s *Segment) WithinCounts() bool {
	nested := 2 * len(s.Deeds) // a body and a signature
	for _, certificate := range s.Certificates {
		nested += len(certificate.Votes)
	}
	for _, command := range s.Commands {
		nested += len(command.Epochs)
	}
	return withinCounts(len(s.Certificates), len(s.Deeds), len(s.Commands), nested)
}

func withinCounts(certificates, deeds, commands, nested int) bool {
	return certificates <= MaxSegmentCertificates && deeds <= MaxSegmentDeeds && commands <= MaxSegmentCommands && nested <= maxSegmentNested
}

// errUnreadable stands for the library's errors, whose words differ between builds. A ledger may save them.
var errUnreadable = errors.New("it has an unreadable field")

// eachRecord visits the length-delimited fields of an encoded message.
func eachRecord(b []byte, visit func(protowire.Number, []byte) error) error {
	for len(b) > 0 {
		field, kind, tagBytes := protowire.ConsumeTag(b)
		if tagBytes < 0 {
			return errUnreadable
		}
		valueBytes := protowire.ConsumeFieldValue(field, kind, b[tagBytes:])
		if valueBytes < 0 {
			return errUnreadable
		}
		if kind == protowire.BytesType {
			record, _ := protowire.ConsumeBytes(b[tagBytes:])
			if err := visit(field, record); err != nil {
				return err
			}
		}
		b = b[tagBytes+valueBytes:]
	}
	return nil
}

// LastTime falls in the year 6325. A time that a station or a satellite names goes into orders'
// records, and the API can't write a year of five digits.
const LastTime = 1 << 37

// MinLeewayS is the leeway that every owner gives a satellite, to which a segment may add. A
// command starts only if its window opens within the leeway of the time that its owner has
// vouched for. This much covers a reply's way up, and a day's drift. The reasoning is in
// time.go of package onboard.
const MinLeewayS = 20
