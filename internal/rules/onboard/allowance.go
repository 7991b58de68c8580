package onboard

import "accord.example/boreal/internal/world/msg"

// The log has only so much room, and one owner's lines push out the others'. A command of a dozen bytes
// makes a line of a few hundred, so the uplink is no bound on that. Each mandate has an allowance of lines, and its
// commands beyond that go unanswered until it has more. An honest owner has at most one order for
// each second, and can send all that it may have open twice over at once.
const (
	burstLines = 2 * maxOrders
	// epochsPerLine is how many of a command's stretches count as a line.
	epochsPerLine = 8
)

// An allowance starts with burstLines, and gets one back each second.
type allowance struct{ wholeAtS int64 } // the uptime at which it is whole again

func (a *allowance) take(lines, uptimeS int64) bool {
	wholeAtS := max(a.wholeAtS, uptimeS) + lines
	if wholeAtS > uptimeS+burstLines {
		return false
	}
	a.wholeAtS = wholeAtS
	return true
}

// mayLog charges a new command to the mandate of the segment that brought it, if that has room.
func (c *Computer) mayLog(s *msg.Segment, o *order) bool {
	return c.owners[s.Nation].lane(s.Mandate).lines.take(1+int64(len(o.epochs))/epochsPerLine, c.watch.uptimeS)
}
