package sim

import "testing"

func TestAFewSeedsWhoseFleetsChange(t *testing.T) {
	t.Parallel()
	ran, withdrawn := 0, 0
	for seed := uint64(1_000_000); ran == 0 || withdrawn == 0; seed += 5 {
		result := Run(seed, nil)
		if len(result.Failures) > 0 || seed > 1_000_200 {
			t.Fatalf("by seed %d, %d orders had run on added satellites and %d were withdrawn: %v", seed, ran, withdrawn, result.Failures)
		}
		ran, withdrawn = ran+result.Tally["orders executed on an added satellite"], withdrawn+result.Tally["orders expired retired"]
	}
}
