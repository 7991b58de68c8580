package sim

import (
	"testing"

	"accord.example/boreal/internal/platform/knownbug"
)

// The cause is not known. A change of any rule can move the seed, so its passing proves no fix.
func TestNoOrderThatFitsItsNationsQuotaIsRefusedForWantOfAPass(t *testing.T) {
	if knownbug.Open(t, 421, `working_nations_grant`) {
		return
	}
	play(t, 900000200311, 1)
}
