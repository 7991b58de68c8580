package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"
)

// complaintLasts outlasts a command's timeout.
const complaintLasts = 30 * time.Second

// A complaint is the last reason that any replica gave for not answering. An earlier call
// may have used up the time, or a later attempt may hang, and the caller should still hear that reason.
type complaint struct{ last atomic.Pointer[datedProblem] }

type datedProblem struct {
	problem error
	at      time.Time
}

func (c *complaint) note(problem error) {
	if CodeOf(problem) != "" {
		c.last.Store(&datedProblem{problem, time.Now()})
	}
}

// gaveUp is the error of a call whose context has ended, with the most telling failure that is known.
func (c *complaint) gaveUp(ctx context.Context, failure error) error {
	if last := c.last.Load(); CodeOf(failure) == "" && last != nil && time.Since(last.at) < complaintLasts {
		failure = fmt.Errorf("%v ago, one said: %v", time.Since(last.at).Round(time.Second), last.problem)
	}
	return gaveUp(ctx, failure)
}
