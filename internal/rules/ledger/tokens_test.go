package ledger_test

import (
	"errors"
	"fmt"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/access"
)

// A replica that lags still admits the old token, so it is the ledger that must refuse it.
func TestARevokedBootstrapTokenWritesNothingAndTheNextOneDoes(t *testing.T) {
	w := newWorld(t)
	add := func(by string, token *access.Token) error {
		return w.do(0, &ledger.Command{By: by, Does: &ledger.Command_AddToken{AddToken: token}}).Err
	}
	desk := func(name string) *access.Token {
		return &access.Token{Name: name, Hash: access.BootstrapToken(name).Hash}
	}
	old, next := access.BootstrapToken("old"), access.BootstrapToken("next")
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

func TestRevokedTokensMakeRoomForNewOnesAndNeverComeBack(t *testing.T) {
	w := newWorld(t)
	token := func(name, secret string) *access.Token {
		return &access.Token{Name: name, Hash: access.BootstrapToken(secret).Hash}
	}
	add := func(by, name, secret string) error {
		return w.do(0, &ledger.Command{By: by, Does: &ledger.Command_AddToken{AddToken: token(name, secret)}}).Err
	}
	put := func(prefix string, count int, revoked bool) {
		s := w.nations[0].store.Clone()
		for i := range count {
			made := token(fmt.Sprint(prefix, i), fmt.Sprint(prefix, i))
			made.Created, made.Revoked = w.now, revoked
			access.Put(s, made)
		}
		w.restore(0, s)
	}
	put("desk", 10_000, false)
	if add("chief", "new", "new") == nil {
		t.Fatal("there is no limit on live tokens")
	}
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_RevokeToken{RevokeToken: "desk0"}}).Err)
	w.must(add("chief", "new", "new"))

	w.restoreMarked(0, w.nations[0].store)
	w.must(add("chief", "restored", "restored"))
	put("job", 9_998, true)
	if add("chief", "later", "later") == nil {
		t.Fatal("there is no limit on a day's tokens")
	}
	w.wait(w.now + dayS)
	w.must(add("chief", "later", "later"))

	if add("chief", "desk0", "fresh") == nil || add("chief", "fresh", "desk0") == nil || !errors.Is(add("desk0", "fresh", "fresh"), ledger.ErrTokenRevoked) {
		t.Error("a revoked token's name or secret came back")
	}
	w.compareTwins()
}
