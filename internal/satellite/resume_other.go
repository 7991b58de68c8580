//go:build !linux

package satellite

import "time"

// Resumes detects nothing off Linux, where a pause of the process counts as mere lateness.
type Resumes struct{}

// WatchResumes does nothing here.
func WatchResumes() (*Resumes, error) { return new(Resumes), nil }

// Last is always long ago.
func (*Resumes) Last() time.Time { return time.Time{} }
