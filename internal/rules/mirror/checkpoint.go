package mirror

import (
	"crypto/ed25519"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/world/msg"
)

// restart goes on from a checkpoint, after a gap in the log. An order that was granted in the gap may start up to a horizon
// later, so only the hours after that can be known whole. The claims that had ended stay. The open ones go, since their ends are lost.
func (m *Mirror) restart(sh *shelf, e *chain.Extension, voice []ed25519.PublicKey) {
	floorHour := (min(e.Head.TrimmedAt, lastSecond)+m.charter.HorizonS)/hourS + 1
	// Across a gap, nothing shows whether a replaced key's entries were a thief's. And a claim that starts beyond the floor would be listed twice if it came again.
	later, _ := m.Page(Query{Nation: new(int(sh.nation)), From: floorHour * hourS})
	if len(later) > 0 || sh.nation.log().Unendorsed(m.saved, voice) {
		m.rewrite(sh, func(s store.Store) {
			s.DeleteRange(sh.nation.prefix(), store.PrefixEnd(sh.nation.prefix()))
			sh.nation.setSummary(s, summary{floorHour: floorHour})
			e.Save(s)
		})
		return
	}
	dropped := &news{hours: map[int64]*change{}}
	for _, claim := range m.search(sh.nation, Query{States: append([]msg.State{msg.State_HELD}, acknowledged...)}) {
		if claim != nil {
			sh.pages.set(m.saved, sh.nation, claim.Order, lacked)
			dropped.counts[claim.State]--
			dropped.hour(claim.Start/hourS, claim).open-- // its quota stays taken, since it may have run
		}
	}
	sh.mu.Lock()
	sh.summary.floorHour, sh.summary.floorSerial = floorHour, 0
	sh.mu.Unlock()
	sh.laneEnds = nil
	m.saveNews(sh, e, dropped)
}
