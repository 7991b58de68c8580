package feed

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/release"
)

func TestALogOfALaterVersionWaitsForTheUpgrade(t *testing.T) {
	rules, errTaken := uint32(release.Version), errors.New("taken")
	fo := &follower{
		feed: &Feed{config: Config{Rules: func() uint32 { return rules }, Log: slog.New(slog.DiscardHandler)}},
		take: func(context.Context, chain.Log, *msg.Chunk) (*chain.Extension, error) { return nil, errTaken },
	}
	chunk := &msg.Chunk{Head: &msg.Signed{Body: msg.Encode(&msg.Head{Format: release.Version + 1})}}
	for _, want := range []error{errNewerFormat, errTaken} {
		if _, err := fo.takeChunk(t.Context(), chunk, 1); err != want {
			t.Errorf("under version %d: %v, want %v", rules, err, want)
		}
		rules++
	}
}
