package control

// A desk may order one place a thousand times in a batch. If each order searched, it would pass all the sightings that those
// before it had filled. So an order that repeats the one before it goes on with that one's sightings, and searches only once they are full.

import (
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// mostPicked bounds the sightings that one search picks for an order and its repeats.
const mostPicked = 512

// repeats reports whether an order for a place asks for just what the one before it in its batch does.
func (w *waiter) repeats() bool {
	if w.before == nil || w.request.Target == nil || w.request.Target.LonDeg != w.before.request.Target.GetLonDeg() {
		return false
	}
	if r := w.request; r.Urgent || findsOtherQuota(r) { // such an order finds other quota free than the one before it did
		return false
	}
	return Likeness(w.request) == Likeness(w.before.request)
}

// Likeness is the same for two requests that differ only in what they are called.
func Likeness(r *ledger.Request) string {
	nameless := r.From(0)
	nameless.Id, nameless.Note, nameless.Label = "", "", r.CapGroup()
	return string(msg.Encode(nameless))
}

// inherit gives a repeat what has been found out for the order before it. No refusal may rest on what is older than its order, so both must have come together.
func (w *waiter) inherit() {
	from := w.before
	if from == nil || from.readWith < w.turn || from.prospect == unsearched || !w.repeats() {
		return
	}
	w.sightings, w.ranked, w.prospect, w.darkness = from.sightings, from.untried, from.prospect, from.darkness
	w.passedInSearch = from.passedInSearch.Join(from.passedInRanked)
	if w.delayedFrom = min(w.delayedFrom, from.delayedFrom); from.state == refused {
		w.came, w.retryable = from.came, from.retryable
	}
}

// wanted is how many sightings an order's search should pick. A steep part of a pass has room for about one order, and a whole pass for many.
func (w *waiter) wanted() int {
	wanted := pickedSightings
	for ; w.request.Image.GetBestAngle() && wanted < mostPicked && len(w.after) > 0 && w.after[0].repeats(); w = w.after[0] {
		wanted += 4
	}
	return wanted
}
