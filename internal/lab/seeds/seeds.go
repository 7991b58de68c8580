// Package seeds gives random tests a seed that follows from the tree. So every run of one tree plays the same cases,
// in CI too, and changed rules meet new ones. `make soak` plays others.
//
// A case that has failed is pinned for good. For a property test, commit the file that rapid writes under testdata/rapid,
// which it replays first in every run. For the simulator, add the seed to TestSeedsThatShowedBugs in internal/lab/sim.
package seeds

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"pgregory.net/rapid"
)

// OfTree returns a hash of the Go files of the rules and the simulator. Their tests are left out, so that
// pinning a seed that failed doesn't draw others.
func OfTree(t testing.TB) uint64 {
	t.Helper()
	seed, err := ofTree()
	if err != nil {
		t.Fatal(err)
	}
	return seed
}

// ofTree reads the files during a test, not at the program's start, since only then does the test cache take note of them.
var ofTree = sync.OnceValues(func() (uint64, error) {
	for dir, _ := os.Getwd(); dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "go.mod")); err == nil {
			return hash(os.DirFS(dir))
		}
	}
	return 0, errors.New("seeds follow from the source tree, so run this test inside it")
})

// hash is never zero, which would ask rapid for a random seed.
func hash(tree fs.FS) (uint64, error) {
	sum := sha256.New()
	for _, folder := range []string{"internal/rules", "internal/lab/sim"} {
		err := fs.WalkDir(tree, folder, func(name string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
				return err
			}
			text, err := fs.ReadFile(tree, name)
			sum.Write(text)
			return err
		})
		if err != nil {
			return 0, err
		}
	}
	return max(1, uint64(binary.BigEndian.Uint32(sum.Sum(nil)))), nil
}

var seedRapid sync.Once

// Check is rapid.Check from the tree's seed, unless -rapid.seed or RAPID_SEED gives another.
func Check(t *testing.T, property func(*rapid.T)) {
	t.Helper()
	seed := OfTree(t)
	seedRapid.Do(func() {
		if given := flag.Lookup("rapid.seed").Value; given.String() == "0" {
			_ = given.Set(fmt.Sprint(seed)) // it takes any number
		}
	})
	rapid.Check(t, property)
}
