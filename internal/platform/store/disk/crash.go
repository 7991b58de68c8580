package disk

import (
	"fmt"
	"os"
	"runtime/debug"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"accord.example/boreal/internal/platform/durable"
	"accord.example/boreal/internal/platform/store"
)

// uncheckedSuffix marks the message of a store's crash until the stores have been checked.
const uncheckedSuffix = ".unchecked"

// WatchCrashes has the runtime copy this process's panic message to a file, should it panic. It reports
// whether any process has left one there that blames a store, since ForgetCrash was last called. Some damage
// shows only as a panic in Pebble's own goroutines, where nothing can catch it.
func WatchCrashes(path string) (storeCrashed bool, err error) {
	words, _ := os.ReadFile(path) // there are none at the first start
	if blamesStore(string(words)) {
		if err := durable.Rename(path, path+uncheckedSuffix); err != nil {
			return true, err
		}
	}
	_, err = os.Stat(path + uncheckedSuffix)
	storeCrashed = err == nil
	file, err := os.Create(path)
	if err != nil {
		return storeCrashed, err
	}
	defer file.Close()
	return storeCrashed, debug.SetCrashOutput(file, debug.CrashOptions{})
}

// StoreCrashed reports what WatchCrashes would, and changes nothing.
func StoreCrashed(path string) bool {
	words, _ := os.ReadFile(path)
	_, err := os.Stat(path + uncheckedSuffix)
	return err == nil || blamesStore(string(words))
}

// ForgetCrash is for when every store that the crash put in doubt has been scrubbed or replaced.
func ForgetCrash(path string) error { return os.Remove(path + uncheckedSuffix) }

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
