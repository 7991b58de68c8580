package satellite

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"accord.example/boreal/internal/platform/durable"
	"accord.example/boreal/internal/platform/logbook"
)

// LaunchWithin is how soon after Found a satellite must start, or it starts in safe mode. A folder that
// was copied in between would otherwise launch it again whenever it was put back.
const LaunchWithin = 10 * time.Minute

// ErrHasFlown means that a folder shows that a satellite has been started before.
var ErrHasFlown = errors.New("it has been started before, and needs no founding: just start it")

func statePath(dataDir string, satellite int) string {
	return filepath.Join(dataDir, fmt.Sprintf("satellite-%d.db", satellite))
}

func markPath(dataDir string, satellite int) string {
	return filepath.Join(dataDir, fmt.Sprintf("satellite-%d.launch", satellite))
}

// Found says that a satellite has never run, so that its next start needs no safe mode. That start
// uses the word up. A launch takes commands that were meant for the first one, and so a second
// would run orders that have since run or been cancelled.
func Found(dataDir string, satellite int) error {
	if hasStarted(dataDir, satellite) {
		return fmt.Errorf("satellite %d: %w", satellite, ErrHasFlown)
	}
	if err := os.MkdirAll(dataDir, 0o700); err != nil {
		return err
	}
	return durable.Replace(markPath(dataDir, satellite), []byte(time.Now().UTC().Format(time.RFC3339)), 0o600)
}

// hasStarted reports whether there is a state, its lock, or one that was set aside.
func hasStarted(dataDir string, satellite int) bool {
	for _, suffix := range []string{"", ".lock", ".corrupt"} {
		if _, err := os.Stat(statePath(dataDir, satellite) + suffix); err == nil {
			return true
		}
	}
	return false
}

// takeLaunch uses up the mark that Found left, and reports whether this start is the launch.
func takeLaunch(config Config) (bool, error) {
	path := markPath(config.DataDir, config.Satellite)
	mark, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	flown := hasStarted(config.DataDir, config.Satellite)
	logPath := LogPath(config.LogDir, config.Satellite)
	for _, path := range []string{logPath, logbook.EarlierPath(logPath)} {
		if log, err := os.Stat(path); config.LogDir != "" && err == nil && log.Size() > 0 {
			flown = true
		}
	}
	// If a power cut undoes this, the state that the boot saves still shows that it has started.
	if err := os.Remove(path); err != nil {
		return false, err
	}
	at, err := time.Parse(time.RFC3339, string(mark))
	if flown || err != nil || time.Since(at).Abs() > LaunchWithin {
		slog.Warn("the satellite starts in safe mode: it was founded long ago, or has flown before", "satellite", config.Satellite)
		return false, nil
	}
	return true, nil
}
