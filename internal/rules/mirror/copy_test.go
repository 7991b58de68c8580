package mirror_test

import (
	"bytes"
	"io"
	"testing"

	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/msg"
)

func TestACopyCountsWholeOrNotAtAll(t *testing.T) {
	const orders = 3
	sibling := newRig()
	for serial := range uint64(orders) {
		logOf(1).AppendClaims(sibling.owners, []*msg.Claim{{Order: serial + 1, Start: 100, DurationS: 1, State: msg.State_ACCEPTED}})
	}
	if err := sibling.catchUp(1); err != nil {
		t.Fatal(err)
	}
	var keys, values [][]byte
	for key, value := range sibling.saved.Scan(nil, nil) {
		keys, values = append(keys, bytes.Clone(key)), append(values, bytes.Clone(value))
	}
	expect := func(r *rig, how string, want int64) {
		t.Helper()
		page, _ := r.Page(mirror.Query{Limit: 10})
		if used := r.Used(1, 0, 0).Seconds; int64(len(page)) != want || r.Counts(1).Total() != want || used != want {
			t.Errorf("%s, it lists %d claims, counts %v and sums %d s; want %d", how, len(page), r.Counts(1), used, want)
		}
	}
	for _, ending := range []error{nil, io.ErrUnexpectedEOF} {
		r := newRig()
		_ = r.Replace(1, func(yield func(mirror.Records, error) bool) {
			for i := range keys {
				yield(mirror.Records{Keys: keys[i : i+1], Values: values[i : i+1]}, nil)
				crashed := &rig{owners: sibling.owners, saved: r.saved.Clone()}
				crashed.restart()
				expect(crashed, "after a crash", 0)
				r.Used(1, 0, 0) // as an order would
			}
			yield(mirror.Records{}, ending)
		})
		if ending != nil {
			expect(r, "after a broken stream", 0)
		} else {
			expect(r, "after a whole copy", orders)
		}
		if r.owners = sibling.owners; r.catchUp(1) != nil {
			t.Error("it can't go on")
		}
		expect(r, "once it has followed the log", orders)
	}
}
