package campaign

import (
	"cmp"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

const (
	// A scene whose order did not run is due again after firstPauseS, and after twice as long each
	// further time, up to longestPauseS.
	firstPauseS   = 600
	longestPauseS = 6 * escrow.HourS
	// tendScenes bounds the scenes that one command opens, and those that it gives up.
	tendScenes = 128
)

type pendingScene struct {
	due           int64
	number, tries int32
}

func pendingOf(number int32, s *Scene) pendingScene { return pendingScene{s.Due, number, s.Tries} }

func (a pendingScene) before(b pendingScene) bool {
	return cmp.Or(cmp.Compare(a.due, b.due), cmp.Compare(a.number, b.number)) < 0
}

// opensAt is when a scene is first ordered: once the horizon reaches the end of its round, or half a horizon into a
// long round. Any sooner, it could be refused only because most of its round was beyond the horizon.
func (set *Set) opensAt(c *Campaign, scene int32) int64 {
	round := c.Plan.roundOf(scene)
	return min(round.End, round.Start+set.charter.HorizonS/2) - set.charter.HorizonS
}

// leftS is how much longer an order for a scene could make a cutoff.
func (set *Set) leftS(c *Campaign, scene int32, now int64) int64 {
	return c.Plan.roundOf(scene).End - c.Plan.DurationS - set.charter.CutoffS - now
}

func (set *Set) canOpen(c *Campaign, now int64) bool {
	return c.Progress.Opened < c.Plan.Total() && set.opensAt(c, c.Progress.Opened) <= now
}

// An Order is what one try at a scene adds to its campaign's template.
type Order struct {
	ID     string
	Try    *Try
	Target *msg.Point
	Round  escrow.Run
}

// Work returns the first few orders that a campaign is due to send, and whether it needs a Tend.
func (set *Set) Work(serial uint64, now int64, most int) (orders []Order, tend bool) {
	a, ok := set.active.Get(serial)
	if !ok || a.Cancelled || a.centres == nil {
		return nil, ok && a.Cancelled && !a.Withdrawn
	}
	for p := range a.pending.Scan {
		if p.due > now || len(orders) == most {
			break
		}
		if set.leftS(a.Campaign, p.number, now) <= 0 {
			return orders, true
		}
		centre := a.centres[2*(p.number%a.Plan.Scenes):]
		orders = append(orders, Order{
			a.OrderID(p.number, p.tries+1), &Try{Campaign: serial, Scene: p.number, Number: p.tries + 1},
			&msg.Point{LonDeg: centre[0], LatDeg: centre[1]}, a.Plan.roundOf(p.number),
		})
	}
	return orders, len(orders) < most && set.canOpen(a.Campaign, now)
}

// Tend gives up some pending scenes whose time has run out, and opens some that the horizon has reached.
// For a cancelled campaign it is Cancel.
func (set *Set) Tend(s store.Store, serial uint64, now int64) (cancel []string) {
	a, ok := set.active.Get(serial)
	if !ok || a.Cancelled {
		return set.Cancel(s, serial, now)
	}
	c := clone(a.Campaign)
	var first []int32
	for p := range a.pending.Scan {
		if first = append(first, p.number); len(first) == tendScenes {
			break
		}
	}
	for _, number := range first {
		if set.leftS(c, number, now) <= 0 {
			was := Archive{s}.scene(c, number)
			set.replace(s, c, number, was, &Scene{Status: Scene_MISSING, Tries: was.Tries, Reason: cmp.Or(was.Reason, "out_of_time"), TooLate: true})
		}
	}
	for end := c.Progress.Opened + tendScenes; c.Progress.Opened < end && set.canOpen(c, now); c.Progress.Opened++ {
		set.replace(s, c, c.Progress.Opened, new(Scene), &Scene{Due: set.opensAt(c, c.Progress.Opened)})
	}
	set.save(s, c, now)
	return nil
}

// Wants reports whether an order would be the next try at a scene that is pending.
func (set *Set) Wants(r store.Reader, try *Try) bool {
	a, ok := set.active.Get(try.Campaign)
	if !ok || a.Cancelled || try.Scene >= a.Progress.Opened {
		return false
	}
	s := Archive{r}.scene(a.Campaign, try.Scene)
	return s.Status == Scene_PENDING && s.Tries+1 == try.Number
}

// Follow brings a scene up to date with one of its orders. fate is what that order alone makes of the
// scene: pending, if it certainly did not run and another might.
func (set *Set) Follow(s store.Store, orderID string, try *Try, fate *Scene, now int64) {
	c := Archive{s}.Maker(orderID, try)
	if c == nil {
		return
	}
	was := Archive{s}.scene(c, try.Scene)
	if try.Number < was.Tries || try.Number == was.Tries && fate.Status == was.Status && fate.Reason == was.Reason && fate.Start == was.Start {
		return
	}
	if fate.Tries = try.Number; fate.Status == Scene_PENDING {
		// The pauses get shorter again towards the end of the round, so that its last hours are not wasted.
		if leftS := set.leftS(c, try.Scene, now); leftS >= firstPauseS && c.Ended == 0 && !c.Cancelled {
			fate.Due = max(now+min(firstPauseS<<min(max(try.Number-1, 0), 16), longestPauseS, leftS/2), set.opensAt(c, try.Scene))
		} else {
			fate.Status, fate.TooLate = Scene_MISSING, true
		}
	}
	set.replace(s, c, try.Scene, was, fate)
	set.save(s, c, now)
}

// SetBack follows a setting back of the time. The scenes that the wrong time had run out on, or put off, are due again.
func (set *Set) SetBack(s store.Store, now int64) {
	archive := Archive{s}
	for _, c := range slices.Collect(archive.All(0)) {
		if c.Cancelled || c.Plan.End <= now || archive.Area(c).Centres == nil {
			continue
		}
		var numbers []int32
		for _, kind := range [...]byte{pendingKind, sceneKind} {
			for number, scene := range archive.scenes(c, kind, 0, c.Plan.Total()) {
				if scene.TooLate && set.leftS(c, number, now) > 0 || scene.Due > now {
					numbers = append(numbers, number)
				}
			}
		}
		if numbers != nil && c.Ended != 0 {
			set.end(s, c, 0)
		}
		for _, number := range numbers {
			was := archive.scene(c, number)
			is := &Scene{Tries: was.Tries, Due: set.opensAt(c, number)}
			if was.Tries > 0 {
				is.Reason = was.Reason
			}
			set.replace(s, c, number, was, is)
		}
		set.save(s, c, now)
	}
}

// replace is the one way in which a scene changes. The caller must save the campaign.
func (set *Set) replace(s store.Store, c *Campaign, number int32, was, is *Scene) {
	s.Delete(was.key(c, number))
	s.Set(is.key(c, number), msg.Encode(is))
	c.Progress.count(was, -1)
	c.Progress.count(is, 1)
	if a, ok := set.active.Get(c.Serial); ok {
		if a.pending.Delete(pendingOf(number, was)); is.Status == Scene_PENDING {
			a.pending.Set(pendingOf(number, is))
		}
	}
}

// count adds a scene to the sums, or with -1 takes it out.
func (p *Progress) count(s *Scene, sign int32) {
	switch s.Status {
	case Scene_PLANNED:
		p.Planned += sign
	case Scene_COVERED:
		p.Covered += sign
	case Scene_MISSING:
		p.Missing += sign
	}
}

// Unordered counts the scenes that are neither covered, planned nor given up.
func (c *Campaign) Unordered() int32 {
	return c.Plan.Total() - c.Progress.Covered - c.Progress.Planned - c.Progress.Missing
}
