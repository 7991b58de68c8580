package node

import (
	"testing"
	"time"

	"accord.example/boreal/internal/chain"
	"accord.example/boreal/internal/escrow"
	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/store"
)

// A refusal is final, so a station should get as long as a lender does. The only contact in the order's range is a partner's.
func TestAnOrderIsNotRefusedForAStationThatIsSilentForAMoment(t *testing.T) {
	ln, keys := lineToAStation(t)
	n, saved := ln.courier.node, store.NewMemory()
	now := n.charter.Start.Unix()
	l, err := ledger.Load(n.charter, 0, saved)
	if err != nil {
		t.Fatal(err)
	}
	apply := func(command *ledger.Command) ledger.Result {
		return l.Apply(saved, &ledger.Batch{Now: now, Commands: []*ledger.Command{command}}).Results[0]
	}
	apply(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: now/escrow.HourS + 2}}})
	log, theirs := chain.Log{Nation: 1, Kind: msg.Log_AUTHORITY}, store.NewMemory()
	timetable := &msg.Timetable{Hour: now / escrow.HourS, Contacts: []*msg.Contact{{Station: 1, Start: now + 1200, End: now + 1800}}}
	log.Append(theirs, msg.Encode(&msg.Notice{About: &msg.Notice_Timetable{Timetable: timetable}}))
	apply(&ledger.Command{Does: &ledger.Command_Hear{Hear: &ledger.Hear{Nation: 1, Chunk: log.Publish(theirs, n.charter, keys.Nations[1], 0, 0)}}})

	n.vigil = newVigil(len(n.charter.Nations), 0, func(int) bool { return true })
	c := newCourier(n)
	c.began = c.began.Add(-time.Hour)
	c.lines[0].lastHeard = time.Now().Add(time.Hour) // however slowly this test runs
	order := func(id string, silence time.Duration) ledger.Result {
		n.vigil.beatAt, c.lines[1].lastHeard = time.Now().Add(time.Hour), time.Now().Add(-silence) // the leader has not stalled
		tick := c.survey()
		tick.NoticeS = leastNoticeS
		apply(&ledger.Command{Does: &ledger.Command_Tick{Tick: tick}})
		request := &ledger.Request{Id: id, DurationS: 1, NotAfter: now + escrow.HourS, Acknowledge: ledger.Request_NOW}
		return apply(&ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request}}})
	}
	if result := order("before", -time.Hour); result.Order.GetStart() == 0 {
		t.Fatalf("while the station is heard, an order gets %+v", result)
	}
	during := order("during", 2*time.Second)
	if result := order("after", -time.Hour); result.Order.GetStart() == 0 {
		t.Fatalf("once the station is heard again, an order gets %+v", result)
	}
	if during.Order.GetState() == msg.State_REFUSED {
		t.Errorf("the order was refused for good, %v, after 2 s of silence", during.Order.Reason)
	}
}
