package web

import (
	"context"
	"errors"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
)

// Every list, export and balance reads through browse.
func TestAReadingOfTheArchiveEndsWhenItsCallerHangsUp(t *testing.T) {
	s, _ := startHandler(t)
	ctx, hangUp := context.WithCancel(context.WithValue(t.Context(), callerKey{}, caller{bootstrapToken(testToken), testToken}))
	defer hangUp()
	records := 0
	err := s.browse(ctx, func(archive ledger.Archive) error {
		for range archive.Reader.Scan(nil, nil) {
			records++
			hangUp()
		}
		return nil
	})
	if !errors.Is(err, context.Canceled) || records != 1 {
		t.Errorf("it read %d records, and ended with %v", records, err)
	}
}
