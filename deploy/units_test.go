package deploy

import (
	"bytes"
	"regexp"
	"testing"
)

func TestEveryProcessWaitsForTheClockButNotForEver(t *testing.T) {
	waits := regexp.MustCompile(`(?m)^(Wants|After)=.*\bboreal-clock\.service`)
	for _, unit := range []string{"boreal-node", "boreal-station@", "boreal-satellite@"} {
		if text := read(t, unit+".service"); len(waits.FindAll(text, -1)) != 2 || bytes.Contains(text, []byte("time-sync.target")) {
			t.Errorf("%s must want and follow boreal-clock.service, and not time-sync.target", unit)
		}
	}
}
