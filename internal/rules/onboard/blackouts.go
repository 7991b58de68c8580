package onboard

import (
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/msg"
)

// blackouts are the seconds for which one nation has closed the satellite. They count while that nation is among pilot.Closers.
type blackouts struct {
	Nation   int
	Mandate  uint32
	Version  uint64
	Closed   escrow.Runs
	Lasting  bool          `json:",omitempty"` // see msg.Closures
	Handover *msg.Handover `json:",omitempty"`

	memo []byte // once it has been signed
}

// takeBlackouts takes those of a segment under a live mandate, unless it is a replay. A later mandate's replace all
// earlier ones, whatever version a thief of the old key gave them. Earlier releases kept less of a list, so a repeat may bring the rest.
func (c *Computer) takeBlackouts(nation int, mandate uint32, list *msg.Closures) {
	had := &c.owners[nation].blackouts
	order := cmp.Or(cmp.Compare(mandate, had.Mandate), cmp.Compare(list.GetVersion(), had.Version))
	newer := order > 0 || order == 0 && (list.GetLasting() && !had.Lasting || list.GetHandover() != nil && had.Handover == nil)
	if !newer || list == nil && had.Mandate == 0 || pilot.Check(list.GetClosures()...) != nil {
		return
	}
	fresh := blackouts{
		Nation: nation, Mandate: mandate, Version: list.GetVersion(), Closed: pilot.Seconds(list.GetClosures()), Lasting: list.GetLasting(),
		Handover: pilot.BareHandover(list.GetHandover(), len(c.owners)),
	}
	if !slices.Equal(fresh.Closed, had.Closed) {
		entry := Entry{Event: BlackoutsSet, Nation: fresh.Nation, Mandate: fresh.Mandate}
		for _, run := range fresh.Closed {
			entry.Closed = append(entry.Closed, [2]int64{run.Start, run.End})
		}
		c.log(entry)
	}
	*had = fresh
	c.saveJSON(fmt.Sprint(blackoutsPrefix, fresh.Nation), fresh)
}

// memoOf returns a nation's list, signed by this satellite. Every owner keeps that, so that a blackout outlives a lost or an old disk.
func (c *Computer) memoOf(nation int) []byte {
	b := &c.owners[nation].blackouts
	if b.memo == nil && b.Mandate != 0 {
		list := &msg.Closures{Version: b.Version, Closures: pilot.Spans(b.Closed), Lasting: b.Lasting, Handover: b.Handover}
		signed := c.accord.Sign(c.config.Key, &msg.BlackoutsMemo{Nation: int32(nation), Mandate: b.Mandate, List: list})
		b.memo = slices.Concat(signed.Signature, signed.Body)
	}
	return b.memo
}

// takeMemos takes back the lists that earlier boots had. The newest counts, so an honest owner's undoes a liar's replay.
func (c *Computer) takeMemos(memos [][]byte) {
	own := func() (ed25519.PublicKey, error) { return c.config.Key.Public().(ed25519.PublicKey), nil }
	for _, sealed := range memos[:min(len(memos), len(c.owners))] {
		memo, at := new(msg.BlackoutsMemo), min(len(sealed), ed25519.SignatureSize)
		if c.accord.Open(&msg.Signed{Signature: sealed[:at], Body: sealed[at:]}, memo, own) == nil &&
			!pilot.Disowned(c.mandates, c.config.Satellite, int(memo.Nation), memo.Mandate) {
			c.takeBlackouts(int(memo.Nation), memo.Mandate, memo.List)
		}
	}
}

func (c *Computer) closers() []int {
	nations := pilot.Closers(c.config.Charter, c.mandates, c.config.Satellite)
	present := nations[0]
	return slices.DeleteFunc(nations, func(nation int) bool { return nation != present && !c.owners[nation].blackouts.Lasting })
}

// closedBy returns the seconds that one of the closers has closed, and was free to.
func (c *Computer) closedBy(nation int) escrow.Runs {
	closed, present := c.owners[nation].blackouts.Closed, pilot.Of(c.config.Charter, c.mandates, c.config.Satellite)
	if nation == present {
		return closed
	}
	return closed.Intersect(pilot.Allowed(c.owners[present].blackouts.Handover, c.mandates.RevokedThrough(present, c.config.Satellite), nation))
}

func (c *Computer) reportedBlackouts() (lists []*msg.BlackoutsAboard) {
	for _, nation := range c.closers() {
		heeded := c.owners[nation].blackouts
		lists = append(lists, &msg.BlackoutsAboard{Nation: int32(nation), Mandate: heeded.Mandate, Version: heeded.Version, Closures: pilot.Spans(c.closedBy(nation)), Memo: c.memoOf(nation)})
	}
	return lists
}

func (c *Computer) restoreBlackouts(value []byte) error {
	var saved blackouts
	if err := json.Unmarshal(value, &saved); err != nil {
		return err
	}
	if saved.Nation < 0 || saved.Nation >= len(c.owners) {
		return fmt.Errorf("the charter has no nation %d", saved.Nation)
	}
	c.owners[saved.Nation].blackouts = saved
	return nil
}

// blackedOut reports whether an order's window, or the slew before it, lies in a blackout. It is asked only as the window
// opens, since the pilot may lift that before then.
func (c *Computer) blackedOut(o *order) bool {
	_, closed := c.firstClosed(o.Start-c.model().SlewS, o.Start+o.DurationS)
	return closed
}

// stopsAt returns when a blackout will stop the running order, if one meets what is left of its window.
func (c *Computer) stopsAt() (at int64, ok bool) {
	if c.running == nil {
		return 0, false
	}
	return c.firstClosed(max(c.running.Start, c.watch.clockS), c.running.Start+c.running.DurationS)
}

// firstClosed returns the first second between two times that lies in a blackout.
func (c *Computer) firstClosed(from, to int64) (at int64, ok bool) {
	at = to
	for _, nation := range c.closers() {
		for _, run := range c.closedBy(nation) {
			if start := max(from, run.Start); start < min(at, run.End) {
				at = start
			}
		}
	}
	return at, at < to
}
