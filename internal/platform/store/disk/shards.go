package disk

import (
	"sync"

	"accord.example/boreal/internal/platform/store"
)

// A parcel is some values of one shard, end to end.
type parcel struct {
	shard  int
	values []byte
	ends   []int
}

// parcelBytes is some hundreds of records. One shard's records touch little memory, so taking them together spares the caches.
const parcelBytes = 64 << 10

// takers is more than one goroutine's reading can keep busy.
const takers = 8

// ScanShards reads on this goroutine, and has others take the values.
func (r reader) ScanShards(from, to []byte, shardOf func([]byte) int, take func(int, []byte)) {
	var workers sync.WaitGroup
	queues := make([]chan parcel, takers)
	panics := make([]any, len(queues))
	for i := range queues {
		queues[i] = make(chan parcel, store.Shards/len(queues)) // the shards fill at about the same time
		workers.Go(func() {
			for p := range queues[i] {
				if panics[i] == nil {
					panics[i] = p.open(take)
				}
			}
		})
	}
	defer func() {
		for _, queue := range queues {
			close(queue)
		}
		workers.Wait()
		for _, cause := range panics {
			if cause != nil {
				panic(cause)
			}
		}
	}()

	var filling [store.Shards]parcel
	for _, value := range r.Scan(from, to) {
		shard := shardOf(value)
		p := &filling[shard]
		p.shard, p.values = shard, append(p.values, value...)
		if p.ends = append(p.ends, len(p.values)); len(p.values) >= parcelBytes {
			queues[shard%len(queues)] <- *p
			*p = parcel{shard, make([]byte, 0, cap(p.values)), make([]int, 0, cap(p.ends))}
		}
	}
	for shard, p := range filling {
		queues[shard%len(queues)] <- p
	}
}

// open returns what take panicked with, if anything.
func (p parcel) open(take func(int, []byte)) (cause any) {
	defer func() { cause = recover() }()
	start := 0
	for _, end := range p.ends {
		take(p.shard, p.values[start:end:end])
		start = end
	}
	return nil
}
