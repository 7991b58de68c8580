package audit

import (
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// timeToSlew wants a satellite to be idle, and to have the command, for as long before each order as it
// takes to turn. That those seconds were the owner's is for within_quota and stale_never_runs.
func timeToSlew(e *evidence, f *Finding) {
	for satellite, grants := range e.grants {
		if e.slewS(satellite) == 0 {
			continue
		}
		f.Judged += len(grants)
		for i, a := range grants {
			for _, b := range grants[i+1:] {
				if e.claimed(b.last.Grant).start >= a.last.End() {
					break
				}
				if b.last.Start < a.last.End() {
					continue // that is for no_overlap
				}
				together := e.together(a, b)
				if together || a.ran != nil && b.ran != nil {
					f.violate("%v leaves %d s to slew after %v", e.tell(b), b.last.Start-a.last.End(), e.tell(a))
				}
			}
			for _, entry := range a.onBoard {
				if entry.Event == onboard.Loaded && entry.At > e.claimed(a.last.Grant).start && a.ran != nil && a.ran.Boot == entry.Boot {
					f.violate("%v ran, though it came on board too late to slew", e.tell(a))
				}
			}
		}
	}
}

func (e *evidence) slewS(satellite int) int64 { return e.Charter.Satellites[satellite].SlewS }

// claimed is the seconds that a grant takes: its slew and its window.
func (e *evidence) claimed(g record.Grant) run { return run{g.Start - e.slewS(g.Satellite), g.End()} }
