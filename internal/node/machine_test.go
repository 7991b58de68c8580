package node

import (
	"accord.example/boreal/internal/compat"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/release"
)

func entryOf(batch *ledger.Batch) []compat.Entry {
	batch.Version = release.Ledger
	return []compat.Entry{{Batch: batch}}
}
