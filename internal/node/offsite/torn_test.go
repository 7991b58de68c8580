package offsite

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/store"
)

func TestAPowerCutThatTearsEveryKeepersLastWriteLosesNoQuorum(t *testing.T) {
	withRigOf(t, 4, func(r *rig) {
		c, stop := r.start(store.NewMemory())
		r.save(1)
		r.choose(0, 1, 2)
		r.expectKeepers(c, 0, 1, 2)
		r.mustConfirm(c)
		stop()
		r.stopAll(0, 1, 2, 3) // the spare stays down
		for station := range 3 {
			path := filepath.Join(r.dirs[station], "copies", fmt.Sprint("nation-0-at-", station), "0000000001")
			info, err := os.Stat(path)
			r.must(err)
			r.must(os.Truncate(path, info.Size()-20))
			r.restart(station)
		}
		c, stop = r.start(r.clone())
		defer stop()
		r.pass(5 * time.Second)
		r.mustConfirm(c)
	})
}
