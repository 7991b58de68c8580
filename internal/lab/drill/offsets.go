package drill

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"sync"
	"time"

	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/record"
)

// compareClocks records how far each machine's wall clock is from the drill's. The machines date
// their logs and make their cuts by those clocks, so one that is certainly more than clockSlack
// off is a mishap.
func (d *drill) compareClocks(ctx context.Context, spread launch.Spread, r *record.Record) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	offsets, errs := make([]record.ClockOffset, len(spread.Hosts)), make([]error, len(spread.Hosts))
	var asking sync.WaitGroup
	for i, host := range spread.Hosts {
		asking.Go(func() { offsets[i], errs[i] = offsetOf(ctx, hostURL(spread, host), spread.Token("hosts")) })
	}
	asking.Wait()
	for i, offset := range offsets {
		offset.Host, offset.At = spread.Hosts[i], d.now()
		if errs[i] != nil {
			r.Mishaps = append(r.Mishaps, record.Mishap{At: offset.At, What: fmt.Sprintf("could not read the clock of %s: %v", offset.Host, errs[i])})
			continue
		}
		if r.Run.Clocks = append(r.Run.Clocks, offset); offset.Ahead.Abs()-offset.Within > clockSlack {
			what := fmt.Sprintf("the clock of %s was %v ahead of the drill's, and the record allows for %v either way", offset.Host, offset.Ahead, clockSlack)
			r.Mishaps = append(r.Mishaps, record.Mishap{At: offset.At, What: what})
		}
	}
}

// offsetOf takes a machine to have read its clock half way through a call, and keeps the quickest
// of a few calls (Cristian's algorithm).
func offsetOf(ctx context.Context, base, token string) (best record.ClockOffset, _ error) {
	const calls = 5
	for i := range calls {
		var theirs time.Time
		sent := time.Now()
		if err := get(ctx, base+"/clock", token, func(body io.Reader) error { return json.NewDecoder(io.LimitReader(body, 1<<10)).Decode(&theirs) }); err != nil {
			return best, err
		}
		if half := time.Since(sent) / 2; i == 0 || half < best.Within {
			best.Ahead, best.Within = theirs.Sub(sent)-half, half
		}
	}
	return best, nil
}
