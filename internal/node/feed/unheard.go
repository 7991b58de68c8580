package feed

import (
	"time"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// While a nation is away, every replica of every other would keep asking every relay for its logs, and be refused. So a leader's
// heartbeats name the logs that it doesn't hear either, and where its copies end. A reader that has as much doesn't call that nation.
// A relay that lies about this only withholds its own copy, as it always could.

// mostUnheard keeps a heartbeat small. A relay is called for any log that it doesn't name.
const mostUnheard = 32

// Relays is what leaders' heartbeats say of the logs that they don't hear.
type Relays interface {
	// SayUnheard gives this replica's word. That lapses unless it is given at every heartbeat.
	SayUnheard([]*wire.Unheard)
	// Unheard returns a partner's word, which must not be changed.
	Unheard(nation int) []*wire.Unheard
}

// sayUnheard names no claims that the mirror has yet to be filled with, since the siblings may have more of them.
func (f *Feed) sayUnheard() {
	if f.config.Relays == nil || !f.leading.Load() {
		return
	}
	var logs []*wire.Unheard
	for nation := range f.tracks {
		for _, kind := range []msg.Log{msg.Log_AUTHORITY, msg.Log_CLAIMS} {
			log, claims := chain.Log{Nation: nation, Kind: kind}, kind == msg.Log_CLAIMS
			if _, heard := f.track(log).heartbeat(time.Now()); heard || nation == f.self.Nation || len(logs) == mostUnheard || claims && !f.Filled(nation) {
				continue
			}
			f.view(log, func(r store.Reader) {
				end, _ := log.End(r)
				logs = append(logs, &wire.Unheard{Nation: int32(nation), Claims: claims, Position: end})
			})
		}
	}
	f.config.Relays.SayUnheard(logs)
}

// hasNothing reports whether a third nation says that it has no more of the log than we have, and hears no more.
func (fo *follower) hasNothing(relay int) bool {
	f := fo.feed
	if f.config.Relays == nil || relay == fo.log.Nation || relay == f.self.Nation {
		return false
	}
	for _, log := range f.config.Relays.Unheard(relay) {
		if int(log.GetNation()) == fo.log.Nation && log.GetClaims() == (fo.log.Kind == msg.Log_CLAIMS) {
			return log.GetPosition() <= f.end(fo.log)
		}
	}
	return false
}
