package feed

import (
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/mirror"
)

// These are the mirror's methods of the same names, for guessing who could lend. A damaged mirror gives
// zero. That misleads no borrower, since no partner is heard while it is being replaced.

func peek[T any](f *Feed, read func(*mirror.Mirror) T) (value T) {
	_ = f.WithMirror(func(m *mirror.Mirror) { value = read(m) })
	return value
}

func (f *Feed) Used(nation, satellite int, hour int64) mirror.Use {
	return peek(f, func(m *mirror.Mirror) mirror.Use { return m.Used(nation, satellite, hour) })
}

func (f *Feed) Claimed(nation, satellite int, hour int64) escrow.Runs {
	return peek(f, func(m *mirror.Mirror) escrow.Runs { return m.Claimed(nation, satellite, hour) })
}

func (f *Feed) DeedsRevision() uint64 { return peek(f, (*mirror.Mirror).DeedsRevision) }

func (f *Feed) DeedsIn(slot escrow.Slot, after []uint64) []mirror.Deed {
	return peek(f, func(m *mirror.Mirror) []mirror.Deed { return m.DeedsIn(slot, after) })
}

func (f *Feed) LastDeed(giver int) uint64 {
	return peek(f, func(m *mirror.Mirror) uint64 { return m.LastDeed(giver) })
}

func (f *Feed) Heard(receiver, giver int) uint64 {
	return peek(f, func(m *mirror.Mirror) uint64 { return m.Heard(receiver, giver) })
}
