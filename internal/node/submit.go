package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/lending"
	"accord.example/boreal/internal/msg"
)

const (
	// A target is tried in its first few sightings, and only if none of those has
	// room in many more, which take milliseconds to find.
	fewSightings  = 16
	manySightings = 512
)

// Submit gives an order its firm answer, or queues it, borrowing if need be. A
// refusal is an order too, not an error.
func (n *Node) Submit(ctx context.Context, r *ledger.Request, by string) (*ledger.Order, error) {
	return n.begin(r, by).finish(ctx)
}

// SubmitAll is Submit for several orders. Those that need no borrowing are
// placed in the order given, unless a batch of them has to be sent again.
func (n *Node) SubmitAll(ctx context.Context, requests []*ledger.Request, by string) ([]*ledger.Order, []error) {
	orders, errs := make([]*ledger.Order, len(requests)), make([]error, len(requests))
	var borrowing sync.WaitGroup
	defer borrowing.Wait()
	for first := 0; first < len(requests); first += batchCommands / 4 {
		var submissions []*submission
		var commands []*ledger.Command
		for i, r := range requests[first:min(first+batchCommands/4, len(requests))] {
			s := n.prepare(r, by)
			if errs[first+i], submissions = s.result.Err, append(submissions, s); s.result.Err == nil {
				commands = append(commands, s.command(firstTry))
			}
		}
		results, err := n.propose(ctx, commands...)
		for i, s := range submissions {
			if s.result.Err != nil {
				continue
			}
			if s.result.Err = err; err == nil {
				s.result, results = results[0], results[1:]
			}
			borrowing.Go(func() { orders[first+i], errs[first+i] = s.finish(ctx) })
		}
	}
	return orders, errs
}

// A submission is one order on its way to an answer.
type submission struct {
	node      *Node
	request   *ledger.Request
	by        string
	sightings []*ledger.Sighting
	began     time.Time

	first  *call // the first try, if it has not been waited for yet
	result ledger.Result
}

func (n *Node) prepare(r *ledger.Request, by string) *submission {
	s := &submission{node: n, request: r, by: by, began: time.Now()}
	if s.result.Err = r.Check(n.charter); s.result.Err == nil && r.Target != nil {
		s.sight()
	}
	return s
}

func (n *Node) begin(r *ledger.Request, by string) *submission {
	s := n.prepare(r, by)
	if s.result.Err == nil {
		s.first = n.desks.start(s.command(firstTry))
	}
	return s
}

func (s *submission) finish(ctx context.Context) (*ledger.Order, error) {
	n := s.node
	if s.first != nil {
		s.result = n.desks.wait(ctx, s.first)
	}
	if s.result.Short {
		n.borrower.borrow(ctx, s)
		s.result = n.desks.do(ctx, s.command(lastTry))
	}
	if s.result.Err == nil {
		n.metrics.answered(s.result.Order, time.Since(s.began))
	}
	return s.result.Order, s.result.Err
}

// An order gets two tries. If the first finds it short, nothing is saved yet.
const (
	firstTry = true
	lastTry  = false
)

func (s *submission) command(first bool) *ledger.Command {
	submit := &ledger.Submit{Request: s.request, Sightings: s.sightings, Patient: first, Again: !first}
	return &ledger.Command{By: s.by, Does: &ledger.Command_Submit{Submit: submit}}
}

// sight finds when imagers see the order's target.
func (s *submission) sight() {
	n, r := s.node, s.request
	allowed := r.Range(n.Now()+n.charter.CutoffS, n.charter.HorizonS)
	search := func(limit int) (sightings []*ledger.Sighting) {
		for _, o := range n.sky.Opportunities(r.Target.LonDeg, r.Target.LatDeg, allowed.Start, allowed.End, limit) {
			sightings = append(sightings, &ledger.Sighting{Satellite: int32(o.Satellite), Start: o.Start, End: o.End})
		}
		return sightings
	}
	fits := func(l *ledger.Ledger, sightings ...*ledger.Sighting) bool {
		return l.Place(r, sightings).Reason == msg.Reason_NO_REASON
	}

	s.sightings = search(fewSightings)
	enough := len(s.sightings) < fewSightings
	n.look(func(l *ledger.Ledger) { enough = enough || fits(l, s.sightings...) })
	if enough {
		return
	}
	many := search(manySightings)
	n.look(func(l *ledger.Ledger) {
		best := slices.IndexFunc(many, func(one *ledger.Sighting) bool { return fits(l, one) })
		if best < 0 {
			best = slices.IndexFunc(many, func(one *ledger.Sighting) bool {
				return lending.NewRound(n.Lending(l)).Add(l.Shortfalls(r, []*ledger.Sighting{one}))
			})
		}
		if best >= 0 {
			s.sightings = many[best:min(best+fewSightings, len(many))]
		}
	})
}
