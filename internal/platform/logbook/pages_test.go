package logbook

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math/bits"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"
)

const (
	savedRecords = 300
	openerEnv    = "LOGBOOK_TEST_OPENER"
)

func outcome(i int) map[string][]byte {
	return map[string][]byte{fmt.Sprintf("outcome/%04d", i): bytes.Repeat([]byte("x"), 150)}
}

// savedState saves some hundreds of outcomes, and returns the file.
func savedState(t *testing.T, config Config) []byte {
	l, _, err := Open(config)
	must(t, err)
	for i := range savedRecords {
		must(t, l.Commit(outcome(i), nil))
	}
	must(t, l.Close())
	return contents(t, config.StatePath)
}

// One flipped bit makes a branch page its own child. Opening must end, with the state set aside or whole.
func TestAFlippedBitInAPageNumberDoesNotHangTheStart(t *testing.T) {
	if dir := os.Getenv(openerEnv); dir != "" {
		go func() {
			for memory := new(runtime.MemStats); ; time.Sleep(10 * time.Millisecond) {
				if runtime.ReadMemStats(memory); memory.HeapAlloc > 512<<20 {
					fmt.Println("Open has not returned, and has taken 512 MiB")
					os.Exit(1)
				}
			}
		}()
		l, _, err := Open(in(dir))
		must(t, err)
		must(t, l.Close())
		return
	}

	// Pages move at each commit, so it tries the file after each of many.
	source, dir, size, tried := in(t.TempDir()), t.TempDir(), os.Getpagesize(), 0
	l, _, err := Open(source)
	must(t, err)
	defer l.Close()
	for i := 0; i < savedRecords && tried < 20; i++ {
		must(t, l.Commit(outcome(i), nil))
		good := contents(t, source.StatePath)
		for number := 2; number < len(good)/size; number++ {
			const firstChildAt = pageHeaderBytes + 8
			page := good[number*size:]
			if binary.LittleEndian.Uint16(page[pageFlagsAt:]) != branchPage ||
				bits.OnesCount64(binary.LittleEndian.Uint64(page[firstChildAt:])^uint64(number)) != 1 {
				continue
			}
			damaged := bytes.Clone(good)
			binary.LittleEndian.PutUint64(damaged[number*size+firstChildAt:], uint64(number))
			must(t, os.MkdirAll(filepath.Dir(in(dir).StatePath), 0o700))
			must(t, os.WriteFile(in(dir).StatePath, damaged, 0o600))
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			opener := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
			opener.Env = append(os.Environ(), openerEnv+"="+dir)
			if said, err := opener.CombinedOutput(); err != nil {
				t.Fatalf("with %d records, and one bit of page %d flipped: %v: %s", i+1, number, err, said)
			}
			tried++
		}
	}
	t.Logf("%d flips were tried", tried)
}

// The package promises that a commit is whole, and that a corrupt state is set aside.
func TestAFlippedBitInAPageCountLosesNoRecordSilently(t *testing.T) {
	config := in(t.TempDir())
	good, size := savedState(t, config), os.Getpagesize()
	for number := 2; number < len(good)/size; number++ {
		if binary.LittleEndian.Uint16(good[number*size+pageFlagsAt:]) != leafPage {
			continue
		}
		damaged := bytes.Clone(good)
		count := &damaged[number*size+pageCountAt]
		*count &= *count - 1 // clears one bit
		must(t, os.WriteFile(config.StatePath, damaged, 0o600))
		l, state, err := Open(config)
		must(t, err)
		must(t, l.Close())
		if len(state) != 0 && len(state) != savedRecords {
			t.Fatalf("with one bit of page %d flipped, it opened with %d records of %d", number, len(state), savedRecords)
		}
	}
}

func TestTheTallyFollowsOverwritesAndDeletions(t *testing.T) {
	config, want := in(t.TempDir()), map[string][]byte{}
	l, _, err := Open(config)
	must(t, err)
	for i := range 500 {
		set, deleted, value := fmt.Sprint(i*7%90), fmt.Sprint(100+i%3, i*11%90), bytes.Repeat([]byte{byte(i)}, i*37%6000)
		if i%2 == 0 {
			deleted = fmt.Sprint((i*7 + 1 + i%89) % 90)
		}
		must(t, l.Commit(map[string][]byte{set: value, deleted: nil}, []byte("line\n")))
		want[set] = value
		delete(want, deleted)
	}
	must(t, l.Close())
	l, state, err := Open(config)
	must(t, err)
	must(t, l.Close())
	if !maps.EqualFunc(state, want, bytes.Equal) {
		t.Errorf("%d records came back, of %d", len(state), len(want))
	}
}

// Older commits' pages lie about in the file, each with a tally that is true of its own records.
func TestAFlippedBitInAnOffsetLeadsToNoOlderCommit(t *testing.T) {
	config, size := in(t.TempDir()), os.Getpagesize()
	l, _, err := Open(config)
	must(t, err)
	defer l.Close()
	damagedConfig := config
	damagedConfig.StatePath += ".damaged"
	for records := 1; records <= 8; records++ {
		must(t, l.Commit(outcome(records), nil))
		good := contents(t, config.StatePath)
		for page := 2 * size; page < len(good); page += size {
			const secondOffsetAt = pageHeaderBytes + elementBytes + 4 // the state's, in the page that lists the buckets
			for flip := uint32(size); int(flip) < len(good); flip *= 2 {
				damaged := bytes.Clone(good)
				offset := damaged[page+secondOffsetAt:]
				native.PutUint32(offset, native.Uint32(offset)^flip)
				must(t, os.WriteFile(damagedConfig.StatePath, damaged, 0o600))
				if state, _, err := read(damagedConfig); err == nil && len(state) != records {
					t.Fatalf("with one bit of page %d flipped, it read %d records of %d", page/size, len(state), records)
				}
			}
		}
	}
}
