package ledger_test

import (
	"errors"
	"testing"

	"accord.example/boreal/internal/ledger"
)

// A replica that lags still admits the old token, so it is the ledger that must refuse it.
func TestARevokedBootstrapTokenWritesNothingAndTheNextOneDoes(t *testing.T) {
	w := newWorld(t)
	add := func(by string, token *ledger.Token) error {
		return w.do(0, &ledger.Command{By: by, Does: &ledger.Command_AddToken{AddToken: token}}).Err
	}
	desk := func(name string) *ledger.Token {
		return &ledger.Token{Name: name, Hash: ledger.BootstrapToken(name).Hash}
	}
	old, next := ledger.BootstrapToken("old"), ledger.BootstrapToken("next")
	old.Revoked = true
	w.must(add("chief", old))
	for _, when := range []string{"before", "after"} {
		if err := add(old.Name, desk("thief")); !errors.Is(err, ledger.ErrTokenRevoked) {
			t.Errorf("%s a restore, the revoked token got %v", when, err)
		}
		w.must(add(next.Name, desk(when)))
		w.restoreMarked(0, w.nations[0].store)
	}
}
