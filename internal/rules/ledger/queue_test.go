package ledger_test

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/seeds"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func TestAnOrderForAPlaceGoesByItsNewestSightings(t *testing.T) {
	w := newWorld(t)
	in := func(hours int64) []*ledger.Sighting {
		return []*ledger.Sighting{{Start: w.start + hours*hourS, End: w.start + (hours+1)*hourS}}
	}
	submit := func(id string, hours int64, mayWait bool) ledger.Result {
		r := &ledger.Request{
			Id: id, Target: &msg.Point{LatDeg: 70}, DurationS: 1, EnergyJ: w.charter.Share(0, 0).EnergyJ, Queue: true, Acknowledge: ledger.Request_IN_TURN,
		}
		if mayWait {
			return w.do(0, &ledger.Command{Does: &ledger.Command_Admit{Admit: &ledger.Admit{Request: r, Sightings: in(hours)}}})
		}
		return w.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: r, Sightings: in(hours)}}})
	}
	resight := func(o *ledger.Order, hours int64) {
		w.do(0, &ledger.Command{Does: &ledger.Command_Resight{Resight: &ledger.Resight{Serial: o.Serial, Sightings: in(hours)}}})
	}
	cancel := func(id string) { w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: id}}).Err) }
	expect := func(id string, state msg.State, hours int64) {
		t.Helper()
		o := ledger.Archive{Reader: w.nations[0].store}.Find(id)
		if o.GetState() != state || o.GetStart() != 0 && (o.Start-w.start)/hourS != hours {
			t.Errorf("order %s is %v, want it %v in hour %d", id, o, state, hours)
		}
		w.compareTwins()
	}

	submit("three", 3, true)
	submit("four", 4, true)
	expect("four", msg.State_HELD, 4)
	turn := submit("a", 3, true).Waits
	if turn == 0 {
		t.Error("it was saved without a window, and without a search")
	}
	expect("a", msg.State_STATE_UNKNOWN, 0)

	w.do(0, &ledger.Command{Does: &ledger.Command_Decide{Decide: &ledger.Decide{Turn: turn, Sightings: in(3)}}})
	a, b := submit("a", 3, false).Order, submit("b", 4, false).Order
	resight(a, 4)
	cancel("three")
	expect("a", msg.State_QUEUED, 0)
	cancel("four")
	expect("a", msg.State_HELD, 4) // it is the older
	expect("b", msg.State_QUEUED, 0)
	resight(b, 5)
	expect("b", msg.State_HELD, 5)
	resight(b, 6) // a former leader's, which comes late
	expect("b", msg.State_HELD, 5)
}

// In one batch quota comes free, an order is queued, and a partner's contacts open an earlier hour to it.
// An older order has left that satellite's queue, of which only a replica that kept running has a trace.
func TestAReplicaThatRestartedTriesTheQueueWhenTheOthersDo(t *testing.T) {
	w := newWorld(t)
	w.wait(w.start + 900) // after the nation's own contact of this hour
	share := w.charter.Share(0, 0).EnergyJ
	cancel := func(id string) *ledger.Command { return &ledger.Command{Does: &ledger.Command_Cancel{Cancel: id}} }
	w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 1, EnergyJ: share})
	freed := w.order(0, &ledger.Request{NotBefore: w.start + 10*hourS, DurationS: 1})
	gone := w.order(0, &ledger.Request{DurationS: 1, EnergyJ: share + 1, Queue: true})
	w.must(w.do(0, cancel(gone.Request.Id)).Err)

	queued := &ledger.Request{Id: "queued", NotAfter: w.start + 2*hourS, DurationS: 1, EnergyJ: 1, Queue: true, Acknowledge: ledger.Request_IN_TURN}
	contacts := authority(1).Publish(w.nations[1].store, w.charter, w.keys.Nations[1], 0, 0)
	w.apply(0, cancel(freed.Request.Id),
		&ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: queued}}},
		&ledger.Command{Does: &ledger.Command_Hear{Hear: &ledger.Hear{Nation: 1, Chunk: contacts}}})
	running, restarted := w.archive(0).Find("queued"), ledger.Archive{Reader: w.nations[0].twin}.Find("queued")
	if running.History[0].State != msg.State_QUEUED || running.State != restarted.State {
		t.Fatalf("it came as %v, and is %v at a replica that kept running and %v at one that restarted", running.History[0].State, running.State, restarted.State)
	}
	w.compareTwins()
}

// The lines of queued orders are only in memory, and a replica that has restarted makes its own.
func TestReplicasAgreeOnOrdersForPlaces(t *testing.T) {
	const satellites, hours = 3, 3
	c, keys, err := charter.Reference(charter.Size{Nations: nations, Stations: nations, Satellites: satellites})
	if err != nil || keys.SignAll(c) != nil {
		t.Fatal("no charter", err)
	}
	seeds.Check(t, func(t *rapid.T) {
		w, ids := newWorldOf(t, c, keys), 0
		for range 30 {
			upTo := func(most int, what string) int { return rapid.IntRange(0, most).Draw(t, what) }
			batch := &ledger.Batch{Now: w.now}
			for range 1 + upTo(3, "commands") {
				var sightings []*ledger.Sighting
				for range 1 + upTo(2, "sightings") {
					start := w.start + int64(3+upTo(hours-1, "hour"))*hourS
					sightings = append(sightings, &ledger.Sighting{Satellite: int32(upTo(satellites-1, "satellite")), Start: start, End: start + hourS})
				}
				command := new(ledger.Command)
				switch upTo(5, "kind") {
				case 4, 5:
					decide := &ledger.Decide{Sightings: sightings}
					for waiting := range w.nations[0].Waitlist().From(uint64(upTo(1, "any") * upTo(ids, "turn"))) {
						decide.Turn = waiting.Turn
						break
					}
					command.Does = &ledger.Command_Decide{Decide: decide}
				case 0, 1:
					ids++
					r := &ledger.Request{
						Id: fmt.Sprint(ids), Target: &msg.Point{}, DurationS: 1, EnergyJ: c.Share(0, 0).EnergyJ, Queue: true, Acknowledge: ledger.Request_IN_TURN,
					}
					command.Does = &ledger.Command_Admit{Admit: &ledger.Admit{Request: r, Sightings: sightings, Follows: true}}
				case 2:
					command.Does = &ledger.Command_Resight{Resight: &ledger.Resight{Serial: uint64(upTo(ids, "serial")), Sightings: sightings}}
				case 3:
					command.Does = &ledger.Command_Cancel{Cancel: fmt.Sprint(upTo(ids, "id"))}
				}
				batch.Commands = append(batch.Commands, command)
			}
			if upTo(9, "untimed") == 9 {
				batch.Now = 0
			}
			short := false
			for i, result := range w.commit(0, batch) {
				if short && batch.Commands[i].GetAdmit() != nil && result.Order != nil {
					t.Fatalf("%v was saved while one before it was undecided", result.Order)
				}
				short = short || result.Waits != 0
			}
			if upTo(4, "wait") == 4 {
				w.wait(w.now + 900)
			}
			w.compareTwins()
		}
	})
}

func TestAQueuedOrderGetsNoWindowBeyondTheHorizonOfItsSaving(t *testing.T) {
	w := newWorld(t)
	share, last := w.charter.Share(0, 0).EnergyJ, w.now+w.charter.HorizonS
	w.submit(0, &ledger.Request{Id: "queued", DurationS: 1, EnergyJ: share + 1, Queue: true})
	w.wait(w.now + 3*hourS)
	w.must(w.give(1, &ledger.Give{Id: "gift", Receiver: 0, Hour: last/hourS + 1, EnergyJ: 1}).Err)
	w.must(w.hear(0, 1, false))
	w.tick(0)
	if o := w.findOrder(0, "queued"); o.State != msg.State_QUEUED {
		t.Errorf("it is %v, %d s after its range has ended", o.State, o.Start-last)
	}
}

// The ledger knows only a few of a place's sightings, and the leader has yet to bring it others.
func TestAQueuedOrderForAPlaceOutlivesTheRevocationOfItsSightings(t *testing.T) {
	c, keys, err := charter.Reference(charter.Size{Nations: nations, Stations: nations, Satellites: 3}) // the last is a relay
	if err != nil || keys.SignAll(c) != nil {
		t.Fatal("no charter", err)
	}
	w := newWorldOf(t, c, keys)
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{
		Request:   &ledger.Request{Id: "a", Target: &msg.Point{LatDeg: 70}, DurationS: 1, EnergyJ: c.Share(0, 0).EnergyJ + 1, Queue: true},
		Sightings: []*ledger.Sighting{{Start: w.start + 3*hourS, End: w.start + 4*hourS}},
	}}}).Err)
	for i, want := range []msg.State{msg.State_QUEUED, msg.State_EXPIRED} {
		revocation := w.motion(msg.Motion_REVOKE, 0)
		revocation.Satellites, revocation.Mandate = []int32{int32(i)}, 1
		w.carry(revocation)
		w.tick(0)
		if o := w.archive(0).Find("a"); o.State != want {
			t.Fatalf("with %d of two imagers revoked it is %s %s", i+1, o.State.Word(), o.Reason.Word())
		}
	}
	w.compareTwins()
}

// It lacks energy on a live imager, and its last sighting is that of a revoked one.
func TestAQueuedOrderThatLackedEnergyDoesNotExpireAsRevoked(t *testing.T) {
	c, keys, err := charter.Reference(charter.Size{Nations: nations, Stations: nations, Satellites: 3})
	if err != nil || keys.SignAll(c) != nil {
		t.Fatal("no charter", err)
	}
	w := newWorldOf(t, c, keys)
	request := &ledger.Request{Id: "a", Target: &msg.Point{LatDeg: 70}, NotAfter: w.start + 6*hourS, DurationS: 1, EnergyJ: c.Share(0, 0).EnergyJ + 1, Queue: true}
	sightings := []*ledger.Sighting{{Start: w.start + 3*hourS, End: w.start + 4*hourS}, {Satellite: 1, Start: w.start + hourS, End: w.start + 2*hourS}}
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request, Sightings: sightings}}}).Err)
	revocation := w.motion(msg.Motion_REVOKE, 0)
	revocation.Satellites = []int32{0}
	w.carry(revocation)
	for w.now < request.NotAfter {
		w.now += 300
		w.tick(0)
	}
	if o := w.archive(0).Find("a"); o.State != msg.State_EXPIRED || o.Reason == msg.Reason_REVOKED {
		t.Errorf("it is %s %s", o.State.Word(), o.Reason.Word())
	}
}

// The leader saw that someone was missing for one of its sightings. But the ledger names nobody for an order that is queued for quota.
func TestAnOrderThatLacksQuotaIsQueuedAtTheLeadersFirstWord(t *testing.T) {
	for _, queue := range []bool{true, false} {
		w := newWorld(t)
		r := &ledger.Request{Id: "a", Target: new(msg.Point), DurationS: 1, EnergyJ: w.charter.Share(0, 0).EnergyJ + 1, Queue: queue}
		sightings := []*ledger.Sighting{{Start: w.start + 2*hourS, End: w.start + 3*hourS}}
		turn := w.do(0, &ledger.Command{Does: &ledger.Command_Admit{Admit: &ledger.Admit{Request: r, Sightings: sightings}}}).Waits
		w.do(0, &ledger.Command{Does: &ledger.Command_Decide{Decide: &ledger.Decide{Turn: turn, Sightings: sightings, Retryable: true}}})
		o := w.archive(0).Find("a")
		if queued := o.GetState() == msg.State_QUEUED && o.Reason == msg.Reason_NO_ENERGY; queued != queue || w.nations[0].Waitlist().Has(turn) == queue {
			t.Errorf("with queue %v, the order is %v", queue, o)
		}
	}
}
