package disk

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The tables are tiny, so that there are many on several levels, and compactions go on during each scrub.
func TestAScrubFindsNoTwinsInASoundStore(t *testing.T) {
	var pairs int
	for seed, merger := range []*pebble.Merger{Adder, pebble.DefaultMerger} {
		options, random := optionsOn(vfs.NewMem()), rand.New(rand.NewPCG(uint64(seed), 1))
		options.DisableAutomaticCompactions, options.FormatMajorVersion, options.Merger = false, pebble.FormatTableFormatV6, merger
		options.LBaseMaxBytes, options.TargetFileSizes[0] = 4<<10, 2<<10
		options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
		options.Experimental.EnableDeleteOnlyCompactionExcises = func() bool { return true }
		db, err := Open("/db", options)
		must(err)
		key := func(i int) []byte { return fmt.Appendf(nil, "%05d", i) }
		for round := range 60 {
			before := db.NewSnapshot() // keeps several versions of a key
			for range 300 {
				switch i, dice := random.IntN(4000), random.IntN(600); {
				case dice == 0:
					must(db.DeleteRange(key(i), key(i+1+random.IntN(1500)), nil))
				case dice < 60:
					must(db.Delete(key(i), nil))
				case dice < 120:
					must(db.Merge(key(i), binary.AppendUvarint(nil, 1), nil))
				default:
					must(db.Set(key(i), binary.AppendUvarint(nil, random.Uint64()), nil))
				}
			}
			must(db.Flush())
			must(before.Close())
			tables, pin := pinTables(db)
			for i := range tables {
				for j := range i {
					if mayShare(&tables[i], &tables[j]) {
						pairs++
					}
					// Even those that a scrub would pass over.
					if err := compareTables(db.ObjProvider(), &tables[i], &tables[j]); err != nil {
						t.Fatalf("seed %d, round %d: %v", seed, round, err)
					}
				}
			}
			must(pin.Close())
			if err := Scrub(db); err != nil {
				t.Fatalf("seed %d, round %d: %v", seed, round, err)
			}
		}
		must(db.Close())
	}
	t.Logf("the scrubs compared about %d pairs of tables", pairs)
}
