package recovery

import (
	"bytes"
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"

	"accord.example/boreal/internal/node/logship"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/keeperset"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const (
	// answerWithin is how long a station has to answer, with a handshake over a satellite link, and a large base to read back if it has just started.
	answerWithin = 10 * time.Second
	// After an answer, the stations that have never been called have restWithin more, and those that were silent before have againWithin.
	restWithin, againWithin = 3 * time.Second, time.Second
)

// keepers are the connections to a nation's stations.
type keepers struct {
	endpoint *wire.Endpoint
	conns    map[int32]*grpc.ClientConn
	silent   map[int32]bool // at the last call
}

// An answer is what one station showed.
type answer struct {
	station int32
	*wire.Newest
}

func newKeepers(endpoint *wire.Endpoint) *keepers {
	return &keepers{endpoint: endpoint, conns: map[int32]*grpc.ClientConn{}, silent: map[int32]bool{}}
}

func (k *keepers) close() {
	for _, conn := range k.conns {
		conn.Close()
	}
}

func (k *keepers) source(from answer) logship.Source {
	return logship.Source{LogKeeperClient: wire.NewLogKeeperClient(k.conns[from.station]), Held: from.Log}
}

// ask calls every station, with those of which their handshakes tell. The answers are in the order in which they came.
func (k *keepers) ask(ctx context.Context) (answers []answer) {
	for asked := (*charter.Charter)(nil); asked != k.endpoint.Charter(); {
		asked = k.endpoint.Charter()
		answers = k.call(ctx, keeperset.Stations(asked, k.endpoint.Self().Nation), func(int32) *wire.KeepRequest { return new(wire.KeepRequest) })
	}
	return answers
}

// claim returns those of some stations that now have a claim. Each takes it only in the place of the one that it last showed.
func (k *keepers) claim(ctx context.Context, last []answer, stations []int32, claim *msg.Signed) (claimed []int32) {
	answers := k.call(ctx, stations, func(station int32) *wire.KeepRequest {
		request := &wire.KeepRequest{Claim: claim}
		if i := slices.IndexFunc(last, func(a answer) bool { return a.station == station }); i >= 0 {
			request.KnowsClaim = last[i].Claim.GetSignature()
		}
		return request
	})
	for _, a := range answers {
		if bytes.Equal(a.Claim.GetSignature(), claim.Signature) {
			claimed = append(claimed, a.station)
		}
	}
	return claimed
}

// call waits long for a station that has answered before, and briefly for the rest, so that dead ones cost little.
func (k *keepers) call(ctx context.Context, stations []int32, request func(station int32) *wire.KeepRequest) (answers []answer) {
	came := make(chan answer, len(stations))
	someAnswer, noteAnswer := context.WithCancel(ctx)
	defer noteAnswer()
	for _, station := range stations {
		patience := answerWithin
		if k.silent[station] {
			patience = againWithin
		} else if k.conns[station] == nil {
			patience = restWithin
		}
		conn, err := k.dial(station)
		asking := request(station)
		go func() {
			ctx, cancel := context.WithTimeout(ctx, answerWithin)
			defer cancel()
			defer context.AfterFunc(someAnswer, func() { clock.Pause(ctx, patience); cancel() })()
			var newest *wire.Newest
			if err == nil {
				newest, _ = wire.NewStationClient(conn).Keep(ctx, asking) // whatever the failure, the station is then named as silent
			}
			came <- answer{station, newest}
		}()
	}
	for range stations {
		a := <-came
		if k.silent[a.station] = a.Newest == nil; a.Newest != nil {
			answers = append(answers, a)
			noteAnswer()
		}
	}
	return answers
}

func (k *keepers) dial(station int32) (conn *grpc.ClientConn, err error) {
	if conn = k.conns[station]; conn == nil {
		if conn, err = k.endpoint.Dial(wire.Identity{Role: wire.Station, Nation: k.endpoint.Self().Nation, Index: int(station)}); err == nil {
			k.conns[station] = conn
		}
	}
	return conn, err
}
