package disk_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"accord.example/boreal/internal/platform/store/disk"
)

func TestATallyShowsTheTableThatADamagedManifestHides(t *testing.T) {
	files := vfs.NewMem()
	// live opens the store, checks it, writes a key and closes it.
	live := func(key string) (verdict error) {
		db, err := pebble.Open("db", &pebble.Options{FS: files, Merger: disk.Adder, DisableAutomaticCompactions: true})
		if err != nil {
			t.Fatal(err)
		}
		verdict = disk.CheckTallies(db)
		batch := db.NewBatch()
		if err := errors.Join(batch.Set([]byte(key), nil, nil), disk.Tally(db, batch, 3), batch.Commit(pebble.Sync), db.Close()); err != nil {
			t.Fatal(err)
		}
		return verdict
	}
	for _, key := range []string{"first", "second", "third"} {
		if err := live(key); err != nil {
			t.Fatalf("a sound store: %v", err)
		}
	}

	names, _ := files.List("db")
	for _, name := range names {
		if strings.HasPrefix(name, "MANIFEST") {
			data, _ := files.UnsafeGetFileDataBuffer("db/" + name)
			data[len(data)-20] ^= 1
		}
	}
	if err := live("fourth"); !errors.Is(err, disk.ErrHole) {
		t.Errorf("got %v, want a hole", err)
	}
}
