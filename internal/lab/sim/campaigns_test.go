package sim

import "testing"

func TestCampaignsImageNoSceneTwiceUnderFaults(t *testing.T) {
	if !long() {
		campaignSeeds.play(t, 2)
		return
	}
	tally := campaignSeeds.play(t, 20)
	for _, what := range []string{"scenes covered at a later try", "late orders for scenes turned away"} {
		if tally[what] == 0 {
			t.Errorf("there were no %s", what)
		}
	}
}

// campaignBugs are hunted in runs that have campaigns.
var campaignBugs = []bug{{
	name: "a scene that may have run is ordered again", file: "ledger/campaigns.go",
	old: " || o.Reason.MayHaveRun()", new: "",
	foundBy: []string{"scenes_run_once"},
}}
