package node

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// fillRoom charges 3 GiB to one of the accounts of ledger/room.go, which would take millions of orders.
func fillRoom(t *testing.T, group []*Node, account string) {
	for _, n := range group {
		until(t, "the replica is current", n.current)
	}
	const term, day = 0, 1 << 30
	key := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{'U'}, term), day)
	for _, n := range group {
		m := n.machine
		m.mu.Lock()
		b := m.db.NewIndexedBatch()
		buffer := disk.NewBuffer(b)
		buffer.Set(append(key, account...), binary.BigEndian.AppendUint64(nil, 3<<30))
		buffer.Flush()
		failed := b.Commit(pebble.NoSync)
		l, err := ledger.Load(m.charter, m.nation, disk.Reader(m.db))
		if err == nil {
			m.ledger = l
		}
		if m.mu.Unlock(); err != nil || failed != nil {
			t.Fatal(err, failed)
		}
	}
}

func TestAnOrderThatHasNoRoomDoesNotTakeTheRestOfItsBatchWithIt(t *testing.T) {
	group, _ := startGroup(t)
	fillRoom(t, group, "r")
	n := group[0]
	tooSoon := &ledger.Request{Id: "too-soon", DurationS: 1, EnergyJ: 1, NotAfter: n.charter.Start.Unix() + 30}
	requests := slices.Repeat([]*ledger.Request{tooSoon}, 999) // more than one commit takes
	requests = append(requests, &ledger.Request{Id: "fits", DurationS: 1, EnergyJ: 1})
	var orders []*ledger.Order
	var errs []error
	until(t, "the batch is answered", func() bool {
		orders, errs = n.SubmitAll(t.Context(), requests, "")
		last := errs[len(errs)-1]
		return last == nil || errors.Is(last, ledger.ErrNoRoom)
	})
	if last := len(requests) - 1; !errors.Is(errs[0], ledger.ErrNoRoom) || orders[last] == nil || orders[last].Start == 0 {
		t.Errorf("the first got %v, and the one that fits %v, %v", errs[0], orders[last], errs[last])
	}
}

// A borrower takes an error for a stall, and keeps its orders waiting.
func TestABorrowerThatHasUsedUpItsRoomGetsAPlainNo(t *testing.T) {
	group, keys := startGroup(t)
	fillRoom(t, group, "g1")
	c := group[0].charter
	startWitness(t, c, keys)
	endpoint, err := wire.NewEndpoint(c, wire.Identity{Role: wire.Replica, Nation: 1}, keys.Replicas[1][0], "")
	if err != nil {
		t.Fatal(err)
	}
	line, err := endpoint.Dial(wire.Identity{Role: wire.Replica})
	if err != nil {
		t.Fatal(err)
	}
	defer line.Close()
	var taken *wire.Taken
	until(t, "the lender answers", func() bool {
		taken, err = wire.NewPartnerClient(line).Borrow(t.Context(), &msg.Ask{Wants: []*msg.Want{{Hour: c.Start.Unix()/escrow.HourS + 2, EnergyJ: 1}}})
		return err == nil && !taken.Answer.Unwitnessed && !taken.Answer.Spare[0].Later
	})
	if !saysNo(taken) || taken.Answer.Spare[0].EnergyJ > 0 {
		t.Errorf("it says %v", taken)
	}
}
