//go:build !linux

package launch

import (
	"errors"
	"syscall"
	"time"
)

// Only Linux can kill a child with its parent and show what another process is
// doing. Elsewhere an Accord runs, but a launcher that is killed leaves its
// processes behind, a snapshot may be torn, and memory isn't measured.

func boundToParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func loosenTimers(time.Duration) {}

func lowerPriority(int) {}

func hasStopped(int) bool { return true }

func peakResidentKiB(int) int64 { return 0 }

func allowedCores() ([]int, error) { return nil, errors.ErrUnsupported }

func confineThread(int, []int) error { return errors.ErrUnsupported }

func confineSelf([]int) error { return errors.ErrUnsupported }

func processorSeconds(int) float64 { return 0 }

// WarmMemory does nothing here.
func WarmMemory(uint64) error { return nil }
