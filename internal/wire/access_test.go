package wire

import (
	"bytes"
	"context"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/world/msg"
)

// A lender answers any ask, and holds each stream open.
type lender struct{ UnimplementedPartnerServer }

func (lender) Borrow(context.Context, *msg.Ask) (*Taken, error) { return new(Taken), nil }

func (lender) Follow(_ *Cursor, stream grpc.ServerStreamingServer[msg.Chunk]) error {
	err := stream.Send(new(msg.Chunk))
	<-stream.Context().Done()
	return err
}

// serveLender holds callers to their real accesses.
func (a testAccord) serveLender() (refused <-chan Identity) {
	e := a.endpoint(server, "")
	e.accesses = accesses
	listener, err := e.Listen("127.0.0.1:0")
	if err != nil {
		a.Fatal(err)
	}
	a.charter.Nations[0].Replicas[0].Address = listener.Addr().String()
	s := e.NewServer()
	callers := make(chan Identity, 8)
	s.Refused = func(caller Identity, _ error) { callers <- caller }
	RegisterPartnerServer(s, lender{})
	RegisterSiblingServer(s, doorman{callers: make(chan Identity, 1)})
	go s.Serve(listener)
	a.Cleanup(s.Stop)
	return callers
}

type rawBytes []byte

func (r rawBytes) MarshalVT() ([]byte, error) { return r, nil }
func (r rawBytes) UnmarshalVT([]byte) error   { return nil }

func emptyWants(count int) rawBytes { return bytes.Repeat([]byte{1<<3 | 2, 0}, count) }

func TestACallerIsCheckedBeforeItsMessageIsDecoded(t *testing.T) {
	a := newTestAccord(t)
	a.serveLender()
	for _, c := range []struct {
		from   Identity
		method string
		want   codes.Code
	}{
		{Identity{Station, 0, 0}, Partner_Borrow_FullMethodName, codes.PermissionDenied},
		{Identity{Satellite, 0, 0}, Partner_Borrow_FullMethodName, codes.PermissionDenied},
		{partner, Sibling_Time_FullMethodName, codes.PermissionDenied},
		{partner, Partner_Borrow_FullMethodName, codes.Internal},
		{Identity{Replica, 0, 1}, Sibling_Time_FullMethodName, codes.Internal},
	} {
		undecodable := rawBytes{0xff}
		err := a.dial(a.endpoint(c.from, "")).Invoke(t.Context(), c.method, undecodable, new(Taken), grpc.WaitForReady(true))
		if status.Code(err) != c.want {
			t.Errorf("%v called %s, and got %v; want %v", c.from, c.method, err, c.want)
		}
	}
}

func TestNoKeyFillsAReplicasMemoryWithOneCall(t *testing.T) {
	a := newTestAccord(t)
	refused := a.serveLender()
	for _, c := range []struct {
		from  Identity
		wants int
		why   string
	}{
		{Identity{Station, 1, 1}, MaxMessageBytes/2 - 8, "may not call"},
		{partner, MaxMessageBytes/2 - 8, "larger than max"},
		{partner, msg.MaxParts, msg.ErrTooManyParts.Error()},
	} {
		conn, ask := a.dial(a.endpoint(c.from, "")), emptyWants(c.wants)
		err := conn.Invoke(t.Context(), Partner_Borrow_FullMethodName, ask, new(Taken), grpc.WaitForReady(true))
		if err == nil || !strings.Contains(err.Error(), c.why) {
			t.Errorf("%d wants from %v gave %v; want %q", c.wants, c.from, err, c.why)
		} else if blamed := <-refused; blamed != c.from {
			t.Errorf("%v was blamed for a call from %v", blamed, c.from)
		}
	}
}

func TestOneCallerCannotKeepCallsOpenWithoutEnd(t *testing.T) {
	a := newTestAccord(t)
	a.serveLender()
	follow := func(conn *grpc.ClientConn) error {
		stream, err := NewPartnerClient(conn).Follow(t.Context(), new(Cursor), grpc.WaitForReady(true))
		if err == nil {
			_, err = stream.Recv()
		}
		return err
	}
	greedy, access := a.endpoint(partner, ""), accesses[partnerToReplica]
	conn := a.dial(greedy)
	for range access.calls + access.streamsPerNation*len(a.charter.Nations) {
		if err := follow(conn); err != nil {
			t.Fatal(err)
		}
	}
	if err := follow(a.dial(greedy)); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("a stream too many, on another connection, gave %v", err)
	}
	if _, err := NewPartnerClient(conn).Borrow(t.Context(), new(msg.Ask)); err != nil {
		t.Errorf("its streams kept it from borrowing: %v", err)
	}
	if err := follow(a.dial(a.endpoint(Identity{Replica, partner.Nation, 0}, ""))); err != nil {
		t.Errorf("another caller was shut out: %v", err)
	}
}
