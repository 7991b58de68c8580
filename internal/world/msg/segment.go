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

	maxSegmentOpenVotes = 1024 // more than there can be nations
	maxSegmentNested    = 4 * MaxSegmentCommands
)

// MaxLaneOrders bounds the orders that one nation may have open on one satellite,
// which has room for that many from each.
const MaxLaneOrders = 90_000

// ErrSegmentTooLarge means that a segment is beyond one of its limits.
var ErrSegmentTooLarge = errors.New("the segment is too large")

// WireBytes is what a signed record costs on an uplink.
func (s *Signed) WireBytes() int {
	return len(s.GetBody()) + len(s.GetSignature()) + len(s.GetCountersignatures())
}

// DecodeSegment decodes a hostile segment in bounded memory. It does not check
// the signature.
func DecodeSegment(signed *Signed) (*Segment, error) {
	if signed.WireBytes() > MaxSegmentBytes {
		return nil, fmt.Errorf("%w: more than %d bytes", ErrSegmentTooLarge, MaxSegmentBytes)
	}
	const certificates, deeds, commands, openVotes, given, targetBlocks, testimonies = 8, 9, 10, 14, 17, 140, 1363 // Segment's field numbers
	var counts [openVotes + 1]int
	nested, blocks := 0, 0
	countNested := func(protowire.Number, []byte) error { nested++; return nil }
	err := eachRecord(signed.GetBody(), func(field protowire.Number, record []byte) error {
		switch field {
		case certificates, deeds, commands, openVotes:
			counts[field]++
			return eachRecord(record, countNested)
		case given:
			nested++
		case targetBlocks:
			blocks++
		case testimonies:
			nested++
			return eachRecord(record, countNested)
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("malformed Segment: %w", err)
	}
	if !withinCounts(counts[certificates], counts[deeds], counts[commands], nested) || counts[openVotes] > maxSegmentOpenVotes || blocks > maxTargetBlocks {
		return nil, fmt.Errorf("%w: too many records", ErrSegmentTooLarge)
	}
	segment := new(Segment)
	if err := segment.UnmarshalVT(signed.GetBody()); err != nil {
		return nil, fmt.Errorf("malformed Segment: %w", err)
	}
	return segment, nil
}

// WithinCounts reports whether DecodeSegment would put up with so many records.
func (s *Segment) WithinCounts() bool {
	nested := 3*len(s.Deeds) + len(s.Given) // a deed has a body, a signature and countersignatures
	for _, vote := range s.OpenVotes {
		nested += min(len(vote.Motion), 1)
	}
	for _, certificate := range s.Certificates {
		nested += max(len(certificate.Votes), 1)
	}
	for _, t := range s.Testimonies {
		nested += 1 + len(t.Newest)
	}
	for _, command := range s.Commands {
		nested += len(command.Epochs)
	}
	return withinCounts(len(s.Certificates), len(s.Deeds), len(s.Commands), nested)
}

func withinCounts(certificates, deeds, commands, nested int) bool {
	return certificates <= MaxSegmentCertificates && deeds <= MaxSegmentDeeds && commands <= MaxSegmentCommands && nested <= maxSegmentNested
}

// eachRecord visits the length-delimited fields of an encoded message.
func eachRecord(b []byte, visit func(protowire.Number, []byte) error) error {
	for len(b) > 0 {
		field, kind, tagBytes := protowire.ConsumeTag(b)
		if tagBytes < 0 {
			return protowire.ParseError(tagBytes)
		}
		valueBytes := protowire.ConsumeFieldValue(field, kind, b[tagBytes:])
		if valueBytes < 0 {
			return protowire.ParseError(valueBytes)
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

// LeastLeewayS is the leeway that every owner gives a satellite, to which a segment may add. A
// command starts only if its window opens within the leeway of the time that its owner has
// vouched for. This much covers a reply's way up, and a day's drift. The reasoning is in
// time.go of package onboard.
const LeastLeewayS = 20
