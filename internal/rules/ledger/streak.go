package ledger

// A plan and a crisis can send the very same orders: `now`, with a day to spare. A plan should stay on the nation's
// own quota, and a crisis should borrow before its lane passes partners' idle quota. What tells them apart is that a crisis
// keeps to a few satellites, and goes on. A plan is spread over the fleet, or if it is sorted, leaves each satellite at once.
// journal/the-lane-follows-demand.md has the figures.

const (
	// A streak lasts while its lane has had this many times the mean lane's grants.
	streakTimes = 3
	// It counts once it has this many grants, which chance alone seldom gives, and has lasted this long.
	streakGrants, streakS = 6, 30
)

// traffic is the nation's, at one moment.
type traffic struct {
	now     int64
	granted uint64 // ever
	lanes   int
}

func (s *Streak) lasts(t traffic) bool {
	return s != nil && s.Grants*uint64(t.lanes) >= streakTimes*(t.granted-s.GrantedBefore)
}

// pressed reports whether the lane is in a streak that counts.
func (s *Streak) pressed(t traffic) bool {
	return s.lasts(t) && s.Grants >= streakGrants && t.now >= s.Since+streakS
}

// withGrant returns the lane's streak after one more grant. If the last has ended, that grant begins the next.
func (s *Streak) withGrant(t traffic) *Streak {
	if !s.lasts(t) {
		s = &Streak{Since: t.now, GrantedBefore: t.granted}
	}
	s.Grants++
	return s
}
