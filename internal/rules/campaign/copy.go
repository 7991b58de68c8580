package campaign

// The nation's copy elsewhere has each campaign as it was started, cancelled and ended, and again every day in between.
// Its scenes are filled in from its orders, which the copy has too. But a campaign can outlast its first orders by
// months, so the copy also says how each scene has ended.
//
// If the nation's history has forked, two campaigns may have one id or one serial. Both are kept: the id shows
// the later, and the second to come with a serial is stored under a spare one.

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"accord.example/boreal/internal/platform/store"
)

// The values of Copy.Endings. One of firstReason or more is a missing scene's, and picks one of Copy.Reasons.
const (
	notEnded = iota
	covered
	firstReason
)

// ToCopy returns the serials of the campaigns that have been started, cancelled or ended since it was last called.
func (set *Set) ToCopy() []uint64 {
	serials := set.toCopy
	set.toCopy = nil
	slices.Sort(serials)
	return slices.Compact(serials)
}

// Next returns the first campaign from a serial on, or 0. It may be told to leave out those that have ended.
func (a Archive) Next(from uint64, onlyActive bool) uint64 {
	first, end := key(campaignKind, from), key(campaignKind+1)
	if onlyActive {
		first, end = key(endedKind, 0, from), key(endedKind, 1)
	}
	for k := range a.Reader.Scan(first, end) {
		return lastNumber(k)
	}
	return 0
}

// Copy returns what the nation's copy keeps of a campaign, or nil. It leaves out the centres, which are
// most of a large area, and can be worked out again.
func (a Archive) Copy(serial uint64) *Copy {
	c := a.Campaign(serial)
	if c == nil {
		return nil
	}
	kept := &Copy{Campaign: c, Area: a.Area(c)}
	for number, s := range a.scenes(c, sceneKind, 0, c.Plan.Total()) {
		ending := covered
		if s.Status == Scene_PLANNED {
			continue
		} else if s.Status == Scene_MISSING {
			if !slices.Contains(kept.Reasons, s.Reason) {
				kept.Reasons = append(kept.Reasons, s.Reason)
			}
			ending = firstReason + slices.Index(kept.Reasons, s.Reason)
		}
		open := make([]uint32, int(number)-len(kept.Endings))
		kept.Endings = append(append(kept.Endings, open...), uint32(ending))
		kept.Tries = append(append(kept.Tries, open...), uint32(s.Tries))
	}
	c.Progress, kept.Area.Centres = nil, nil
	return kept
}

// WellFormed keeps out what only the thief of an old key would have sealed.
func (kept *Copy) WellFormed() bool {
	c := kept.GetCampaign()
	p := c.GetPlan()
	return kept.GetArea() != nil && c.GetSerial() != 0 && c.Id != "" && !strings.Contains(c.Id, "~") && c.Ended >= 0 &&
		p.GetScenes() >= 1 && p.Rounds >= 1 && int64(p.Scenes)*int64(p.Rounds) <= MaxTotalScenes &&
		len(kept.Endings) == len(kept.Tries) && len(kept.Endings) <= int(p.Total()) &&
		!slices.ContainsFunc(kept.Endings, func(e uint32) bool { return int(e) >= firstReason+len(kept.Reasons) })
}

// Restore takes a campaign back from the copy. Its records may come in any order, and any number of times. If the ledger lacked it,
// Restore calls followOrders, which must Follow all of its orders. It then has no centres to order by, and is left for BeginLife to cancel.
func (set *Set) Restore(s store.Store, kept *Copy, now int64, followOrders func()) {
	archive, read := Archive{s}, kept.Campaign
	namesakes := archive.namesakes(read.Id)
	var serial uint64
	if i := slices.IndexFunc(namesakes, read.isSameAs); i >= 0 {
		serial = namesakes[i].Serial
	} else {
		c := clone(read)
		c.Progress, c.Ended, c.Cancelled, c.ByNewLife, c.Withdrawn = new(Progress), 0, false, false, false
		if c.Serial, c.DisplacedFrom = archive.placeFor(read.firstSerial()), 0; c.Serial != read.firstSerial() {
			c.DisplacedFrom = read.firstSerial()
		}
		set.add(s, c, &Area{Geometry: kept.Area.Geometry, Km2: kept.Area.Km2, SceneKm: kept.Area.SceneKm}, now)
		followOrders()
		serial = c.Serial
	}

	c := archive.Campaign(serial)
	for i, ending := range kept.Endings {
		if ending == notEnded {
			continue
		}
		if was := archive.scene(c, int32(i)); was.Status == Scene_PENDING || was.Status == Scene_MISSING && was.Tries < int32(kept.Tries[i]) {
			is := &Scene{Status: Scene_COVERED, Tries: int32(kept.Tries[i])}
			if ending >= firstReason {
				is.Status, is.Reason = Scene_MISSING, kept.Reasons[ending-firstReason]
			}
			set.replace(s, c, int32(i), was, is)
		}
	}
	if read.Cancelled {
		c.Cancelled, c.ByNewLife = true, read.ByNewLife && (c.ByNewLife || !c.Cancelled)
	} else if c.ByNewLife && read.Ended != 0 && c.settled() { // it had finished before the new life could cancel it
		c.Cancelled, c.ByNewLife, c.Withdrawn = false, false, false
	}
	if set.save(s, c, cmp.Or(read.Ended, now)); read.Ended != 0 && c.Ended > read.Ended {
		set.end(s, c, read.Ended)
		set.save(s, c, now)
	}
}

// firstSerial is the one that a campaign was given, and that its orders name.
func (c *Campaign) firstSerial() uint64 { return cmp.Or(c.DisplacedFrom, c.Serial) }

func (c *Campaign) isSameAs(other *Campaign) bool {
	return c.firstSerial() == other.firstSerial() && bytes.Equal(c.Digest, other.Digest)
}

// Life is the number of the life that started a campaign, as given to Start.
func (c *Campaign) Life() uint64 { return (c.firstSerial() - 1) / serialsPerLife }

// placeFor returns a serial if it is free. Otherwise it counts down from the last of that life's, which no branch will have reached.
func (a Archive) placeFor(serial uint64) uint64 {
	for spare := ((serial-1)/serialsPerLife + 1) * serialsPerLife; a.Campaign(serial) != nil; spare-- {
		serial = spare
	}
	return serial
}
