package station

import (
	"time"

	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/wire"
)

// A partner's leader that has nothing to say may ask for its line to rest, since the station's own nation tells it that the station
// is there. Neither end then sends heartbeats, and the owner still counts as present. Whatever either end sends ends the rest.
// spec/rest.pml is the model.

// answer answers an owner's heartbeat, and agrees to the rest that it asks for, unless the two clocks differ,
// so that the station needs each of this owner's readings. It needs mu.
func (s *Station) answer(l *ownerStream, heard *wire.ToStation) {
	beat, own := s.heartbeat(), s.endpoint.Self().Nation
	toleranceS := max(5, s.clock.Seconds(health.StationBeat))
	lowest, highest := beat.GetHeartbeat()-toleranceS, beat.GetHeartbeat()+toleranceS
	rest := time.Duration(heard.RestMs) * time.Millisecond
	if l.nation != own && rest <= health.LongestRest && lowest <= heard.GetHeartbeat() && heard.GetHeartbeat() <= highest {
		beat.RestNumber = heard.RestNumber
	}
	if s.tell(l.nation, beat); beat.RestNumber != 0 {
		l.restsUntil, l.restsBeside = time.Now().Add(rest+health.StationBeat), s.present(own) // by then the next heartbeat has come
	}
}

// rests reports whether a line may go without a heartbeat now. One has news if the station's own nation has come or gone. It needs mu.
func (s *Station) rests(l *ownerStream) bool {
	return time.Now().Before(l.restsUntil) && len(l.later) == 0 && l.restsBeside == s.present(s.endpoint.Self().Nation)
}

// wake ends a rest. It needs the station's mu.
func (l *ownerStream) wake() {
	if now := time.Now(); now.Before(l.restsUntil) {
		l.restsUntil = now
	}
}

// owedFrom returns since when an owner that was last heard at some time has owed a heartbeat. It needs the station's mu.
func (l *ownerStream) owedFrom(heardAt time.Time) time.Time {
	if heardAt.Before(l.restsUntil) {
		return l.restsUntil
	}
	return heardAt
}

// silence is how long the owner has gone unheard, not counting a rest. It needs the station's mu.
func (l *ownerStream) silence() time.Duration {
	return max(time.Since(l.owedFrom(l.inflow.HeardAt(l.heardAt))), 0)
}
