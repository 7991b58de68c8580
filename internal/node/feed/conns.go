package feed

import (
	"google.golang.org/grpc"

	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// A sourceConn is a connection to a source.
type sourceConn struct {
	wire.PartnerClient
	mirror     wire.MirrorClient // only a sibling serves it
	inflow     *wire.Inflow
	challenges *challenges
	channel    *channel // nil for a call that is carried
}

func (f *Feed) newSourceConn(conn grpc.ClientConnInterface, inflow *wire.Inflow) *sourceConn {
	return &sourceConn{PartnerClient: wire.NewPartnerClient(conn), mirror: wire.NewMirrorClient(conn), inflow: inflow, challenges: newChallenges(len(f.tracks))}
}

// dial returns a line to each of a nation's replicas but this one.
func (f *Feed) dial(nation int) (lines []*sourceConn, err error) {
	for replica := range f.config.Charter.Nations[nation].Replicas {
		to, inflow := wire.Identity{Role: wire.Replica, Nation: nation, Index: replica}, new(wire.Inflow)
		if to == f.self {
			continue
		}
		c := &channel{dial: func() (*grpc.ClientConn, error) {
			return f.config.Endpoint.DialOver(f.config.Endpoint.Path(to), to, inflow)
		}}
		if c.conn, err = c.dial(); err != nil {
			return nil, err
		}
		line := f.newSourceConn(c, inflow)
		line.channel, f.dialled, lines = c, append(f.dialled, c), append(lines, line)
	}
	return lines, nil
}

func (f *Feed) dialAll() (err error) {
	f.leaders = make([]*sourceConn, len(f.tracks))
	for kind := range f.lines {
		f.lines[kind] = make([][]*sourceConn, len(f.tracks))
	}
	for _, nation := range f.partners() {
		for kind := range f.lines {
			if f.lines[kind][nation], err = f.dial(nation); err != nil {
				return err
			}
		}
		f.tracks[nation][msg.Log_CLAIMS].replica.Store(int32(f.firstSource(nation)))
		if f.config.Leader != nil {
			f.leaders[nation] = f.newSourceConn(f.config.Leader(nation))
		}
	}
	f.siblings, err = f.dial(f.self.Nation)
	return err
}

// line returns the connection to a source of a log. Siblings are numbered without this replica.
func (f *Feed) line(log chain.Log, to source) *sourceConn {
	switch {
	case to.nation != f.self.Nation:
		return f.lines[log.Kind][to.nation][to.replica]
	case log.Kind == msg.Log_AUTHORITY:
		return f.leaders[log.Nation]
	}
	return f.siblings[to.replica]
}

// sender returns the nation that answers for what a source of a log sends. A call that is carried to the
// owner's leader has TLS from end to end, so whoever carried it is not to blame.
func (f *Feed) sender(log chain.Log, from source) int {
	if f.line(log, from) == f.leaders[log.Nation] {
		return log.Nation
	}
	return from.nation
}
