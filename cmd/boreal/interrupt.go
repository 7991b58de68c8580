package main

import (
	"context"
	"fmt"
	"time"
)

// interruptGrace is how long a command has to say how it stands, once it has been told to stop.
const interruptGrace = 2 * time.Second

// interruptibly returns work's error, or gives up on it soon after ctx ends. No context ends a wait for a pipe or a terminal.
// The caller must then end the process.
func interruptibly(ctx context.Context, work func() error) error {
	done := make(chan error, 1)
	go func() { done <- work() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-done:
		return err
	case <-time.After(interruptGrace):
		return fmt.Errorf("stopped before the end: %w", context.Cause(ctx))
	}
}
