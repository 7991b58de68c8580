package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func optionsOn(files vfs.FS) *pebble.Options {
	return &pebble.Options{FS: files, DisableAutomaticCompactions: true, Logger: quiet{pebble.DefaultLogger}}
}

// A specimen is a closed store that has been restarted, and so has a later manifest.
type specimen struct {
	files    *vfs.MemFS
	path     string
	manifest []byte
}

func newSpecimen(flushes int) specimen {
	files := vfs.NewMem()
	for life := range 2 {
		db, err := Open("/db", optionsOn(files))
		must(err)
		for i := range flushes {
			must(db.Set(fmt.Append(nil, "key", life, i), nil, pebble.Sync))
			must(db.Flush())
		}
		must(db.Close())
	}
	name, err := atomicfs.ReadMarker(files, "/db", manifestMarker)
	must(err)
	manifest, err := files.UnsafeGetFileDataBuffer("/db/" + name)
	must(err)
	return specimen{files, "/db/" + name, manifest}
}

func (s specimen) with(manifest []byte) vfs.FS {
	files := vfs.NewMem()
	_, err := vfs.Clone(s.files, files, "/db", "/db")
	must(err)
	file, err := files.Create(s.path, vfs.WriteCategoryUnspecified)
	must(err)
	_, err = file.Write(slices.Clone(manifest))
	must(errors.Join(err, file.Close()))
	return files
}

func (s specimen) firstRecordOnly() vfs.FS {
	reader := record.NewReader(bytes.NewReader(s.manifest), 0)
	first, err := reader.Next()
	must(err)
	_, err = io.Copy(io.Discard, first)
	must(err)
	return s.with(s.manifest[:reader.Offset()])
}

func removeAll(files vfs.FS, part string) {
	names, _ := files.List("/db")
	for _, name := range names {
		if strings.Contains(name, part) {
			must(files.Remove("/db/" + name))
		}
	}
}

func TestEveryCutAndFlipOfAManifestIsRefused(t *testing.T) {
	s := newSpecimen(3)
	for at := range s.manifest {
		flipped := slices.Clone(s.manifest)
		flipped[at] ^= 1 << (at % 8)
		for how, manifest := range map[string][]byte{"cut": s.manifest[:at], "flipped": flipped} {
			if _, err := Open("/db", optionsOn(s.with(manifest))); !errors.Is(err, ErrManifest) {
				t.Fatalf("%s at byte %d of %d, it gave %v", how, at, len(s.manifest), err)
			}
		}
	}
}

func TestAWriteThatACrashCutShortIsNoDamage(t *testing.T) {
	s := newSpecimen(3)
	db, err := Open("/db", optionsOn(s.with(slices.Concat(s.manifest, s.manifest[:20]))))
	must(err)
	must(errors.Join(Scrub(db), db.Close()))
}

func TestAManifestOfOneRecordIsRefusedEvenIfItsLengthIsUnknown(t *testing.T) {
	files := newSpecimen(1).firstRecordOnly()
	removeAll(files, syncedMarker)
	if _, err := Open("/db", optionsOn(files)); !errors.Is(err, ErrManifest) {
		t.Errorf("it gave %v", err)
	}
}

// twinKeys does what Open prevents: it leaves two keys with one sequence number.
func twinKeys() *pebble.DB {
	files := newSpecimen(1).firstRecordOnly()
	removeAll(files, ".log") // as if nothing had been written since the last flush
	db, err := pebble.Open("/db", optionsOn(files))
	must(err)
	must(db.Set([]byte("key0 0"), nil, pebble.Sync))
	must(db.Flush())
	return db
}

func TestAScrubFindsTwoKeysWithOneNumber(t *testing.T) {
	db := twinKeys()
	defer db.Close()
	if Scrub(db) == nil {
		t.Error("it found nothing, so the store is kept, and its next compaction panics")
	}
}

func TestAScrubFindsDamageThatOpeningDoesNot(t *testing.T) {
	files := newSpecimen(1).files
	names, _ := files.List("/db")
	table, err := files.UnsafeGetFileDataBuffer("/db/" + names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })])
	must(err)
	table[10] ^= 1
	options := optionsOn(files)
	options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}
	db, err := Open("/db", options)
	must(err)
	defer db.Close()
	if Scrub(db) == nil {
		t.Error("it found nothing")
	}
}

func TestOnlyAStoresCrashIsBlamedOnIt(t *testing.T) {
	crashes := map[string]func(){
		"compaction": func() { must(twinKeys().Compact(t.Context(), nil, []byte("z"), false)) },
		"read":       func() { must(io.ErrUnexpectedEOF) },
		"bug":        func() { twinKeys(); panic("a bug of ours") },
	}
	if how, path, ok := strings.Cut(os.Getenv("BOREAL_TEST_CRASH"), " "); ok {
		_, err := WatchCrashes(path)
		must(err)
		crashes[how]()
		return
	}
	for how := range crashes {
		path := filepath.Join(t.TempDir(), "crash")
		child := exec.Command(os.Args[0], "-test.run", t.Name(), "-test.timeout", "1m")
		child.Env = append(os.Environ(), "BOREAL_TEST_CRASH="+how+" "+path)
		words, _ := child.CombinedOutput()
		if how == "compaction" && !bytes.Contains(words, []byte("invariant violation")) {
			t.Errorf("Pebble no longer panics over twin keys:\n%s", words)
		}
		for start, want := range []bool{how != "bug", how != "bug", false} {
			if start == 2 && how != "bug" { // start 0 was killed before it had scrubbed the store, and start 1 was not
				must(ForgetCrash(path))
			}
			if StoreCrashed(path) != want {
				t.Errorf("%s: before start %d, a restore would not go by the mark", how, start)
			}
			if blamed, err := WatchCrashes(path); err != nil || blamed != want {
				t.Errorf("at start %d after a crash in a %s, got %v, %v:\n%s", start, how, blamed, err, words)
			}
		}
	}
}

// The keys are long, so that records cross the manifest's blocks and it is often replaced.
func TestNoPowerCutMakesAManifestLookDamaged(t *testing.T) {
	files, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	var mu sync.Mutex
	var cuts []vfs.FS
	watched := errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mu.Lock()
			defer mu.Unlock()
			cuts = append(cuts, files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
		}
		return nil
	}))
	for life := range 3 {
		options := optionsOn(watched)
		options.MaxManifestFileSize = 40 << 10
		db, err := Open("/db", options)
		must(err)
		for i := range 8 {
			must(db.Set(fmt.Append(make([]byte, 3000), life, i), nil, pebble.Sync))
			must(db.Flush())
		}
		must(db.Close())
	}
	for i, cut := range cuts {
		for range 2 { // the first start must not leave markers that mislead the next
			db, err := Open("/db", optionsOn(cut))
			if err != nil {
				t.Fatalf("after a cut at write %d of %d: %v", i, len(cuts), err)
			}
			must(errors.Join(Scrub(db), db.Close()))
		}
	}
}
