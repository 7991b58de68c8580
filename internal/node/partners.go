package node

import (
	"accord.example/boreal/internal/node/feed"
	"accord.example/boreal/internal/rules/health"
)

// Partners says how this replica stands with each nation.
func (n *Node) Partners() []health.Partner {
	partners := n.peers.Partners()
	for nation := range partners {
		partners[nation].Mirror = n.feed.Freshness(nation)
		// When a cut ends, a partner's word is older than what this replica sees.
		partners[nation].Unwitnessed = partners[nation].Unwitnessed && !n.hearsWitnessesOf(nation, partners)
	}
	if n.replica.Status().Leader == n.config.Replica {
		for _, nation := range n.feed.Behind() {
			partners[nation].Unread = true
		}
		for _, nation := range n.feed.AllPartners() {
			partners[nation].NewsAge = n.feed.AuthorityAge(int(nation), partners[nation].RoundTrip)
		}
	}
	return partners
}

// Redialing reports whether this replica's heartbeats to a partner have broken off, and have yet to come back.
func (n *Node) Redialing(nation int) bool { return n.peers.Redialing(nation) }

// leader is the replica that partners should call, or -1 if this one knows of none.
func (n *Node) leader() int {
	if !n.current() {
		return -1
	}
	return n.replica.Status().Leader
}

func (n *Node) term() uint64 { return n.replica.Status().Term }

// halted takes no lock.
func (n *Node) halted() bool { return n.machine.standing() == feed.Halted }

// abstains reports whether the nation neither lends nor countersigns, so that its partners need not wait for it. It takes no lock.
func (n *Node) abstains() bool {
	unchecked := false
	select {
	case <-n.copy.Checked():
		unchecked = n.CheckCorroborated() != nil
	default:
	}
	return unchecked || n.halted() || n.CheckQuorum() != nil
}
