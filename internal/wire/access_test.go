package wire

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/platform/replica/replicapb"
	"accord.example/boreal/internal/world/msg"
)

// raw is a message that is sent as it is.
type raw []byte

func (r raw) MarshalVT() ([]byte, error) { return r, nil }

var services = []*grpc.ServiceDesc{
	&Partner_ServiceDesc, &Sibling_ServiceDesc, &Mirror_ServiceDesc, &replicapb.Replica_ServiceDesc, &Station_ServiceDesc, &Satellite_ServiceDesc,
}

// serveAll has a process serve every method, with handlers that decode a chunk and then answer
// AlreadyExists. One that is given no bytes says so on parked, and waits instead.
func (a testAccord) serveAll(id Identity) (methods []string, parked <-chan bool) {
	e, waiting := a.endpoint(id, ""), make(chan bool, 1000)
	listener, err := e.Listen("127.0.0.1:0")
	if err != nil {
		a.Fatal(err)
	}
	address := listener.Addr().String()
	a.charter.Nations[0].Replicas[0].Address, a.charter.Stations[0].Address, a.charter.Satellites[0].Address = address, address, address
	handle := func(ctx context.Context, read func(any) error) error {
		chunk := new(msg.Chunk)
		if err := read(chunk); err != nil {
			return err
		}
		if chunk.SizeVT() == 0 {
			waiting <- true
			<-ctx.Done()
		}
		return status.Error(codes.AlreadyExists, "served")
	}
	s := e.NewServer()
	for _, real := range services {
		service := &grpc.ServiceDesc{ServiceName: real.ServiceName}
		for _, m := range real.Methods {
			m.Handler = func(_ any, ctx context.Context, read func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
				return nil, handle(ctx, read)
			}
			service.Methods, methods = append(service.Methods, m), append(methods, "/"+real.ServiceName+"/"+m.MethodName)
		}
		for _, m := range real.Streams {
			m.Handler = func(_ any, stream grpc.ServerStream) error { return handle(stream.Context(), stream.RecvMsg) }
			service.Streams, methods = append(service.Streams, m), append(methods, "/"+real.ServiceName+"/"+m.StreamName)
		}
		s.RegisterService(service, nil)
	}
	go s.Serve(listener)
	a.Cleanup(s.Stop)
	return methods, waiting
}

func (a testAccord) invoke(conn *grpc.ClientConn, method string, message raw) error {
	return conn.Invoke(a.Context(), method, message, new(msg.Chunk), grpc.WaitForReady(true))
}

// garbage can't be decoded, so an answer other than Internal shows that nobody tried.
var garbage = raw{0xff}

func TestOnlyTheRightCallersMessagesAreDecoded(t *testing.T) {
	a := newTestAccord(t)
	sibling, station, satellite := Identity{Replica, 0, 1}, Identity{Station, 0, 0}, Identity{Satellite, 0, 0}
	allowed := func(from, to Identity, method string) bool {
		switch service, _, _ := strings.Cut(method[strings.LastIndex(method, ".")+1:], "/"); service {
		case "Station":
			return to == station && from.Role == Replica
		case "Satellite":
			return to == satellite && from == station
		case "Partner":
			return to == server && (from == partner || from == sibling && method == Partner_Follow_FullMethodName)
		}
		return to == server && from == sibling
	}
	for _, to := range []Identity{server, station, satellite} {
		methods, _ := a.serveAll(to)
		for _, from := range []Identity{sibling, partner, station, satellite} {
			conn, err := a.endpoint(from, "").Dial(to)
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			for _, method := range methods {
				want := map[bool]codes.Code{true: codes.Internal, false: codes.PermissionDenied}[allowed(from, to, method)]
				if err := a.invoke(conn, method, garbage); status.Code(err) != want {
					t.Errorf("%v calls %s at %v: %v, want %v", from, method, to, err, want)
				}
			}
		}
	}
}

func TestAMessageIsBoundedByWhoSendsIt(t *testing.T) {
	a := newTestAccord(t)
	a.serveAll(server)
	sized := func(bytes int) raw { return msg.Encode(&msg.Chunk{Previous: make([]byte, bytes-4)}) }
	abroad, home := a.dial(a.endpoint(partner, "")), a.dial(a.endpoint(Identity{Replica, 0, 1}, ""))
	for _, c := range []struct {
		from    *grpc.ClientConn
		message raw
		want    string
	}{
		{abroad, sized(256 << 10), "served"},
		{abroad, sized(256<<10 + 1), "larger than max"},
		{home, sized(4 << 20), "served"},
		{abroad, bytes.Repeat(msg.Encode(&msg.Chunk{Entries: [][]byte{{}}}), 128<<10), msg.ErrTooManyParts.Error()},
	} {
		if err := a.invoke(c.from, Partner_Follow_FullMethodName, c.message); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("a message of %d bytes: %v, want %q", len(c.message), err, c.want)
		}
	}
}

func TestACallersOpenCallsAreBoundedAcrossItsConnections(t *testing.T) {
	a := newTestAccord(t)
	_, parked := a.serveAll(server)
	greedy, method := a.endpoint(partner, ""), Partner_Borrow_FullMethodName
	first, second := a.dial(greedy), a.dial(greedy)
	for range accessOf(a.charter, partnerToReplica).calls[method] {
		go a.invoke(first, method, nil)
		<-parked
	}
	if err := a.invoke(second, method, garbage); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("a call too many: %v", err)
	}
	if err := a.invoke(second, Partner_Follow_FullMethodName, garbage); status.Code(err) != codes.Internal {
		t.Errorf("a call of another method: %v", err)
	}
	if err := a.invoke(a.dial(a.endpoint(Identity{Replica, 1, 0}, "")), method, garbage); status.Code(err) != codes.Internal {
		t.Errorf("another caller's call: %v", err)
	}
	first.Close()
	for status.Code(a.invoke(second, method, garbage)) == codes.ResourceExhausted { // until the ended calls no longer count
	}
}
