package escrow

import (
	"testing"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func TestAMotionMeansTheSameAfterASatelliteIsAdded(t *testing.T) {
	founding, _, err := charter.Reference(charter.Size{Nations: 3, Stations: 3, Satellites: 2})
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []*charter.Charter{founding, founding.WithFleet(founding.Satellites[:1], nil, 0)} {
		m := NewMandates(c)
		for _, named := range [][]int32{nil, {0, 1}} {
			grant := &msg.Motion{Kind: msg.Motion_GRANT, Mandate: 3, Key: c.Nations[0].Key, Satellites: named, Continues: []uint32{3, 1}}
			if err := m.CheckMotion(grant); err != nil || !m.givesVoice(grant) || m.continues(grant, 2) != 1 {
				t.Errorf("among %d satellites, a grant on %v continues mandate %d on an added one (%v)", len(c.Satellites), named, m.continues(grant, 2), err)
			}
		}
		if m.CheckMotion(&msg.Motion{Mandate: 1, Satellites: []int32{0, 2}}) == nil {
			t.Error("a motion names an added satellite, which would void it on any that has not heard of that one")
		}
	}
}
