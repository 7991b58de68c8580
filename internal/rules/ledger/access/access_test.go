package access_test

import (
	"errors"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger/access"
	"accord.example/boreal/internal/rules/ledger/input"
)

func TestARestoredRevocationEndsTheTokensThatWereMadeAfterIt(t *testing.T) {
	s := store.NewMemory()
	keyring := access.Load(s)
	token := func(name string) *access.Token {
		return &access.Token{Name: name, Hash: access.BootstrapToken(name).Hash}
	}
	for i, made := range [][2]string{{"stolen", "chief"}, {"before", "stolen"}, {"after", "stolen"}, {"grandchild", "after"}} {
		if _, err := keyring.Add(s, token(made[0]), made[1], int64(10*i), true); err != nil {
			t.Fatal(err)
		}
	}
	read := token("stolen")
	read.Revoked, read.RevokedAt = true, 15
	if changes := keyring.RestoreRevocation(s, read, 50); len(changes.Saved) != 3 || len(changes.Notes) != 2 {
		t.Errorf("it reports %v", changes)
	}
	for _, k := range []*access.Keyring{keyring, access.Load(s)} {
		for name, want := range map[string]bool{"stolen": true, "before": false, "after": true, "grandchild": true} {
			if k.Revoked(name) != want {
				t.Errorf("that %s is revoked is %t", name, !want)
			}
		}
	}
	again := &access.Token{Name: "after", Hash: token("fresh").Hash}
	if changes, err := keyring.Add(s, again, "chief", 60, true); !errors.Is(err, input.ErrConflict) || changes.Saved != nil {
		t.Errorf("a revoked token's name got %v and %v", changes, err)
	}
}

func TestAWriteEndsOnceAndIsForgottenByAge(t *testing.T) {
	s, first, second := store.NewMemory(), []byte("b"), []byte("a")
	if !access.End(s, first, &access.Written{Refusal: []byte("no")}, 10) || !access.End(s, second, new(access.Written), 20) {
		t.Fatal("a new write was no news")
	}
	if access.End(s, first, new(access.Written), 30) || string(access.Ended(s, first).Refusal) != "no" {
		t.Error("a copy changed how its write had ended")
	}
	if forgotten := access.ForgetWrites(s, 10, 5); forgotten != 1 || access.Ended(s, first) != nil || access.Ended(s, second) == nil {
		t.Errorf("it forgot %d, and not just the older one", forgotten)
	}
}
