package ledger

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/msg"
)

// bookOpenOrders gives the lanes their bookings, and returns the open orders that belong in other indexes too.
// With millions of orders that is most of a restart, so the store may work on several lanes at once.
func bookOpenOrders(r store.Reader, lanes []lane) (others []*Order) {
	var left [store.Shards][]*Order
	store.ScanShards(r, key(livePrefix), key(livePrefix+1), shardOfStored, func(shard int, value []byte) {
		switch o := decode(value, new(Order)); {
		case shardOf(uint64(o.Satellite)) != shard:
			damaged(errors.New("an order names two satellites"))
		case o.State == msg.State_QUEUED || len(o.Awaits) > 0:
			left[shard] = append(left[shard], o)
		default:
			lanes[o.Satellite].put(o)
		}
	})
	return slices.Concat(left[:]...)
}

func shardOf(satellite uint64) int { return int(satellite % store.Shards) }

// shardOfStored reads an order only as far as its satellite. Whatever it can't read is left for decode to refuse.
func shardOfStored(order []byte) int {
	const satelliteField = 5
	for {
		number, kind, n := protowire.ConsumeTag(order)
		if n < 0 {
			return shardOf(0) // which isn't stored
		}
		if order = order[n:]; number == satelliteField {
			satellite, _ := protowire.ConsumeVarint(order)
			return shardOf(satellite)
		}
		order = order[max(protowire.ConsumeFieldValue(number, kind, order), 0):]
	}
}
