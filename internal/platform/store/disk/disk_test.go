package disk_test

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/seeds"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/platform/store/disk"
)

// The simulator's findings hold for a real node only if the two stores agree.
func TestMemoryAndPebbleAgree(t *testing.T) {
	agreesWithMemory(t, func(b *pebble.Batch) (store.Store, func()) { return disk.Batch(b), func() {} })
}

func TestMemoryAndBufferedPebbleAgree(t *testing.T) {
	agreesWithMemory(t, func(b *pebble.Batch) (store.Store, func()) {
		buffer := disk.NewBuffer(b)
		return buffer, buffer.Flush
	})
}

func TestASequentialReaderGetsWhatAPlainOneDoes(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	for i := range byte(100) {
		if db.Set([]byte{2 * i}, bytes.Repeat([]byte{i}, int(i%3)), pebble.NoSync); i == 50 {
			db.Flush()
		}
	}
	plain := disk.Reader(db)
	disk.Sequential(plain, func(r store.Reader) {
		for _, step := range []int{1, -1, 37} {
			for i := range 256 {
				key := []byte{byte(step * i)}
				if got, want := fmt.Sprint(r.Get(key)), fmt.Sprint(plain.Get(key)); got != want {
					t.Fatalf("key %v is %s, not %s", key, got, want)
				}
			}
		}
	})
}

func agreesWithMemory(t *testing.T, open func(*pebble.Batch) (s store.Store, flush func())) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	keys := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 0xff}), 1, 3)
	seeds.Check(t, func(t *rapid.T) {
		batch := db.NewIndexedBatch()
		defer batch.Close()
		onDisk, flush := open(batch)
		defer flush()
		memory := store.NewMemory()
		untouched := memory.Clone()
		agree := func(do func(store.Store) any) {
			if a, b := fmt.Sprint(do(memory)), fmt.Sprint(do(onDisk)); a != b {
				t.Fatalf("memory gives %s, and Pebble %s", a, b)
			}
		}
		for step := range 60 {
			key, to := keys.Draw(t, "key"), keys.Draw(t, "to")
			action := rapid.IntRange(0, 6).Draw(t, "action")
			scans := rapid.Bool().Draw(t, "scans") // which empty a buffer
			agree(func(s store.Store) any {
				switch action {
				case 0:
					s.Delete(key)
				case 1:
					s.DeleteRange(key, to)
				case 2: // a scan must not see what is written during it
					for k := range s.Scan(key, to) {
						s.Set(append(bytes.Clone(k), 0), nil)
					}
				default:
					s.Set(key, bytes.Repeat([]byte{byte(step)}, step%4))
				}
				value, ok := s.Get(to)
				if !ok && value != nil {
					t.Fatalf("a missing key has the value %#v, which some callers take for a record", value)
				}
				if !scans {
					return []any{value, ok}
				}
				return []any{value, ok, pairs(s.Scan(key, to)), pairs(s.ScanBack(key, to)),
					pairs(s.Scan(key, store.PrefixEnd(key))), pairs(s.ScanBack(nil, nil))}
			})
		}
		if found := pairs(untouched.Scan(nil, nil)); len(found) > 0 {
			t.Fatalf("a clone sees later writes: %v", found)
		}
	})
}

func pairs(scan iter.Seq2[[]byte, []byte]) (all [][]byte) {
	for key, value := range scan {
		all = append(all, slices.Clone(key), slices.Clone(value))
	}
	return all
}

func TestWhatWasReadAheadNeverHidesAWrite(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	memory := store.NewMemory()
	var keys [][]byte
	for i := range byte(201) {
		if keys = append(keys, []byte{i}); i%2 == 0 {
			memory.Set([]byte{i}, []byte{i})
			db.Set([]byte{i}, []byte{i}, pebble.NoSync)
		}
	}
	batch := db.NewIndexedBatch()
	defer batch.Close()
	buffer := disk.NewBuffer(batch)
	defer buffer.Flush()
	buffer.ReadAhead(keys)
	for step, write := range []func(store.Store){
		func(s store.Store) { s.Set([]byte{1}, []byte("new")) },
		func(s store.Store) { s.Delete([]byte{2}) },
		func(s store.Store) { s.DeleteRange([]byte{10}, []byte{20}) },
	} {
		write(memory)
		write(buffer)
		for range 2 { // with what was read ahead before the write, and then after it
			for _, key := range keys {
				if got, want := fmt.Sprint(buffer.Get(key)), fmt.Sprint(memory.Get(key)); got != want {
					t.Fatalf("after step %d, key %v is %s, not %s", step, key, got, want)
				}
			}
			buffer.ReadAhead(slices.Clone(keys))
		}
	}
}

func TestAFilterHidesNoKeyAndSparesMostLookups(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	const stored, each = 5000, 40
	key := func(n int) []byte { return fmt.Append([]byte{'i'}, n) } // so new keys fall on both sides of the last that it has read
	for n := range stored {
		db.Set(key(n), []byte{1}, pebble.NoSync)
	}
	filter := disk.NewFilter('i')
	commit := func(from int, use func(*disk.Buffer)) {
		batch := db.NewIndexedBatch()
		defer batch.Close()
		buffer := disk.NewBuffer(batch)
		var keys [][]byte
		for n := range each {
			keys = append(keys, key(from+n))
		}
		buffer.UseFilter(filter, db, keys)
		use(buffer)
		if err := buffer.Commit(db, pebble.NoSync); err != nil {
			t.Fatal(err)
		}
	}
	end := stored
	for range 20 {
		commit(end, func(buffer *disk.Buffer) {
			for range each {
				buffer.Set(key(end), []byte{1})
				end++
			}
			buffer.Flush() // as any scan does
			for n := range end + each {
				if _, ok := buffer.Get(key(n)); ok != (n < end) {
					t.Fatalf("with %d keys, key %d is found: %v", end, n, ok)
				}
			}
		})
	}
	db.Set(key(end), []byte{1}, pebble.NoSync) // behind the filter's back, to show whether the database is asked
	commit(end, func(buffer *disk.Buffer) {
		if _, ok := buffer.Get(key(end)); ok {
			t.Error("the filter has yet to spare a lookup")
		}
	})
}
