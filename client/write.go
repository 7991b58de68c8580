package client

import "context"

// WriteHeader names a write other than an order, which has an id of its own. Requests that share a name and a token take
// effect once at most, and never after one of them has had a final answer. A Client draws a name for each call.
const WriteHeader = "Boreal-Write-Id"

// An UnansweredWrite is the error of a write that may have taken effect, or may yet. Repeat the call under
// WithWriteID. A plain repeat is a second write, and leaves the first free to take effect after it.
type UnansweredWrite struct {
	ID  string
	Err error
}

func (e *UnansweredWrite) Error() string { return e.Err.Error() }
func (e *UnansweredWrite) Unwrap() error { return e.Err }

type writeIDKey struct{}

// WithWriteID returns the context for one write that is to have the given id. An empty one has the call draw its own.
func WithWriteID(ctx context.Context, id string) context.Context {
	return context.WithValue(ctx, writeIDKey{}, id)
}
