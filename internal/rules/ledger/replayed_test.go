package ledger_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// replayed returns nation 0's disk as a restore leaves it, if some steps were only in the folder's log.
func (w *world) replayed(steps int, step func()) *store.Memory {
	for range steps {
		before := w.nations[0].store.Clone()
		step()
		disk := w.nations[0].store.Clone()
		ledger.NoteReplayed(disk, before, 0)
		w.restore(0, disk)
	}
	return w.nations[0].store.Clone()
}

// spannedCopy returns nation 0's copy, in pieces of so many entries, each with its Span.
func (w *world) spannedCopy(entries uint64) *kept {
	var follows *msg.Signed
	for k := new(kept); ; {
		records, head := w.archive(0).Piece(0, k.head.GetPosition(), entries, math.MaxInt)
		if head == nil {
			return k
		}
		span := &ledger.Span{Follows: follows, Head: chain.SignHead(w.accord, head, w.keys.Nations[0])}
		k.pieces = append(k.pieces, recovery(&ledger.Recover{Step: &ledger.Recover_Records{Records: records}, Span: span}))
		k.head, follows = head, span.Head
	}
}

// confirmed lists nation 0's orders and settings, and the windows that its log of claims shows a mirror to be taken.
func (w *world) confirmed() (lines []string) {
	for _, o := range w.orders(0) {
		if o.State != msg.State_REFUSED {
			lines = append(lines, fmt.Sprintln(o.Request.Id, o.Serial, o.Start, o.State, o.Cancelling, w.findOrder(0, o.Request.Id).GetSerial()))
		}
	}
	starts, states := map[uint64]int64{}, map[uint64]msg.State{}
	chain.Log{Kind: msg.Log_CLAIMS}.Excerpt(w.nations[0].store, 0, func(entry []byte) bool {
		claims := new(msg.Claims)
		w.must(msg.Decode(entry, claims))
		for _, c := range claims.Claims {
			if states[c.Order] = c.State; starts[c.Order] == 0 {
				starts[c.Order] = c.Start
			}
		}
		return true
	})
	for number, state := range states {
		if state.Claims() {
			lines = append(lines, fmt.Sprintln("claim", starts[number]))
		}
	}
	slices.Sort(lines)
	return append(lines, fmt.Sprintln(w.nations[0].Policy().ReservePercent, w.nations[0].Closed(0)))
}

func TestARestoreFromAFolderEndsWithWhatWasCommitted(t *testing.T) {
	for seed := range uint64(90) {
		f := &fork{world: acquainted(t), random: rand.New(rand.NewPCG(seed, 680))}
		step := func() {
			switch start := f.start + (10+f.random.Int64N(40))*hourS; f.random.IntN(8) {
			case 0:
				f.choosePolicy(&ledger.Policy{ReservePercent: 1 + f.random.Int64N(50)})
			case 1:
				f.must(f.close(0, &ledger.Close{Start: start, End: start + 600}))
			default:
				f.work(1)
			}
		}
		for percent := range int64(3) { // so that a piece ends before the folder's state does
			f.choosePolicy(&ledger.Policy{ReservePercent: 70 + percent})
		}
		f.work(4)
		shared, elsewhere := f.nations[0].store.Clone(), f.spannedCopy(1)
		folder := f.replayed(1+f.random.IntN(8), step)
		if deposed, lagged := seed%3 == 0, seed%3 == 1; deposed || lagged { // otherwise the copy lacks the end of the log
			if deposed {
				f.restore(0, shared)
			}
			f.now++
			f.choosePolicy(&ledger.Policy{ReservePercent: 60})
			for range f.random.IntN(8) {
				step()
			}
			elsewhere = f.spannedCopy(1 + f.random.Uint64N(3))
		}
		want := f.confirmed()
		f.restoreMarked(0, folder)
		f.takePieces(0, elsewhere)
		f.takePieces(0, elsewhere)
		if got := f.confirmed(); !slices.Equal(got, want) {
			t.Fatalf("seed %d: it has\n%v, and had committed\n%v", seed, got, want)
		}
		f.newLife(0)
		f.passes(0)
		f.compareTwins()
		elsewhere = f.copyOf(0)
		f.restore(0, store.NewMemory())
		if f.readBack(0, elsewhere); !slices.Contains(f.confirmed(), want[len(want)-1]) {
			t.Fatalf("seed %d: the next recovery has other settings than %v", seed, want[len(want)-1])
		}
	}
}

func TestARepeatOfAnUndoneWriteTakesEffect(t *testing.T) {
	w := acquainted(t)
	write := &ledger.Command{Write: &ledger.Write{Id: make([]byte, 32)}, Does: &ledger.Command_Policy{Policy: &ledger.Policy{ReservePercent: 30}}}
	shared := w.nations[0].store.Clone()
	folder := w.replayed(1, func() { w.must(w.do(0, write).Err) })
	w.restore(0, shared)
	w.now++
	w.choosePolicy(&ledger.Policy{ReservePercent: 60})
	elsewhere := w.spannedCopy(1)
	w.restoreMarked(0, folder)
	w.takePieces(0, elsewhere)
	w.newLife(0)
	if p := w.do(0, write).Policy; p.GetReservePercent() != 30 {
		t.Errorf("the policy is %v", p)
	}
}

func TestAnUncommittedCancellationIsNotShownThoughNoKeeperIsRead(t *testing.T) {
	if knownbug.Open(t, 680, `an order that is on board shows as cancelled`) {
		return
	}
	w := newWorld(t)
	id := w.order(0, w.inHour(1, 1)).Request.Id
	shared := w.nations[0].store.Clone()
	folder := w.replayed(1, func() { w.do(0, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: id}}) })
	w.restore(0, shared)
	w.pass(0)
	w.restoreMarked(0, folder)
	if w.askForLife(0, lifeNumber); w.findOrder(0, id).State == msg.State_CANCELLED {
		t.Error("an order that is on board shows as cancelled")
	}
}
