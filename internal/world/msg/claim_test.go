package msg

import (
	"strings"
	"testing"
)

// SECURITY.md says what a partner can work out from these.
func TestAClaimHasNothingButTheQuotaThatItUsesAndItsState(t *testing.T) {
	var names []string
	for fields, i := new(Claim).ProtoReflect().Descriptor().Fields(), 0; i < fields.Len(); i++ {
		names = append(names, string(fields.Get(i).Name()))
	}
	if got := strings.Join(names, " "); got != "order satellite start duration_s energy_j storage_mb state was doubt stranded added" {
		t.Errorf("a claim tells partners: %s", got)
	}
}
