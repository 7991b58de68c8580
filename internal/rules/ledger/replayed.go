package ledger

// A restore from a replica's folder applies that replica's whole log, whose last entries may never have been committed.
// So it saves a Replayed for each entry of the log of changes that it makes. The copy holds only what was committed, and settles them:
//
//   - A piece whose head is in the ledger's own log confirms the entries up to that head.
//   - The piece that leaves that log has whatever was committed between its head and the last one. It either comes from
//     another history or goes beyond the folder's, so all the unconfirmed changes that it lacks are undone.

import (
	"bytes"
	"maps"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/msg"
)

// NoteReplayed follows a batch that a restore has applied to s, and that may not have been committed. before is s as it was.
func NoteReplayed(s store.Store, before store.Reader, nation int) {
	for position, _ := ChangeLog(nation).End(before); ; {
		made, head := Archive{s}.Piece(nation, position, 1, 1)
		if head == nil {
			return
		}
		was := new(Records)
		for _, o := range made.Orders {
			if earlier := (Archive{before}).Order(o.Filed()); earlier != nil {
				was.Orders = append(was.Orders, earlier)
			}
		}
		for _, list := range made.Closures {
			value, _ := before.Get(closureKey{list.Kind, int(list.Subject), nation}.bytes())
			was.Closures = append(was.Closures, decode(value, &msg.Closures{Kind: list.Kind, Subject: list.Subject}))
		}
		if made.Policy != nil {
			value, _ := before.Get(totalsKey)
			was.Policy = decode(value, new(Totals)).Policy
		}
		position, made = head.Position, &Records{Orders: made.Orders, Closures: made.Closures, Policy: made.Policy, Writes: made.Writes, Revision: made.Revision}
		s.Set(key(replayedPrefix, position), msg.Encode(&Replayed{Was: was, Made: made}))
	}
}

// FirstReplayed is the first position in the log of changes that a restore has made, and the copy has yet to settle, or 0.
func (a Archive) FirstReplayed() uint64 {
	for k := range scan(a.Reader, replayedPrefix) {
		return keyNumber(k, 0)
	}
	return 0
}

// settleReplayed comes before a piece is taken.
func (l *Ledger) settleReplayed(piece *Records, span *Span) {
	first, log := l.archive().FirstReplayed(), ChangeLog(l.self)
	if first == 0 || span == nil {
		return
	}
	if reached := log.Reached(l.store, l.charter, span.Head); reached > 0 {
		l.store.DeleteRange(key(replayedPrefix), key(replayedPrefix, reached+1))
		return
	}
	shared := log.Reached(l.store, l.charter, span.Follows)
	if shared == 0 || !log.Lost(l.store, l.charter, span.Head) || l.OfFormerLife(l.self, span.Head) {
		return
	}
	if decode(span.Head.Body, new(msg.Head)).Position < first {
		return // it parted from what was surely committed, so both branches are true
	}
	unconfirmed := slices.Collect(records[Replayed](scan(l.store, replayedPrefix, shared+1)))
	for _, r := range slices.Backward(unconfirmed) {
		l.undoOrders(r, piece)
	}
	l.undoSettings(unconfirmed)
	l.forgetReplayed()
}

func (l *Ledger) forgetReplayed() { l.store.DeleteRange(key(replayedPrefix), key(replayedPrefix+1)) }

// undoOrders takes back one entry's orders. It spares those that a piece bears out, so that partners don't see them go and return.
func (l *Ledger) undoOrders(r *Replayed, piece *Records) {
	for _, made := range slices.Backward(r.Made.Orders) {
		var was *Order
		if i := slices.IndexFunc(r.Was.Orders, made.isVersionOf); i >= 0 {
			was = r.Was.Orders[i]
		}
		if !slices.ContainsFunc(piece.Orders, made.leadsTo) {
			l.undoOrder(was, made)
		}
	}
}

// undoSettings puts back each setting as it was before some entries, unless the copy has since brought a later one.
func (l *Ledger) undoSettings(entries []*Replayed) {
	lists, policy := maps.Clone(l.closures.lists), l.Policy()
	for _, r := range slices.Backward(entries) {
		if r.Made.Policy != nil || len(r.Made.Closures)+len(r.Made.Writes) > 0 {
			l.life.Undone = append(l.life.Undone, r.Made.Revision)
		}
		for _, write := range r.Made.Writes { // or a repeat would be told that it has taken effect
			l.store.Delete(writtenKey(0, write.Id))
		}
		for i, made := range r.Made.Closures {
			if was := r.Was.Closures[i]; setLater(made, was) && !setLater(lists[l.ownKey(made)], made) {
				lists[l.ownKey(made)] = was
			}
		}
		if was, made := r.Was.Policy, r.Made.Policy; was != nil && setLater(made, was) && !setLater(policy, made) {
			policy = was
		}
	}
	for _, r := range entries {
		for _, was := range r.Was.Closures {
			if lists[l.ownKey(was)] == was {
				l.announceClosures(was)
			}
		}
	}
	if policy != l.Policy() {
		policy.Revision = l.Policy().Revision + 1
		l.usePolicy(policy, "")
	}
}

// leadsTo reports whether another record is of the same order, and has this one's last step.
func (o *Order) leadsTo(other *Order) bool {
	last := msg.Encode(o.History[len(o.History)-1])
	return o.Request.Id == other.GetRequest().GetId() &&
		slices.ContainsFunc(other.History, func(e *Event) bool { return bytes.Equal(msg.Encode(e), last) }) && o.isVersionOf(other)
}

// undoOrder puts back an order's earlier version, or deletes the order if that is nil.
func (l *Ledger) undoOrder(was, made *Order) {
	o := l.archive().Order(made.Filed())
	if o == nil || !made.leadsTo(o) {
		return
	}
	if was.GetStart() != 0 && o.State.Ended() && (was.sealed() || was.State.Ended() || o.State != made.State || o.Reason != made.Reason) {
		return // its satellite's word is true, whether or not it was committed
	}
	l.unfile(o)
	l.store.Delete(key(submittedPrefix, o.Filed()))
	told := msg.State_STATE_UNKNOWN // to the partners
	if o.Start != 0 {
		told = o.State
		l.lanes[o.Satellite].drop(o.Filed(), o.Start)
	}
	if o.Start != 0 && was.GetStart() == 0 {
		l.totals.Granted--
		l.life.Withdrawn = append(l.life.Withdrawn, o.Filed())
		o.State, o.Reason = msg.State_CANCELLED, msg.Reason_NO_REASON
		l.claim(o, told)
	}
	if was == nil {
		l.store.Delete(key(retriedPrefix, o.Filed()))
		return
	}
	l.findPlace(was, o)
	byID(was.Request.Id).add(l.store, was.Filed())
	if was.GivenUp && was.Start != 0 {
		l.enquire(was)
	}
	l.save(was, told)
}
