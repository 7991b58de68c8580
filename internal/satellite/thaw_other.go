//go:build !linux

package satellite

import "time"

// Thaws knows nothing off Linux, where a brief pause passes for a busy host's lateness.
type Thaws struct{}

// BlockThaws does nothing here.
func BlockThaws() error { return nil }

// WatchThaws does nothing here.
func WatchThaws() (*Thaws, error) { return new(Thaws), nil }

// Last is always long ago.
func (*Thaws) Last() time.Time { return time.Time{} }
