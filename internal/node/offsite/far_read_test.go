package offsite

import (
	"crypto/rand"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
)

// saveBulky leaves some orders at the stations, each with a note that can't be compressed much.
func (r *rig) saveBulky(disk *store.Memory, name string, orders int) {
	_, stop := r.start(disk)
	defer stop()
	r.save(0)
	for i := range orders {
		note := make([]byte, 256)
		rand.Read(note)
		request := &ledger.Request{Id: fmt.Sprint(name, i), Note: fmt.Sprintf("%x", note), DurationS: 1, NotAfter: r.charter.Start.Unix() + 3600}
		r.must(r.commit(&ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request}}}))
		if i%10 == 0 {
			r.pass(50 * time.Millisecond)
		}
	}
	r.pass(2 * time.Second)
}

// moveAway puts the only station beyond a link, and counts the bytes of its answers.
func (r *rig) moveAway(link *memnet.Link) *atomic.Int64 {
	sent := new(atomic.Int64)
	r.stops[0]()
	r.serve(0, func(kept *wire.KeptPieces) { sent.Add(int64(kept.SizeVT())) })
	r.sites[0].link.Store(link)
	r.Cleanup(link.Break)
	return sent
}

func TestAReadingUsesMostOfAFarLinkAndLeavesItsQueueShort(t *testing.T) {
	for bitsS, orders := range map[int]int{384e3: 2500, 1e6: 6000} {
		t.Run(fmt.Sprint(bitsS), func(t *testing.T) {
			withRigOf(t, 1, func(r *rig) {
				r.saveBulky(store.NewMemory(), "order-", orders)
				link := &memnet.Link{RoundTrip: 600 * time.Millisecond, BitsS: bitsS}
				sent := r.moveAway(link)
				c, stop := r.start(r.restored())
				defer stop()
				for c.ArrivingBytes() == 0 {
					r.pass(time.Second / 4)
				}
				began, first := time.Now(), c.ArrivingBytes()
				for r.saved() < orders && time.Since(began) < time.Minute {
					r.pass(time.Second / 4)
				}
				used := link.Needs(int(sent.Load()-first)).Seconds() / time.Since(began).Seconds()
				r.Logf("at %d bit/s it used %.0f%% of the link, and the queue came to %v", bitsS, 100*used, link.LongestQueue())
				if r.expectReadBack(orders); used < 0.8 || link.LongestQueue() > 2*time.Second {
					r.Fail()
				}
			})
		})
	}
}

func TestAReadingGoesOnFromWhereItBroke(t *testing.T) {
	withRigOf(t, 1, func(r *rig) {
		const orders = 2500
		r.saveBulky(store.NewMemory(), "order-", orders)
		link := &memnet.Link{RoundTrip: 600 * time.Millisecond, BitsS: 384e3}
		r.moveAway(link)
		_, stop := r.start(r.restored())
		defer stop()
		for range 8 {
			r.pass(10 * time.Second)
			link.Break()
		}
		r.expectReadBack(orders)
	})
}

func TestAReadingStartsOverIfItsKeeperComesBackWithAnotherDisk(t *testing.T) {
	withRigOf(t, 1, func(r *rig) {
		const orders = 500
		r.saveBulky(store.NewMemory(), "other-", orders)
		r.stops[0]()
		other := r.dirs[0] + "-other"
		r.must(os.Rename(r.dirs[0], other))
		r.serve(0, func(*wire.KeptPieces) {})
		r.saveBulky(store.NewMemory(), "order-", orders)

		r.moveAway(&memnet.Link{RoundTrip: 600 * time.Millisecond, BitsS: 384e3})
		_, stop := r.start(r.restored())
		defer stop()
		for r.saved() < orders/2 {
			r.pass(time.Second / 4)
		}
		r.stops[0]()
		r.dirs[0] = other
		r.pass(2 * time.Second)
		before := r.saved()
		r.serve(0, func(*wire.KeptPieces) {})
		r.pass(30 * time.Second)
		if got := r.saved(); got < before+orders {
			r.Errorf("it has %d orders, and had %d before it read a disk with %d others", got, before, orders)
		}
	})
}
