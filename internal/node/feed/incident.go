package feed

import (
	"errors"
	"slices"
	"sync"
	"time"

	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/msg"
)

// An Incident is one kind of misconduct by one nation, however often it was seen.
type Incident struct {
	Nation      int    // who is to blame
	Kind        string // forged, forked, malformed or refused
	Detail      string // of the latest case
	Count       int
	First, Last time.Time
	// Heads, for the latest fork, are the nation's signed words for both histories.
	Heads []*msg.Signed
}

type incidents struct {
	mu   sync.Mutex
	list []Incident // at most one for each nation and kind
}

// Incidents returns what this process has seen, oldest first.
func (f *Feed) Incidents() []Incident {
	f.incidents.mu.Lock()
	defer f.incidents.mu.Unlock()
	return slices.Clone(f.incidents.list)
}

// Report records something that a nation signed and the ledger refused.
func (f *Feed) Report(nation int, err error) { f.report(nation, err, nil) }

func (f *Feed) report(nation int, err error, heads []*msg.Signed) {
	kind := "refused"
	switch {
	case errors.Is(err, msg.ErrForged):
		kind = "forged"
	case errors.Is(err, chain.ErrForked):
		kind = "forked"
	case errors.Is(err, chain.ErrMalformed), errors.Is(err, mirror.ErrBadClaim):
		kind = "malformed"
	}
	f.incidents.mu.Lock()
	defer f.incidents.mu.Unlock()
	i := slices.IndexFunc(f.incidents.list, func(in Incident) bool { return in.Nation == nation && in.Kind == kind })
	if i < 0 {
		i = len(f.incidents.list)
		f.incidents.list = append(f.incidents.list, Incident{Nation: nation, Kind: kind, First: time.Now()})
	}
	in := &f.incidents.list[i]
	in.Count, in.Detail, in.Heads, in.Last = in.Count+1, err.Error(), heads, time.Now()
	// Logged at powers of two, so that a partner can't flood the log.
	if in.Count&(in.Count-1) == 0 {
		f.config.Log.Warn("refused what a partner sent", "nation", f.config.Charter.Nations[nation].Name,
			"kind", kind, "count", in.Count, "error", err)
	}
}
