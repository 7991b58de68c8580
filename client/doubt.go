package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
)

// settleWithin is how long a no waits for the call's other attempts. A replica that runs answers
// within about that time.
const settleWithin = 5 * time.Second

// settle returns what to make of the last outcome of a call, which may have made other attempts.
// A replica's no speaks only for the request that it got. So it is the call's answer only if no
// other attempt took effect, or still can. running is the count of those that have not ended.
func (call call) settle(ctx context.Context, last outcome, inDoubt bool, others <-chan outcome, running *int) outcome {
	if !inDoubt && *running == 0 {
		return last
	}
	refused, why := call.refusals(last)
	if refused == nil {
		return last
	}
	ctx, cancel := context.WithTimeout(ctx, settleWithin)
	defer cancel()
	for *running > 0 && ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case other := <-others:
			*running--
			if also, _ := call.refusals(other); other.err == nil && also == nil {
				return other
			} else if other.leavesDoubt() || other.err == nil && !slices.Equal(also, refused) {
				inDoubt = true
			}
		}
	}
	if inDoubt || *running > 0 {
		// It is quoted and not wrapped, since the caller must not take it for a final Problem.
		last.err = fmt.Errorf("%s answered %q, but another attempt may have taken effect, or may yet: send the same request again to find out",
			last.from.host, why.Detail)
	}
	return last
}

// refusals returns which of a write's requests got a no that another attempt need not have got,
// and one of those. Only a batch has more than one request.
func (call call) refusals(o outcome) (refused []int, why *Problem) {
	if !call.writes() {
		return nil, nil
	}
	problem, _ := errors.AsType[*Problem](o.err)
	answer := Results{[]Result{{Problem: problem}}}
	if _, batch := call.body.(Batch); batch && o.err == nil && json.Unmarshal(o.body, &answer) != nil {
		return nil, nil
	}
	for i, result := range answer.Results {
		if p := result.Problem; p != nil && (p.Status < 500 || o.final) && !slices.Contains(lastingCodes, p.Code) {
			refused, why = append(refused, i), p
		}
	}
	return refused, why
}

// lastingCodes are the noes that a request gets at every replica, early or late.
var lastingCodes = []string{CodeMalformed, CodeTooLarge, CodeForbidden, CodeIDReused}

// leavesDoubt reports whether an attempt failed in a way that doesn't show that it changed nothing.
func (o outcome) leavesDoubt() bool {
	if problem, ok := errors.AsType[*Problem](o.err); ok {
		return problem.Status >= 500 && !o.final && problem.Field != KeyProofHeader
	}
	if failure, ok := errors.AsType[*net.OpError](o.err); ok && failure.Op == "dial" {
		return false
	}
	return o.err != nil && !errors.Is(o.err, ErrWrongKey)
}
