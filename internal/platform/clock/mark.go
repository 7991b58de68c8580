package clock

import "time"

// A Mark is a mission time, tied to the machine's own count of the time since it booted. Nobody sets
// that count, so a later process can tell how long ago the mark was made, whatever has been done to
// the system's time meanwhile.
type Mark struct {
	MissionMs int64
	Boot      string
	SinceBoot time.Duration
	Wall      time.Time
	Pace      Setting // without its skew
}

// Mark notes that the mission time is missionMs now. It fails where the system has no such count.
func (c *Clock) Mark(missionMs int64) (_ Mark, ok bool) {
	boot, sinceBoot, ok := machineBoot()
	pace := c.Setting()
	pace.SkewS = 0
	return Mark{missionMs, boot, sinceBoot, time.Now().Round(0), pace}, ok
}

// Carry returns the mission time that a mark has come to. It fails if the machine has restarted
// since, or a trial has given a running clock another setting.
func (c *Clock) Carry(m Mark) (missionMs int64, ok bool) {
	now, ok := c.Mark(0)
	if ok && m.Boot != "" && now.Pace.Speed == 0 { // a trial that has stopped the clock knows how much time has passed
		return m.MissionMs + now.Pace.Mission.Sub(m.Pace.At(m.Wall)).Milliseconds(), true
	}
	if !ok || now.Boot != m.Boot || now.SinceBoot < m.SinceBoot ||
		now.Pace.Speed != m.Pace.Speed || !now.Pace.Mission.Equal(m.Pace.Mission) || !now.Pace.Wall.Equal(m.Pace.Wall) {
		return 0, false
	}
	return m.MissionMs + m.Pace.At(m.Wall.Add(now.SinceBoot-m.SinceBoot)).Sub(m.Pace.At(m.Wall)).Milliseconds(), true
}
