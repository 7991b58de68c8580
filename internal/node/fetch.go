package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

const (
	// fetchEvery is also how long a deed must have waited. What it rests on is usually on its way, in its own giver's log.
	fetchEvery   = time.Second
	fetchSlots   = 16
	fetchTimeout = 8 * time.Second
	// unhurriedSlots is for deeds that are unseen or stuck. Their givers' logs bring most of the former, and nobody has most of the latter.
	unhurriedSlots = 4
	// fruitlessRest is how long a giver is left alone after a round that brought nothing.
	fruitlessRest = 5 * time.Second
)

// fetchDeeds asks partners for the deeds that no log has brought. Those that orders may wait for don't queue behind the rest.
func (n *Node) fetchDeeds(ctx context.Context) {
	var all sync.WaitGroup
	defer all.Wait()
	all.Go(func() { n.fetchLacks(ctx, (*ledger.Ledger).Lacking, fetchSlots) })
	all.Go(func() { n.fetchLacks(ctx, (*ledger.Ledger).Stuck, unhurriedSlots) })
	for receiver := range n.charter.Nations {
		all.Go(func() { n.fetchUnseen(ctx, receiver) })
	}
}

// fetchLacks asks for what the ledger lists, in rounds of at most so many slots. Each giver is asked apart, so that a
// silent one holds up no other.
func (n *Node) fetchLacks(ctx context.Context, list func(*ledger.Ledger) []ledger.Lack, most int) {
	var all sync.WaitGroup
	defer all.Wait()
	rounds := make([]chan []escrow.Slot, len(n.charter.Nations))
	for giver := range rounds {
		rounds[giver] = make(chan []escrow.Slot)
		all.Go(func() { n.fetchFrom(ctx, giver, rounds[giver], most) })
	}
	var before map[ledger.Lack]bool
	clock.Every(ctx, fetchEvery, func() {
		var lacks []ledger.Lack
		n.look(func(l *ledger.Ledger) { lacks = list(l) })
		now, slots := map[ledger.Lack]bool{}, map[int][]escrow.Slot{}
		for _, lack := range lacks {
			if now[lack] = true; before[lack] && lack.Giver != n.Nation() {
				slots[lack.Giver] = append(slots[lack.Giver], lack.Slot)
			}
		}
		before = now
		for giver, slots := range slots {
			select {
			case rounds[giver] <- slots:
			default: // it is busy, or resting
			}
		}
	})
}

// fetchFrom makes a round of some of each list of slots. They take turns.
func (n *Node) fetchFrom(ctx context.Context, giver int, rounds <-chan []escrow.Slot, most int) {
	var last escrow.Slot
	for {
		var slots []escrow.Slot
		select {
		case slots = <-rounds:
		case <-ctx.Done():
			return
		}
		next := max(slices.IndexFunc(slots, func(slot escrow.Slot) bool { return slot.Compare(last) > 0 }), 0)
		slots = slices.Concat(slots[next:], slots[:next])[:min(len(slots), most)]
		last = n.fetchRound(ctx, giver, slots)
	}
}

// fetchUnseen asks a partner for the deeds that it says it has received, once their givers' logs have had time to bring them.
func (n *Node) fetchUnseen(ctx context.Context, receiver int) {
	var last escrow.Slot
	unseen := func() (slots []escrow.Slot) {
		n.machine.view(func(r store.Reader) { slots = ledger.Archive{Reader: r}.Unseen(receiver, last, unhurriedSlots) })
		return slots
	}
	for ctx.Err() == nil {
		slots := unseen()
		if clock.Pause(ctx, fetchEvery); len(slots) == 0 {
			last = escrow.Slot{}
			continue
		}
		n.fetchRound(ctx, receiver, slices.DeleteFunc(unseen(), func(slot escrow.Slot) bool { return !slices.Contains(slots, slot) }))
		last = slots[len(slots)-1]
	}
}

// fetchRound fetches some slots' deeds from a partner and commits them. It returns the last slot that it tried.
func (n *Node) fetchRound(ctx context.Context, partner int, slots []escrow.Slot) (last escrow.Slot) {
	fetched, answered := &ledger.Fetched{Checked: true}, false
	for _, last = range slots {
		deeds, err := n.fetch(ctx, partner, last)
		if err != nil {
			break
		}
		fetched.Deeds, answered = append(fetched.Deeds, deeds...), true
		if len(fetched.Deeds) >= ledger.MaxFetchedDeeds || fetched.SizeVT() >= ledger.MaxFetchedBytes {
			break
		}
	}
	command, due := &ledger.Command{Does: &ledger.Command_Fetched{Fetched: fetched}}, inspections{}
	n.look(func(l *ledger.Ledger) { due = inspector{n}.drawUp(l, command) })
	due.complete()
	fruitful := len(fetched.Deeds) > 0 && n.duties.do(ctx, command).Applied > 0
	if answered && !fruitful {
		clock.Pause(ctx, fruitlessRest)
	}
	return last
}

// fetch returns the new deeds of a slot that a giver sends, up to the first that is bad.
func (n *Node) fetch(ctx context.Context, giver int, slot escrow.Slot) (good []*msg.Signed, err error) {
	request, book := &wire.DeedsRequest{Satellite: int32(slot.Satellite)}, (*escrow.Book)(nil)
	known := map[escrow.DeedID]bool{}
	err = n.Peek(func(l *ledger.Ledger) error {
		listed := l.BookWith(disk.Reader(n.machine.db), slot)
		request.Held, book = l.HoldsIn(listed, slot), escrow.NewBook(n.Edition(), l.Mandates().Clone())
		if l.Halted() == "" && l.LostIn(disk.Reader(n.machine.db), slot) {
			request.Held.Newest = slices.DeleteFunc(request.Held.Newest, func(id *msg.DeedID) bool { return int(id.Giver) == n.Nation() })
		}
		for _, d := range listed.Deeds(slot.Satellite, slot.Hour) {
			known[d.ID] = !d.Pending()
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	call, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	answer, err := wire.NewPartnerClient(n.peers.Leader(giver)).Deeds(call, request)
	if err != nil {
		return nil, err
	}
	sent := answer.Deeds[:min(len(answer.Deeds), ledger.MaxFetchedDeeds)]
	err = n.checkers.take(ctx, func() {
		for _, signed := range within(sent, 2*ledger.MaxFetchedBytes) {
			d, bad := book.Open(signed)
			if bad != nil || d.Slot() != slot {
				return
			}
			if !known[d.ID] {
				good, known[d.ID] = append(good, d.Signed), true
			}
		}
	})
	return good, err
}
