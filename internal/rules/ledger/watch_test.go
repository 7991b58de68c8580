package ledger_test

import (
	"errors"
	"fmt"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
)

func TestNewsCanBeReadInPagesForADay(t *testing.T) {
	w := newWorld(t)
	archive := ledger.Archive{Reader: w.nations[0].store}
	read := func(from ledger.NewsPosition, page int) string {
		var told []string
		for more := true; more; {
			var all []ledger.News
			var err error
			if all, more, err = archive.NewsAfter(from, false, page); errors.Is(err, ledger.ErrNewsGone) {
				return "gone"
			}
			for _, news := range all {
				for i, o := range news.Orders {
					if from = news.Position(i + 1); o != nil {
						told = append(told, o.Request.Id)
					}
				}
			}
		}
		return fmt.Sprint(told)
	}
	expect := func(got, want string) {
		t.Helper()
		if got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	huge := func(id string) *ledger.Request {
		r := smallOrder(id, 0)
		r.EnergyJ = 1 << 30 // so it is refused, and changes no more
		return r
	}
	founded := archive.EndOfNews()
	w.apply(0, submitting(huge("a"), huge("b"), huge("c"))...)
	middle := archive.EndOfNews()
	w.ordering(smallOrder("d", w.start+9*hourS))
	w.do(0, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: "d"}})
	quiet := archive.EndOfNews()
	expect(read(founded, 2), "[a b c d d]")
	expect(read(founded, 100), "[a b c d]")
	expect(read(middle, 100), "[d]")
	expect(read(quiet, 100), "[]")

	for hour := range int64(27) {
		if w.wait(w.start + hour*hourS); hour == 23 {
			expect(read(founded, 100), "[a b c d]")
		}
	}
	w.ordering(huge("e"))
	expect(read(founded, 100), "gone")
	expect(read(middle, 100), "gone")
	expect(read(quiet, 100), "[e]")
	w.compareTwins()
}

// A snapshot of running machines that is put back takes their clocks back too, so the same revisions come again.
func TestAPositionInLostEntriesIsNotTakenForOneInThoseThatFollow(t *testing.T) {
	w := newWorld(t)
	nonce := uint64(0)
	order := func(id string) ledger.NewsPosition {
		nonce++
		w.commit(0, &ledger.Batch{Now: w.now, Nonce: nonce, Commands: submitting(smallOrder(id, 0))})
		return ledger.Archive{Reader: w.nations[0].store}.EndOfNews()
	}
	shared, disk := order("shared"), w.nations[0].store.Clone()
	lost := order("lost")
	w.restore(0, disk)
	if again := order("new"); again.Revision != lost.Revision {
		t.Fatalf("the branches have the revisions %d and %d, which tell them apart", lost.Revision, again.Revision)
	}
	archive := ledger.Archive{Reader: w.nations[0].store}
	if news, _, err := archive.NewsAfter(lost, false, 100); !errors.Is(err, ledger.ErrNewsGone) {
		t.Errorf("a watch that resumed from the lost entry got %v, %v", news, err)
	}
	if news, _, err := archive.NewsAfter(shared, false, 100); err != nil || news[len(news)-1].Orders[0].Request.Id != "new" {
		t.Errorf("a watch that resumed from before the fork got %v, %v", news, err)
	}
}
