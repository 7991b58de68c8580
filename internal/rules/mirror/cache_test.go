package mirror

import (
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/charter"
)

// A read token can ask for the quota of any hour, while no partner's claim comes to empty the cache.
func TestReadersCannotFillMemoryByAskingAboutFarHours(t *testing.T) {
	c, _, err := charter.Reference(charter.Size{Nations: 2, Stations: 2, Satellites: 2})
	if err != nil {
		t.Fatal(err)
	}
	saved := store.NewMemory()
	m := New(c, saved, func(write func(store.Store)) { write(saved) })
	ask := func(when string) {
		for hour := range int64(10_000) {
			m.Used(1, 0, hour)
			m.Claimed(1, 0, -hour)
		}
		if cached := len(m.shelves[1].hours); cached > 200 {
			t.Errorf("%s, %d hours are kept in memory", when, cached)
		}
	}
	ask("with no news")

	sh := m.shelves[1]
	sh.writing.Lock()
	unsaved := m.hour(sh, 1<<20)
	ask("while news is being saved")
	if m.hour(sh, 1<<20) != unsaved {
		t.Error("a reader dropped an hour that the store lacks yet")
	}
}
