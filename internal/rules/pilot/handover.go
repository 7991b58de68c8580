package pilot

// A stand-in's blackouts outlast the pilot's reinstatement. It may then lift them, but add none. Nothing in a list shows when
// it was made, and each nation and the satellite hear the list and the ruling in their own order. So the pilot draws the line
// for all of them: its handover names the seconds that each stand-in had closed. spec/handover.pml is the model.

import (
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Allowed returns the seconds that a former stand-in may keep closed, by the handover of a pilot that has been revoked through
// some mandate. Until it has made one they are all, since nobody else can tell a true blackout that is heard late from a false one.
func Allowed(h *msg.Handover, revokedThrough uint32, standIn int) escrow.Runs {
	if h == nil || h.RevokedThrough < revokedThrough {
		return escrow.Runs{{End: Forever}}
	}
	return Seconds(ListOf(standIn, h.Left).GetClosures())
}

// StandIns returns the nations that may have stood in for a pilot, whether or not they have their mandates now.
func StandIns(c *charter.Charter, mandates *escrow.Mandates, satellite, pilot int) (nations []int) {
	for nation := pilot; mandates.RevokedThrough(nation, satellite) > 0 && len(nations) < len(c.Nations)-1; {
		nation = (nation + 1) % len(c.Nations)
		nations = append(nations, nation)
	}
	return nations
}

// ListOf returns a nation's among some lists, or nil.
func ListOf(nation int, lists []*msg.BlackoutsAboard) *msg.BlackoutsAboard {
	for _, list := range lists {
		if int(list.Nation) == nation {
			return list
		}
	}
	return nil
}

// BareHandover returns a copy that has no padding, and at most one list for each of so many nations. Spans that are too many
// for a list become one.
func BareHandover(h *msg.Handover, nations int) *msg.Handover {
	if h == nil {
		return nil
	}
	bare := &msg.Handover{RevokedThrough: h.RevokedThrough}
	for nation := range nations {
		list := ListOf(nation, h.Left)
		spans := Clip(list.GetClosures(), escrow.Runs{{End: Forever}})
		if len(spans) > maxHandedOver {
			for _, span := range spans {
				spans[0].Start, spans[0].End = min(spans[0].Start, span.Start), max(spans[0].End, span.End)
			}
			spans = spans[:1]
		}
		if len(spans) > 0 {
			bare.Left = append(bare.Left, &msg.BlackoutsAboard{Nation: int32(nation), Version: list.Version, Closures: Spans(Seconds(spans))})
		}
	}
	return bare
}

// maxHandedOver has room for a stand-in's list, and for another version of it on board.
const maxHandedOver = 2 * MaxClosures
