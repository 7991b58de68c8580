package mirror_test

import (
	"iter"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/msg"
)

type countingScans struct {
	store.Reader
	records int
}

func (c *countingScans) Scan(from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for key, value := range c.Reader.Scan(from, to) {
			if c.records++; !yield(key, value) {
				return
			}
		}
	}
}

func TestAPageDoesNotReadEveryHourThatALiarHasNamed(t *testing.T) {
	const hours = 30_000
	r := newRig()
	var claims []*msg.Claim
	for hour := range int64(hours) {
		claims = append(claims, &msg.Claim{Order: uint64(hour + 1), Start: hour * hourS, DurationS: 1, State: msg.State_ACCEPTED})
	}
	logOf(1).AppendClaims(r.owners, claims)
	if err := r.catchUp(1); err != nil {
		t.Fatal(err)
	}
	c, _ := accord()
	counted := &countingScans{Reader: r.saved}
	open := mirror.Query{States: []msg.State{msg.State_ACCEPTED}, Limit: 1}
	if page, _ := mirror.New(c, counted, nil).Page(open); len(page) != 1 || counted.records > hours/2 {
		t.Errorf("a page of %d claims took %d records", len(page), counted.records)
	}
	if open.Limit = hours; len(r.all(open)) != hours {
		t.Error("some claims are not listed")
	}
}
