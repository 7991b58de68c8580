package disk_test

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"accord.example/boreal/internal/platform/store/disk"
)

func TestFewWritesChangeTheLengthOfAPavedLog(t *testing.T) {
	dir, files := t.TempDir(), disk.Paved(vfs.Default)
	first, second := filepath.Join(dir, "1.log"), filepath.Join(dir, "2.log")
	fill := func(file vfs.File, err error, path string, letter byte, writes int) {
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		record, lengths := bytes.Repeat([]byte{letter}, 1000), map[int64]bool{}
		for range writes {
			if _, err := file.Write(record); err != nil {
				t.Fatal(err)
			}
			info, _ := file.Stat()
			lengths[info.Size()] = true
		}
		if len(lengths) > writes/100 {
			t.Errorf("%d writes gave %s %d lengths", writes, path, len(lengths))
		}
		if saved, _ := os.ReadFile(path); !bytes.Equal(bytes.TrimRight(saved, "\x00"), bytes.Repeat(record, writes)) {
			t.Errorf("%s is not what was written, and then zeros", path)
		}
	}
	file, err := files.Create(first, vfs.WriteCategoryUnspecified)
	fill(file, err, first, 'a', 500)
	file, err = files.ReuseForWrite(first, second, vfs.WriteCategoryUnspecified)
	fill(file, err, second, 'b', 1500)
}

func TestAPavedStoreOpensWithAllThatItSyncedBeforeACrash(t *testing.T) {
	dir := t.TempDir()
	options := func() *pebble.Options {
		return &pebble.Options{FS: disk.Paved(disk.Frugal(vfs.Default)), FormatMajorVersion: pebble.FormatTableFormatV6, MemTableSize: 16 << 20}
	}
	db, err := pebble.Open(dir, options())
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	key := func(i uint32) []byte { return binary.BigEndian.AppendUint32(nil, i) }
	for i := range uint32(200) {
		if err := db.Set(key(i), bytes.Repeat(key(i), 1+int(i)*11), pebble.Sync); err != nil {
			t.Fatal(err)
		}
		if i%23 != 0 {
			continue
		}
		crashed := t.TempDir()
		if err := os.CopyFS(crashed, os.DirFS(dir)); err != nil {
			t.Fatal(err)
		}
		again, err := pebble.Open(crashed, options())
		if err != nil {
			t.Fatalf("after %d commits: %v", i+1, err)
		}
		for k := range i + 1 {
			_, closer, err := again.Get(key(k))
			if err != nil {
				t.Fatalf("commit %d of %d: %v", k+1, i+1, err)
			}
			closer.Close()
		}
		again.Close()
	}
}
