package feed

import (
	"google.golang.org/grpc"

	"accord.example/boreal/internal/world/msg"
)

// line returns the connection to a source. Siblings are numbered without this replica.
func (f *Feed) line(kind msg.Log, to source) *grpc.ClientConn {
	if to.nation == f.self.Nation {
		return f.siblings[to.replica]
	}
	return f.lines[kind][to.nation][to.replica]
}

func (f *Feed) eachLine(do func(*grpc.ClientConn)) {
	for _, line := range f.siblings {
		do(line)
	}
	for _, nations := range f.lines {
		for _, replicas := range nations {
			for _, line := range replicas {
				do(line)
			}
		}
	}
}
