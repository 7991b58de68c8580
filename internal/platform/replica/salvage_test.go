package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

func replayCounters(db *pebble.DB, _ func(string) bool) (func([]byte) error, error) {
	return func(proposal []byte) error {
		batch := db.NewIndexedBatch()
		defer batch.Close()
		_, err := new(counters).Apply(batch, [][]byte{proposal})
		return err
	}, nil
}

// salvageFrom makes the group anew from one replica's disk, which then goes to the heir.
func (g *group) salvageFrom(survivor, heir int) {
	for _, member := range g.all() {
		if g.crash(member); member != survivor {
			g.wipe(member)
		}
	}
	files := g.disks[survivor]
	if err := files.Rename("/data", "/old"); err != nil {
		g.Fatal(err)
	}
	if err := salvage(g.Context(), files, "/data", "/old", replayCounters); err != nil {
		g.Fatal(err)
	}
	g.disks[survivor], g.disks[heir] = g.disks[heir], files
	for _, member := range g.all() {
		g.start(member)
	}
}

func TestASalvageKeepsWhatIsOnlyInTheLog(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.add(2, "orders", 5)
		g.salvageFrom(2, 2) // after a power cut
		g.expect("orders", 5, 0, 1, 2)
	})
}
