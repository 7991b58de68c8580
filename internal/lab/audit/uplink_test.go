package audit

import (
	"crypto/ed25519"
	"testing"

	"accord.example/boreal/internal/lab/record"
)

func TestARulingInTheSequenceTakesRoomOnTheUplink(t *testing.T) {
	e := gather(newScene(t).Record)
	without := e.mostUplinkBytes(new(laneUse), 0, sec)
	e.Certificates = []record.Certificate{{Signers: []int{0, 1, 2}}}
	if more := e.mostUplinkBytes(new(laneUse), 0, sec) - without; more < 3*ed25519.SignatureSize {
		t.Errorf("three signatures take %d bytes", more)
	}
}
