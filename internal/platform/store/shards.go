package store

// Shards is the number of parts among which ScanShards deals values.
const Shards = 64

// A ShardScanner is a Reader that can work on several shards at once.
type ShardScanner interface {
	ScanShards(from, to []byte, shardOf func(value []byte) int, take func(shard int, value []byte))
}

// ScanShards gives take each value of a range, with its shard, which must be below Shards. A shard's values come one by one,
// by rising keys, and last only for the call. Other shards' may come at the same time, so take must keep the shards apart.
// A panic of take's is raised here.
func ScanShards(r Reader, from, to []byte, shardOf func(value []byte) int, take func(shard int, value []byte)) {
	if scanner, ok := r.(ShardScanner); ok {
		scanner.ScanShards(from, to, shardOf, take)
		return
	}
	for _, value := range r.Scan(from, to) {
		take(shardOf(value), value)
	}
}
