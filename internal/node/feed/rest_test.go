package feed

import (
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/connectivity"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/platform/bubble"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// countClaims returns a function that says how many chunks of nation 1's claims each replica of nation 0 is sent in the next ten seconds.
func (r *rig) countClaims(change func(*wire.Cursor)) (count func() [3]int32) {
	var sent [3]atomic.Int32
	for _, source := range r.nations[1].replicas {
		source.lie.Store(new(func(cursor *wire.Cursor, stream chunkStream) error {
			change(cursor)
			reader, _ := wire.Caller(stream.Context())
			return source.Feed.Follow(cursor, tampering{stream, func(*msg.Chunk) {
				if reader.Nation == 0 && cursor.Nation == 1 && cursor.Log == msg.Log_CLAIMS {
					sent[reader.Index].Add(1)
				}
			}})
		}))
	}
	return func() (counts [3]int32) {
		time.Sleep(5*time.Second + time.Millisecond)
		for i := range sent {
			sent[i].Store(0)
		}
		time.Sleep(10 * time.Second)
		for i := range sent {
			counts[i] = sent[i].Load()
		}
		return counts
	}
}

func TestOnlyAReaderThatDoesNotLeadIsSentClaimsSeldom(t *testing.T) {
	for knowsRests, most := range map[bool]int32{true: 13, false: 50} {
		bubble.Test(t, func(t *testing.T) {
			r := newRig(t, charter.Size{Nations: 2, Replicas: 3}, usual)
			count := r.countClaims(func(cursor *wire.Cursor) { cursor.KnowsRests = cursor.KnowsRests && knowsRests })
			r.startAll()
			if sent := count(); sent[0] > most || sent[0] < most-1 || sent[2] != 50 {
				t.Errorf("with rests known (%v), a follower was sent %d chunks and the leader %d", knowsRests, sent[0], sent[2])
			}
			follower := r.nations[0].replicas[0]
			for range 500 {
				if time.Sleep(10 * time.Millisecond); !follower.Partner(1).Claims.Direct || !follower.onTime(1, time.Now()) || len(follower.Confirmed()) != 1 {
					t.Fatal("a follower took a rest for silence")
				}
			}
		})
	}
}

func TestAReaderThatRelaysIsSentClaimsAtEveryBeat(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 2, Replicas: 3}, usual)
		count := r.countClaims(func(*wire.Cursor) {})
		for _, source := range r.nations[1].replicas {
			serve := *source.lie.Load()
			source.lie.Store(new(func(cursor *wire.Cursor, stream chunkStream) error {
				if reader, _ := wire.Caller(stream.Context()); reader.Index == 2 {
					return errNotCurrent
				}
				return serve(cursor, stream)
			}))
		}
		r.startAll()
		if sent := count(); max(sent[0], sent[1]) != 50 || !r.leader(0).Hears(1) {
			t.Errorf("the leader's siblings were sent %v chunks", sent[:2])
		}
	})
}

func TestABurstOfClaimsIsConfirmedWithoutARest(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 2, Replicas: 3}, usual).startAll()
		time.Sleep(3 * time.Second)
		for round := range uint64(8) {
			r.write(1, func(s store.Store) {
				var burst []*msg.Claim
				for i := range uint64(3 * restChanges) {
					burst = append(burst, &msg.Claim{Order: 1 + round<<16 + i, Start: int64(100 + i), DurationS: 1, EnergyJ: 1000, State: msg.State_ACCEPTED})
				}
				claims(1).AppendClaims(s, burst)
				r.nations[1].changes.Add(int64(len(burst)))
			})
			time.Sleep(2*heartbeatEvery + 2*usual.RTT)
			for i, replica := range r.nations[1].replicas {
				if confirmed := replica.Confirmed()[0]; confirmed != replica.OwnClaims() {
					t.Fatalf("in round %d replica %d has %d of %d entries confirmed", round, i, confirmed, replica.OwnClaims())
				}
			}
			time.Sleep(time.Second + 130*time.Millisecond) // so that the rounds meet the rests at any point
		}
	})
}

// connected counts the lines to a partner's replicas that are ready for a call.
func (f *Feed) connected(nation int, kind msg.Log) (count int) {
	for _, line := range f.lines[kind][nation] {
		line.channel.mu.Lock()
		if line.channel.conn.GetState() == connectivity.Ready {
			count++
		}
		line.channel.mu.Unlock()
	}
	return count
}

func TestOnlyASourceAndItsSpareStayConnected(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 2, Replicas: 3}, usual).startAll()
		heal := r.cut(0, 1, links.Reset) // after which all have been dialled
		time.Sleep(3 * time.Second)
		heal()
		time.Sleep(2 * unusedFor)
		follower, leader := r.nations[0].replicas[0], r.leader(0)
		if have := [...]int{follower.connected(1, msg.Log_CLAIMS), follower.connected(1, msg.Log_AUTHORITY), leader.connected(1, msg.Log_AUTHORITY)}; have != [...]int{2, 1, 3} {
			t.Errorf("a follower's connections for claims and for authority, and a leader's for authority, are %v", have)
		}
		for i := range 3 { // each finds its spare ready, whichever it had turned to
			source := r.nations[1].replicas[i]
			source.adrift.Store(true)
			time.Sleep(heartbeatEvery + usual.RTT)
			r.announce(1, "news")
			took := r.until("the leader has the claim", func() bool { return leader.Used(1, 0, 0).Seconds == int64(i+1) })
			if took > heartbeatEvery+usual.RTT {
				t.Errorf("without replica %d the claim took %v", i, took)
			}
			source.adrift.Store(false)
			time.Sleep(2 * unusedFor)
		}
	})
}

func TestAReplicaThatHearsNobodyMakesFewCalls(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const nations, lasts = 12, 10 * time.Second
		r := newRig(t, charter.Size{Nations: nations, Replicas: 1}, links.Conditions{RTT: 10 * time.Millisecond})
		var calls [nations]atomic.Int32
		for n := range nations {
			r.leader(n).lie.Store(new(func(_ *wire.Cursor, stream chunkStream) error {
				reader, _ := wire.Caller(stream.Context())
				calls[reader.Nation].Add(1)
				return errNotCurrent
			}))
		}
		r.startAll()
		time.Sleep(lasts)
		if count := calls[0].Load(); count > 120*int32(lasts.Seconds()) {
			t.Errorf("it made %d calls in %v", count, lasts)
		}
		for n := range nations {
			r.leader(n).lie.Store(nil)
		}
		time.Sleep(time.Second)
		if behind := r.leader(0).Behind(); len(behind) > 0 {
			t.Errorf("a second after they came back, %v are not heard", behind)
		}
	})
}
