package launch

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

func TestAMachineRejoinsOnlyItsOwnSpreadAndFindsTheClockRunning(t *testing.T) {
	self := fmt.Sprintf("127.8.%d.%d", rand.IntN(256), 1+rand.IntN(254))
	spread := Spread{Hosts: []string{self}, Self: self, Port: 7400, Secret: "one", Start: time.Now().Add(-time.Minute)}
	config := Config{Dir: t.TempDir(), Size: small, Speed: 60, Spread: &spread}
	tr := startTrial(t, config)
	tr.look(Station(0), "kept")
	tr.must(nil, tr.Stop())

	otherSecret, otherStart := spread, spread
	otherSecret.Secret, otherStart.Start = "two", spread.Start.Add(time.Second)
	for _, config.Spread = range []*Spread{&otherSecret, &otherStart} {
		if _, err := Start(t.Context(), config); err == nil || !strings.Contains(err.Error(), "choose an empty folder") {
			t.Fatalf("with %+v: %v", config.Spread, err)
		}
	}
	config.Spread = &spread
	if got := startTrial(t, config).look(Station(0), ""); got.Disk != "kept" || got.Now < tr.Charter.Start.Unix()+3600 {
		t.Errorf("the station shows %+v", got)
	}
}
