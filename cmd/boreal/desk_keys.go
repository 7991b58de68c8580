package main

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
)

// keyFinder returns the client's NationKey for --keys, or nil if no folder is named.
func keyFinder(folders []string) (func(ed25519.PublicKey) ed25519.PrivateKey, error) {
	if len(folders) == 0 {
		folders = filepath.SplitList(os.Getenv("BOREAL_KEYS"))
	}
	if len(folders) == 0 {
		return nil, nil
	}
	if keys, err := loadKeysUnder(folders); err != nil {
		return nil, fmt.Errorf("--keys: %w", err)
	} else if len(keys) == 0 {
		return nil, fmt.Errorf("--keys: there is no *.key file under %q", folders)
	}
	return func(public ed25519.PublicKey) ed25519.PrivateKey {
		keys, _ := loadKeysUnder(folders) // again, since "boreal recover" makes a key
		for _, key := range keys {
			if key != nil && public.Equal(key.Public()) {
				return key
			}
		}
		return nil
	}, nil
}
