package main

import (
	"fmt"

	"accord.example/boreal/internal/rules/chartersync"
	"accord.example/boreal/internal/world/charter"
)

// loadEdition reads a signed charter, with whatever changes were exported with it.
func loadEdition(path string) (*charter.Charter, error) {
	founding, err := charter.Load(path)
	if err != nil {
		return nil, err
	}
	c, err := chartersync.Import(founding)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}
