package node

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/wire"
)

var errSiblingHearsMore = fmt.Errorf("%w, or a lender that another replica does reach", ErrUnavailable)

// siblingLenders has the lenders that each sibling last said it hears. A leader that has lost only a few links keeps
// the lead, but any replica can ask for a loan, and the deed comes round through a third nation.
type siblingLenders struct {
	mu       sync.Mutex
	byMember map[int][]int32
}

func (s *siblingLenders) note(member int, lenders []int32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byMember == nil {
		s.byMember = map[int][]int32{}
	}
	s.byMember[member] = lenders
}

// add reports whether some sibling hears a lender, and also all of own. So no two replicas
// send a desk to each other, and one of them always gives the answer.
func (s *siblingLenders) add(lender int, own func() []int32) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, theirs := range s.byMember {
		lacks := func(nation int32) bool { return !slices.Contains(theirs, nation) }
		if !lacks(int32(lender)) && !slices.ContainsFunc(own(), lacks) {
			return true
		}
	}
	return false
}

// askSiblingsForLenders does so while this replica misses a partner. Each is asked by itself, since one may hang.
func (n *Node) askSiblingsForLenders(ctx context.Context) {
	var asking sync.WaitGroup
	defer asking.Wait()
	for member := range n.charter.Nations[n.Nation()].Replicas {
		if member == n.config.Replica {
			continue
		}
		asking.Go(func() {
			conn, err := n.dialSibling(member)
			if err != nil {
				return
			}
			defer conn.Close()
			clock.Every(ctx, confirmEvery, func() {
				var lenders []int32
				if n.missesLenders() {
					ctx, cancel := context.WithTimeout(ctx, healthTimeout)
					defer cancel()
					if health, _ := wire.NewSiblingClient(conn).Serving(ctx, new(wire.ServingRequest)); health.GetCurrent() {
						lenders = health.Lenders
					}
				}
				n.siblingLenders.note(member, lenders)
			})
		})
	}
}

// onlySiblingHears reports whether this replica has lost its link to a partner that a better placed sibling can ask.
// A partner whose backlog is still crossing doesn't count, since its deed would wait for that at any replica.
func (n *Node) onlySiblingHears(nation int) bool {
	return nation != n.Nation() && !n.feed.Direct(nation) && n.siblingLenders.add(nation, n.lendersHeard)
}

func (n *Node) siblingHearsMore() bool {
	for nation := range n.charter.Nations {
		if n.onlySiblingHears(nation) {
			return true
		}
	}
	return false
}

// anySiblingHears is onlySiblingHears for a sibling that may have lost other lenders.
func (n *Node) anySiblingHears(nation int) bool {
	return nation != n.Nation() && !n.feed.Direct(nation) && n.siblingLenders.add(nation, func() []int32 { return nil })
}

// leavesToSibling reports whether an order should be tried at a sibling that hears other lenders, though not more.
// That one may send the desk back, so this lasts only mostPatience, over all the order's sendings.
func (b *borrower) leavesToSibling(ctx context.Context, s *submission) bool {
	n := b.node
	for nation := range n.charter.Nations {
		if n.anySiblingHears(nation) {
			lends := func(nation int) bool { return n.expects(nation) || n.anySiblingHears(nation) }
			return b.couldBeHelpedBy(ctx, s, lends) && b.left.note(s.request.Id) < mostPatience
		}
	}
	return false
}
