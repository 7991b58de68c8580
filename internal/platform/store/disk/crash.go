package disk

import (
	"fmt"
	"os"
	"runtime/debug"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"accord.example/boreal/internal/platform/store"
)

// WatchCrashes has the runtime copy this process's panic message to a file, should it panic. It
// reports whether the message that the last process left there blames a store. Some damage
// shows only as a panic in Pebble's own goroutines, where nothing can catch it.
func WatchCrashes(path string) (storeCrashed bool, err error) {
	words, _ := os.ReadFile(path) // there are none at the first start
	storeCrashed = blamesStore(string(words))
	file, err := os.Create(path)
	if err != nil {
		return storeCrashed, err
	}
	defer file.Close()
	return storeCrashed, debug.SetCrashOutput(file, debug.CrashOptions{})
}

// blamesStore reads the message, and the stack of the goroutine that failed, which comes first.
func blamesStore(words string) bool {
	message, stacks, _ := strings.Cut(words, "\ngoroutine ")
	stack, _, _ := strings.Cut(stacks, "\n\n")
	return strings.Contains(message, store.ErrDamaged.Error()) || strings.Contains(stack, "cockroachdb/pebble")
}

// Scrub reads all of a store, and checks its checksums, the order of its keys, and that none has a twin.
// The store must have just been opened, so that all its keys are in tables.
func Scrub(db *pebble.DB) (err error) {
	defer recoverAs(&err)
	if err := db.CheckLevels(nil); err != nil {
		return err
	}
	return findTwins(db)
}

func recoverAs(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("%w: %v", store.ErrDamaged, cause)
	}
}
