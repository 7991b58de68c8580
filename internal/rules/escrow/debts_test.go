package escrow

import (
	"testing"

	"accord.example/boreal/internal/world/charter"
)

// A small share is a large piece of some hours and nothing of the rest, so its average is wrong in every hour.
func TestWhatANationOwnsIsWhatItWasDealtInThatHour(t *testing.T) {
	c, _, err := charter.Reference(charter.Size{Nations: 3, Stations: 3, Satellites: 1, Shares: []int64{500, 499, 1}, SmallShares: charter.Pieces})
	if err != nil {
		t.Fatal(err)
	}
	book, first, unlikeAverage := NewBook(c, NewMandates(c)), c.Start.Unix()/HourS, 0
	for hour := first; hour < first+100; hour++ {
		for nation := range c.Nations {
			slot, held := Slot{Hour: hour}, book.Balance(0, hour, nation)
			if owned, own := book.Owned(slot, nation).Budget, book.Position(slot, nation).Own; owned != held || own != held {
				t.Fatalf("with no deeds, nation %d holds %+v, owns %+v, and has %+v left of its share", nation, held, owned, own)
			}
			if held != c.Share(0, nation) {
				unlikeAverage++
			}
		}
	}
	if unlikeAverage < 100 {
		t.Errorf("only %d shares were unlike their average", unlikeAverage)
	}
}
