package ledger_test

import (
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/msg"
)

func authority(n int) chain.Log { return chain.Log{Nation: n, Kind: msg.Log_AUTHORITY} }
func claimsOf(n int) chain.Log  { return chain.Log{Nation: n, Kind: msg.Log_CLAIMS} }

// newNation starts one from copies of a ledger's store and a mirror's.
func (w *world) newNation(n int, saved, mirrored *store.Memory) *nation {
	started := &nation{Ledger: w.load(n, saved), store: saved.Clone(), twin: saved.Clone(), mirrored: mirrored.Clone()}
	started.mirror = mirror.New(w.charter, n, started.mirrored, func(write func(store.Store)) { write(started.mirrored) })
	return started
}

// forge puts anything at all into a nation's own authority log, as a thief of its key could.
func (w *world) forge(n int, entry []byte) {
	authority(n).Append(w.nations[n].store, entry)
	authority(n).Append(w.nations[n].twin, entry)
}

// forgeDeed does the same with a deed.
func (w *world) forgeDeed(n int, deed *msg.Signed) {
	claimsOf(n).AppendDeeds(w.nations[n].store, []*msg.Signed{deed})
	claimsOf(n).AppendDeeds(w.nations[n].twin, []*msg.Signed{deed})
}

// hear brings a nation all that is new in a partner's logs, or all of them again. Its leader then
// collects the deeds.
func (w *world) hear(n, from int, again bool) error {
	read := func(log chain.Log, copied store.Reader, take func(*msg.Chunk) error) error {
		after, _ := log.End(copied)
		if again {
			after = 0
		}
		for {
			chunk := log.Publish(w.nations[from].store, w.charter, w.keys.Nations[from], after, 0)
			if chunk.After <= after && len(chunk.Entries) == 0 {
				return nil
			}
			if err := take(chunk); err != nil {
				return err
			}
			after = chunk.After + uint64(len(chunk.Entries))
		}
	}
	err := read(authority(from), w.nations[n].store, func(chunk *msg.Chunk) error {
		return w.do(n, &ledger.Command{Does: &ledger.Command_Hear{Hear: &ledger.Hear{Nation: int32(from), Chunk: chunk}}}).Err
	})
	if err != nil {
		return err
	}
	defer w.collect(n)
	return read(claimsOf(from), w.nations[n].mirrored, func(chunk *msg.Chunk) error {
		_, refused, err := w.nations[n].mirror.Accept(from, chunk)
		if refused != nil {
			w.onOutcome(n, &ledger.Outcome{Incidents: []ledger.Incident{{Nation: from, Err: refused}}})
		}
		return err
	})
}

func (w *world) collect(n int) {
	collector := control.NewCollector(control.LeaderConfig{
		Charter: w.charter, Nation: n,
		Look:   func(read func(*ledger.Ledger)) { read(w.nations[n].Ledger) },
		Mirror: func(read func(*mirror.Mirror)) { read(w.nations[n].mirror) },
	})
	for step := collector.Step(0, ledger.Result{}); step.Propose != nil; step = collector.Step(0, ledger.Result{}) {
		w.must(w.do(n, step.Propose).Err)
		collector.Step(0, ledger.Result{})
	}
}

func (n *nation) view() lending.View { return lending.View{Ledger: n.Ledger, Mirror: n.mirror} }

// believes returns a book with all that the nation has of an hour's deeds, in its ledger or its mirror.
func (n *nation) believes(hour int64) (book *escrow.Book) {
	new(lending.Holdings).Read(n.Ledger, n.mirror, escrow.Slot{Hour: hour}, func(b *escrow.Book) { book = b })
	return book
}

func (n *nation) lastDeedOf(giver int) uint64 {
	if giver == n.Nation() {
		return n.LastDeed()
	}
	return n.mirror.LastDeed(giver)
}
