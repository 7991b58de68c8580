package mirror_test

import (
	"runtime"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/msg"
)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestAskingAboutFarHoursTakesNoLastingMemory(t *testing.T) {
	r := newRig()
	before := liveBytes()
	for hour := range int64(100_000) {
		r.Used(1, 0, hour)
		r.Claimed(2, 0, hour)
	}
	if grown := liveBytes() - before; grown > 2<<20 {
		t.Errorf("the mirror has grown by %d bytes", grown)
	}
	runtime.KeepAlive(r)
}

func TestAReaderEvictsNoHourThatIsBeingSaved(t *testing.T) {
	c, _ := accord()
	r := newRig()
	r.Mirror = mirror.New(c, 0, r.saved, func(write func(store.Store)) {
		for hour := range int64(1000) {
			r.Used(1, 0, hour+1)
		}
		r.Used(1, 0, 0)
		write(r.saved)
	})
	logOf(1).AppendClaims(r.owners, []*msg.Claim{{Order: 1, Start: 100, DurationS: 7, State: msg.State_ACCEPTED}})
	if err := r.catchUp(1); err != nil || r.Used(1, 0, 0).Seconds != 7 {
		t.Errorf("the mirror shows %+v, with the error %v", r.Used(1, 0, 0), err)
	}
}
