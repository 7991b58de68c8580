package launch

import (
	"strings"
	"time"
)

// Distances are those inside each nation, in wall time. One that is zero changes nothing: that traffic passes no proxy.
type Distances struct {
	ReplicaRTT time.Duration                   // between a nation's replicas
	StationRTT func(station int) time.Duration // from its nation's replicas, and on top of the link from a partner's; may be nil
	Flush      time.Duration                   // added to every fsync of a replica or a station
}

// proxyArgs sends a replica's calls inside its nation through the proxy, which delays them. Stations call only satellites.
func (d Distances) proxyArgs() []string {
	var roles []string
	if d.ReplicaRTT > 0 {
		roles = append(roles, "replicas")
	}
	if d.StationRTT != nil {
		roles = append(roles, "stations")
	}
	if roles == nil {
		return nil
	}
	return []string{"--proxy-own", strings.Join(roles, ",")}
}

func (d Distances) diskArgs() []string {
	if d.Flush == 0 {
		return nil
	}
	return []string{"--flush-delay", d.Flush.String()}
}
