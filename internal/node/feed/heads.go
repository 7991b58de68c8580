package feed

import (
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/world/msg"
)

// Heads returns a partner's signed word for the ends of this replica's copies of its logs.
func (f *Feed) Heads(nation int) (heads []*msg.Signed) {
	for _, kind := range []msg.Log{msg.Log_AUTHORITY, msg.Log_CLAIMS} {
		log := chain.Log{Nation: nation, Kind: kind}
		f.view(log, func(r store.Reader) {
			if head := log.Head(r); head != nil {
				heads = append(heads, head)
			}
		})
	}
	return heads
}
