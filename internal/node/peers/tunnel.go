package peers

import (
	"context"
	"net"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"accord.example/boreal/internal/wire"
)

// parcelBytes holds a whole TLS record.
const parcelBytes = 17 << 10

// tunnel returns a path through the replica at a connection's end.
func tunnel(through grpc.ClientConnInterface, to wire.Identity) wire.Path {
	first := &wire.Parcel{About: &wire.Parcel_ToLeader{ToLeader: &wire.Leader{Nation: int32(to.Nation), Replica: int32(to.Index)}}}
	if to.Role == wire.Station {
		first.About = &wire.Parcel_ToStation{ToStation: int32(to.Index)}
	}
	return func(dialling context.Context) (net.Conn, error) {
		ctx, hangUp := context.WithCancel(context.Background())
		defer context.AfterFunc(dialling, hangUp)()
		stream, err := wire.NewRouteClient(through).Carry(ctx)
		if err == nil {
			_ = stream.Send(first) // Recv says why that failed
			_, err = stream.Recv()
		}
		if err != nil {
			hangUp()
			return nil, err
		}
		near, far := net.Pipe()
		go func() {
			defer hangUp()
			splice(stream, far, rate.NewLimiter(rate.Inf, 0))
		}()
		return near, nil
	}
}

// A parcelStream is either end of Route.Carry.
type parcelStream interface {
	Context() context.Context
	Send(*wire.Parcel) error
	Recv() (*wire.Parcel, error)
}

// splice copies both ways until either ends, and closes conn. The caller must then end the stream.
func splice(stream parcelStream, conn net.Conn, pace *rate.Limiter) {
	const leastBytes = 1 << 10 // what a parcel costs, however small
	defer conn.Close()
	ctx, end := context.WithCancel(stream.Context())
	paced := func(bytes int) bool { return pace.WaitN(ctx, max(bytes, leastBytes)) == nil }
	go func() {
		defer end()
		for {
			parcel, err := stream.Recv()
			if err != nil || !paced(len(parcel.GetData())) {
				return
			}
			if _, err := conn.Write(parcel.GetData()); err != nil {
				return
			}
		}
	}()
	go func() {
		defer end()
		for buffer := make([]byte, parcelBytes); ; {
			n, err := conn.Read(buffer)
			if err != nil || !paced(n) || stream.Send(&wire.Parcel{About: &wire.Parcel_Data{Data: buffer[:n]}}) != nil {
				return
			}
		}
	}()
	<-ctx.Done()
}
