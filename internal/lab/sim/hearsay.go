package sim

import (
	"bytes"
	"slices"

	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// checkUnconfirmed has the hearsay checked that has stayed in doubt since the last call.
func (n *nation) checkUnconfirmed() {
	if found := ledger.Inspect(n.ledger, n.disk, n.sceptic.Look(n.ledger)...).Hearsay(); found != nil {
		n.Tally["slots whose hearsay stayed in doubt"] += len(found)
		n.propose(&ledger.Command{Does: &ledger.Command_Fetched{Fetched: &ledger.Fetched{Inspected: found}}}, nil)
	}
}

// publishForgery puts a deed in the lying lender's log with countersignatures that only look right.
func (n *nation) publishForgery(signed *msg.Signed) {
	panel, made := n.ledger.Mandates().Panel(n.index), map[int][]byte{}
	for _, witness := range n.charter.Witnesses(n.index) {
		made[witness] = signed.Signature
	}
	signed.Countersignatures, _ = panel.Pack(made)
	log, entry := chain.Log{Nation: n.index, Kind: msg.Log_AUTHORITY}, msg.Encode(&msg.Notice{About: &msg.Notice_Deed{Deed: signed}})
	log.Append(n.disk, entry)
	log.Append(n.twinDisk, entry)
	n.treachery.forged = append(n.treachery.forged, signed)
}

// forgeries returns those of some deeds that publishForgery made.
func (t *treachery) forgeries(deeds []*escrow.Deed) []*escrow.Deed {
	return slices.DeleteFunc(deeds, func(d *escrow.Deed) bool {
		return !slices.ContainsFunc(t.forged, func(forged *msg.Signed) bool {
			return bytes.Equal(forged.Countersignatures, d.Signed.Countersignatures)
		})
	})
}

// checkForgeries wants no credit of the nation's to rest on a forgery, and no false deed to stay in its book for long.
func (n *nation) checkForgeries() {
	book := n.ledger.Book()
	for _, slot := range book.Slots() {
		credits := book.Grounds(slot, nil, func(d *escrow.Deed) bool { return d.Receiver == n.index })
		if forged := n.treachery.forgeries(credits); len(forged) > 0 {
			n.fail("no_forged_credit", "at %v nation %d has a credit that rests on the forged deed %s", n.now, n.index, forged[0].ID)
		}
		for _, d := range n.treachery.forgeries(book.Deeds(slot.Satellite, slot.Hour)) {
			if slices.ContainsFunc(n.countersigned[slot], func(other *escrow.Deed) bool { return bytes.Equal(other.Signed.Body, d.Signed.Body) }) {
				continue // the same deed has since got a quorum, so what it says is true
			}
			if since, seen := n.believed[string(d.Signed.Body)]; !seen {
				n.believed[string(d.Signed.Body)] = n.now
				n.Tally["forgeries taken as hearsay"]++
			} else if n.now > since+news {
				n.fail("forgeries_are_dropped", "nation %d has had the forged deed %s in its book from %v to %v", n.index, d.ID, since, n.now)
			}
		}
	}
}
