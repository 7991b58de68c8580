package node

import (
	"testing"
	"time"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/wire"
)

func TestAPartnerIsKnownToLackItsWitnessesOnlyWhileASplitLasts(t *testing.T) {
	inVirtualTime(t, 4, 1, func(a *virtualAccord) {
		heal := a.fault(a.Cut(links.Around([]int{0, 1}, 4), links.Silent))
		time.Sleep(3 * time.Second)
		if partner := a.nodes[0][0].Partners()[1]; partner.State != health.Up || !partner.Unwitnessed {
			a.Errorf("in the split it is %+v", partner)
		}
		heal()
		for a.nodes[0][0].Partners()[2].State == health.Down {
			time.Sleep(10 * time.Millisecond)
		}
		if a.nodes[0][0].Partners()[1].Unwitnessed {
			a.Error("it would not be asked, though its witnesses are back")
		}
	})
}

func TestAPartnerThatKeepsNoCopyShowsAStartWhatItHasHeard(t *testing.T) {
	inVirtualTime(t, 4, 1, func(a *virtualAccord) {
		partner := wire.NewPartnerClient(a.nodes[0][0].peers.Leader(3))
		if newest, err := partner.Keep(a.Context(), &wire.KeepRequest{Starting: true}); err != nil || len(newest.Published) == 0 {
			a.Errorf("it shows %v, %v", newest, err)
		}
		if _, err := partner.Keep(a.Context(), &wire.KeepRequest{Piece: new(wire.Piece)}); err == nil {
			a.Error("it takes a piece")
		}
	})
}
