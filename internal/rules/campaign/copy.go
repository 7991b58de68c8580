package campaign

// The nation's copy elsewhere has each campaign as it was started or cancelled. That is enough for a new life to
// say what was asked for. Its scenes are filled in from its orders, which the copy has too.

import (
	"accord.example/boreal/internal/platform/store"
)

// Copy returns what the nation's copy keeps of a campaign, or nil. It leaves out the centres, which are
// most of a large area, and can be worked out again.
func (a Archive) Copy(serial uint64) *Copy {
	c := a.Campaign(serial)
	if c == nil {
		return nil
	}
	area := a.Area(c)
	c.Progress, area.Centres = nil, nil
	return &Copy{Campaign: c, Area: area}
}

// Restore takes a campaign back from the copy, and reports whether the ledger lacked it. It has no
// centres to order by, and is left for BeginLife to cancel.
func (set *Set) Restore(s store.Store, kept *Copy, now int64) (added bool) {
	p := kept.Campaign.GetPlan()
	if kept.Area == nil || p.GetScenes() < 1 || p.Rounds < 1 || int64(p.Scenes)*int64(p.Rounds) > MaxTotalScenes {
		return false // only the thief of an old key would have sealed it
	}
	c := clone(kept.Campaign)
	if mine := (Archive{s}).Campaign(c.Serial); mine != nil {
		if mine.Id == c.Id && c.Cancelled && !c.ByNewLife {
			mine.Cancelled, mine.ByNewLife = true, false
			set.save(s, mine, now)
		}
		return false
	}
	if namesake := (Archive{s}).Find(c.Id); namesake.GetSerial() > c.Serial {
		return false
	}
	c.Progress, c.Ended = new(Progress), 0
	set.add(s, c, &Area{Geometry: kept.Area.Geometry, Km2: kept.Area.Km2, SceneKm: kept.Area.SceneKm}, now)
	return true
}
