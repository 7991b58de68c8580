package audit

import (
	"math"
	"time"

	"accord.example/boreal/internal/lab/record"
)

// CatchUp is about the slowest return of a link.
type CatchUp struct {
	// CatchUpS ends when every working replica on each side has all that the
	// other side had published at the link's return.
	CatchUpS float64 `json:"catch_up_s"`
	// The p99 of all firm answers in the 10 s before that return, and from it
	// until the catch-up was over, which is taken to last at least a second.
	BeforeP99Ms float64 `json:"before_catch_up_p99_ms"`
	DuringP99Ms float64 `json:"during_catch_up_p99_ms"`
}

func (e *evidence) catchUp(fates []Fate) CatchUp {
	var slowest span
	for owner := range e.pulses {
		published := e.published(owner)
		for observer := range e.pulses {
			for _, cut := range cutBetween(e.Faults, owner, observer) {
				if e.apart[owner][observer].touch(cut.to, cut.to) {
					continue // another fault still keeps them apart
				}
				caught := span{cut.to, e.caughtUp(observer, owner, published.lengthAt(cut.to), cut.to)}
				if caught.to-caught.from > slowest.to-slowest.from {
					slowest = caught
				}
			}
		}
	}
	if slowest == (span{}) {
		return CatchUp{}
	}
	var before, during []time.Duration
	for _, fate := range fates {
		switch {
		case fate.Class == Queued:
		case slowest.from-promised <= fate.Due && fate.Due < slowest.from:
			before = append(before, fate.Wait)
		case slowest.from <= fate.Due && fate.Due < max(slowest.to, slowest.from+time.Second):
			during = append(during, fate.Wait)
		}
	}
	return CatchUp{math.Round((slowest.to-slowest.from).Seconds()*1e3) / 1e3, SumUp(before).P99, SumUp(during).P99}
}

// caughtUp is when the last of a nation's replicas first showed a position of
// a partner's claims. It stops waiting for one that a new fault has struck.
func (e *evidence) caughtUp(observer, owner int, position uint64, from time.Duration) time.Duration {
	done := from
	for replica := range e.Charter.Nations[observer].Replicas {
		broken := union(e.apart[owner][observer], e.replicaOut[[2]int{observer, replica}])
		var last *record.Pulse
		for _, p := range e.pulses[observer] {
			if p.Replica != replica || p.Sent < from {
				continue
			}
			if broken.touch(from, p.Answered) {
				break
			}
			if last = p; p.Claims[owner] >= position {
				break
			}
		}
		if last != nil {
			done = max(done, last.Answered)
		}
	}
	return done
}
