//go:build !linux

package satellite

import "time"

// Thaws knows nothing off Linux, where a pause passes for a busy host's lateness.
type Thaws struct{}

// WatchThaws does nothing here.
func WatchThaws() (*Thaws, error) { return new(Thaws), nil }

// Last is always long ago.
func (*Thaws) Last() time.Time { return time.Time{} }
