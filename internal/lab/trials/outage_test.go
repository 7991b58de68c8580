package trials

import (
	"testing"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/world/charter"
)

// Only the nation's stations stay up, and their uptimes show that it has lost no time.
func TestASealedOrderRunsThoughItsNationAndItsSatelliteAllReboot(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Size: charter.Size{Nations: 1, Stations: 3}, Speed: passSpeed})
	tr.awaitAnchors(3)
	tr.granted(0, during("later", tr.hour(6), 1))
	tr.awaitOrder(0, "later", client.OnBoard, "")
	satellite := tr.kill(launch.Satellite(0))
	tr.powerOff(0)()
	satellite()
	tr.awaitOrder(0, "later", client.Executed, "")
}
