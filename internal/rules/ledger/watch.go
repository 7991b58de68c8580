package ledger

// Each batch that changes orders leaves a list of them, for a day. So a watch that has broken off can go on at any replica.
// The lists have only numbers, and an order is read as it now stands. Its history has the steps in between.

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"accord.example/boreal/internal/platform/store"
)

// ErrNewsGone means that the ledger can't say what has changed since some position.
var ErrNewsGone = errors.New("that position is over a day old, or is not in this ledger's history")

// A NewsPosition lies after so many changes of the batch that made some revision of the ledger. The zero one is before all.
type NewsPosition struct {
	Revision uint64
	Nonce    uint64 // the batch's, since a ledger that has gone back in time can give its revision to another
	Changes  int
}

// News is some changes in a row, of one batch.
type News struct {
	After  NewsPosition
	Orders []*Order // nil for one that need not be told
}

// Position is the one after so many of the orders.
func (n News) Position(orders int) NewsPosition {
	n.After.Changes += orders
	return n.After
}

// News returns what a batch has changed. With data, that includes the ended orders of which only the data has.
func (o *Outcome) News(data bool) News {
	news := News{o.start, o.Changed}
	if data && o.DataChanged != nil {
		news.Orders = slices.Concat(o.Changed, o.DataChanged)
	}
	return news
}

// saveNews writes the batch's nonce, how many orders are Changed, and then the numbers of those and of the DataChanged, each as a step from the last.
func (o *Outcome) saveNews(s store.Store, revision, nonce uint64) {
	if o.start = (NewsPosition{Revision: revision, Nonce: nonce}); len(o.Changed)+len(o.DataChanged) == 0 {
		return
	}
	list := binary.AppendUvarint(make([]byte, 0, 32+2*len(o.Changed)), nonce)
	list, last := binary.AppendVarint(list, int64(len(o.Changed))), uint64(0)
	for _, order := range o.News(true).Orders {
		list, last = binary.AppendVarint(list, int64(order.Filed()-last)), order.Filed()
	}
	s.Set(key(newsPrefix, revision), list)
}

// readNews returns the position before a saved list's changes, and their orders' numbers.
func readNews(k, list []byte, data bool) (start NewsPosition, numbers []uint64) {
	nonce, size := binary.Uvarint(list)
	list = list[size:]
	changed, size := binary.Varint(list)
	for last := uint64(0); size < len(list) && (data || len(numbers) < int(changed)); {
		step, more := binary.Varint(list[size:])
		last, size = last+uint64(step), size+more
		numbers = append(numbers, last)
	}
	return NewsPosition{Revision: keyNumber(k, 0), Nonce: nonce}, numbers
}

// forgetNews keeps the last list before a revision, since a watch of a quiet nation still stands there.
func forgetNews(s store.Store, before uint64) {
	if kept := (Archive{s}).lastNews(before).Revision; (Archive{s}).lastNews(kept).Revision != 0 {
		s.DeleteRange(key(newsPrefix, 0), key(newsPrefix, kept))
		s.Set(key(newsPrefix), []byte{})
	}
}

func (a Archive) lastNews(before uint64) NewsPosition {
	if before == 0 {
		return NewsPosition{}
	}
	for k, list := range a.Reader.ScanBack(key(newsPrefix, 0), key(newsPrefix, before)) {
		start, numbers := readNews(k, list, true)
		return News{After: start}.Position(len(numbers))
	}
	return NewsPosition{}
}

// EndOfNews is the position after all that has happened.
func (a Archive) EndOfNews() NewsPosition { return a.lastNews(math.MaxUint64) }

// NewsAfter returns up to so many of the changes after a position, and whether there are more. An order that is among them several times is told at the last.
func (a Archive) NewsAfter(after NewsPosition, data bool, most int) (all []News, more bool, _ error) {
	_, forgotSome := a.Reader.Get(key(newsPrefix))
	if known := a.lastNews(after.Revision + 1); known.Revision != after.Revision || known.Nonce != after.Nonce || known.Revision == 0 && forgotSome {
		return nil, false, ErrNewsGone
	}
	last := map[uint64]**Order{}
	for k, list := range scan(a.Reader, newsPrefix, after.Revision) {
		start, numbers := readNews(k, list, data)
		news := News{After: start}
		if start.Revision == after.Revision {
			news.After, numbers = after, numbers[min(after.Changes, len(numbers)):]
		}
		news.Orders = make([]*Order, min(len(numbers), most))
		for i := range news.Orders {
			last[numbers[i]] = &news.Orders[i]
		}
		all, most, more = append(all, news), most-len(news.Orders), len(numbers) > most
		if more {
			break
		}
	}
	for number, place := range last {
		*place = a.Order(number)
	}
	return all, more, nil
}
