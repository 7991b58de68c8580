package msg

import "testing"

func TestASegmentIsWithinCountsJustIfItCanBeDecoded(t *testing.T) {
	part := []byte{1}
	for epochs := maxSegmentNested - 10; epochs <= maxSegmentNested; epochs++ {
		s := &Segment{
			Certificates: []*Certificate{{Votes: []*Signed{{Body: part, Signature: part}}}},
			Deeds:        []*Signed{{Body: part, Signature: part, Countersignatures: part}},
			OpenVotes:    []*OpenVote{{Motion: part}, {Mandate: 1}},
			Given:        []*Given{{Hour: 1}},
			Commands:     []*Command{{}},
		}
		for range epochs {
			s.Commands[0].Epochs = append(s.Commands[0].Epochs, &Stretch{LengthS: 1})
		}
		if _, err := DecodeSegment(&Signed{Body: Encode(s)}); s.WithinCounts() != (err == nil) {
			t.Errorf("with %d epochs it is within counts: %t, and decoding says %v", epochs, s.WithinCounts(), err)
		}
	}
}
