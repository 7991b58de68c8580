package ledger

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// withOpenOrders returns a database that has only some open orders, on satellites drawn at random. A few are queued.
func withOpenOrders(t testing.TB, satellites, orders int) (*charter.Charter, *pebble.DB) {
	c, _, err := charter.Reference(charter.Size{Nations: 3, Stations: 30, Satellites: satellites})
	db, openErr := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err := errors.Join(err, openErr); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	random, batch, now := rand.New(rand.NewPCG(1, 2)), db.NewBatch(), c.Start.Unix()
	for serial := range uint64(orders) {
		o := &Order{
			Serial: serial + 1, Satellite: random.Int32N(int32(satellites)), State: msg.State_HELD, Start: now + int64(serial*7919%uint64(orders)),
			Request: &Request{Id: fmt.Sprint("plan-", random.Uint64()), DurationS: 1, EnergyJ: 900, StorageMb: 40, NotBefore: now, NotAfter: now + 1<<21},
			Epochs:  []*msg.Stretch{{}}, History: []*Event{{State: msg.State_HELD, At: now, By: "desk"}},
		}
		if o.Request.Satellite = o.Satellite; serial%1000 == 0 {
			o.State, o.Start = msg.State_QUEUED, 0
		}
		disk.Batch(batch).Set(key(livePrefix, o.Serial), msg.Encode(o))
	}
	if err := errors.Join(batch.Commit(pebble.NoSync), db.Flush()); err != nil {
		t.Fatal(err)
	}
	return c, db
}

// inOneGoroutine hides a reader's ScanShards.
type inOneGoroutine struct{ store.Reader }

func TestLanesThatAreLoadedAtOnceHaveEachOrder(t *testing.T) {
	const satellites = 2*store.Shards + 3
	c, db := withOpenOrders(t, satellites, 100_000)
	loaded, err := Load(c, 0, disk.Reader(db))
	if err != nil {
		t.Fatal(err)
	}
	plain, _ := Load(c, 0, store.NewMemory())
	for _, value := range scan(disk.Reader(db), livePrefix) {
		plain.index(decode(value, new(Order)))
	}
	for i := range satellites {
		have, want := &loaded.lanes[i], &plain.lanes[i]
		if !slices.Equal(have.bookings.Items(), want.bookings.Items()) || !reflect.DeepEqual(have.uses, want.uses) || !slices.Equal(have.queued, want.queued) ||
			have.unconfirmed != want.unconfirmed || have.heldFrom != want.heldFrom || want.bookings.Len() == 0 {
			t.Fatalf("lane %d differs from one that took the orders one by one", i)
		}
	}
}

func TestAnOrderThatCannotBeReadIsDamageWhoeverReadsIt(t *testing.T) {
	one := msg.Encode(&Order{Satellite: 1})
	for _, value := range [][]byte{{0xff}, {0x12, 0x7f, 1}, slices.Concat(one, msg.Encode(&Order{Satellite: 2}))} {
		c, db := withOpenOrders(t, 3, 10)
		if err := db.Set(key(livePrefix, 5), value, pebble.NoSync); err != nil {
			t.Fatal(err)
		}
		func() {
			defer func() {
				if cause, _ := recover().(error); !errors.Is(cause, store.ErrDamaged) {
					t.Errorf("with % x the load ended in %v", value, cause)
				}
			}()
			_, _ = Load(c, 0, disk.Reader(db))
		}()
	}
}

// BenchmarkLoad has the open orders of the worldwide Accord's largest nation.
func BenchmarkLoad(b *testing.B) {
	c, db := withOpenOrders(b, 5000, 1_850_000)
	for name, r := range map[string]store.Reader{"one goroutine": inOneGoroutine{disk.Reader(db)}, "several": disk.Reader(db)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := Load(c, 0, r); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
