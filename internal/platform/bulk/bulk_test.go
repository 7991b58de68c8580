package bulk

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/lab/memnet"
)

const patience = 20 * time.Second

// dialOver serves one method beyond a link, and begins a transfer. The server can be replaced, as by a restart.
func dialOver(t *testing.T, link *memnet.Link, transfers **Server, serve func(context.Context, *Conn) error) *Conn {
	const windowBytes = 4 << 20
	var network memnet.Network
	listener, err := network.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer(grpc.StaticStreamWindowSize(windowBytes), grpc.StaticConnWindowSize(4*windowBytes),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			return (*transfers).Serve(&grpc.GenericServerStream[Part, Part]{ServerStream: stream}, patience, serve)
		}))
	go server.Serve(listener)
	client, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(4*windowBytes),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := network.Dial(ctx, address)
			if err != nil {
				return nil, err
			}
			return link.Over(conn), nil
		}))
	if err != nil {
		t.Fatal(err)
	}
	conn := Dial(t.Context(), patience, func(ctx context.Context, _ ...grpc.CallOption) (grpc.BidiStreamingClient[Part, Part], error) {
		stream, err := client.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, "/test/Carry")
		return &grpc.GenericClientStream[Part, Part]{ClientStream: stream}, err
	})
	first := *transfers
	t.Cleanup(func() { conn.Close(); client.Close(); server.Stop(); first.Close(); link.Break() })
	return conn
}

func sending(data []byte) func(context.Context, *Conn) error {
	return func(_ context.Context, conn *Conn) error {
		_, err := conn.Write(data)
		return err
	}
}

func random(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func TestATransferFillsTheLinkAndNotItsQueue(t *testing.T) {
	for _, link := range []*memnet.Link{
		{RoundTrip: 600 * time.Millisecond, BitsS: 384e3}, {RoundTrip: 4 * time.Millisecond, BitsS: 384e3}, {RoundTrip: 600 * time.Millisecond, BitsS: 4e6},
	} {
		t.Run(fmt.Sprint(link.RoundTrip, link.BitsS), func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				const needs = 40 * time.Second
				data, began := random(link.BitsS/8*int(needs.Seconds())), time.Now()
				got, err := io.ReadAll(dialOver(t, link, new(new(Server)), sending(data)))
				used := needs.Seconds() / time.Since(began).Seconds()
				t.Logf("it used %.0f%% of the link, and the queue came to %v", 100*used, link.LongestQueue())
				if err != nil || !bytes.Equal(got, data) || used < 0.8 || link.LongestQueue() > 2*time.Second {
					t.Errorf("%d bytes of %d came (%v)", len(got), len(data), err)
				}
			})
		})
	}
}

func TestATransferGoesOnFromWhereItBrokeInBothDirections(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		link, data := &memnet.Link{RoundTrip: 600 * time.Millisecond, BitsS: 384e3}, random(1<<20)
		conn := dialOver(t, link, new(new(Server)), func(_ context.Context, conn *Conn) error {
			_, err := io.CopyN(conn, conn, int64(len(data)))
			return err
		})
		go conn.Write(data)
		for at := 5 * time.Second; at < time.Minute; at += 4321 * time.Millisecond {
			defer time.AfterFunc(at, link.Break).Stop()
		}
		began, got := time.Now(), make([]byte, len(data))
		if _, err := io.ReadFull(conn, got); err != nil || !bytes.Equal(got, data) || time.Since(began) > 3*link.Needs(len(data)) {
			t.Errorf("after %v the echo differs or is late (%v)", time.Since(began), err)
		}
	})
}

func TestATransferThatCannotGoOnFailsAndDoesNotPassForWhole(t *testing.T) {
	stall := func(ctx context.Context, _ *Conn) error { <-ctx.Done(); return context.Cause(ctx) }
	for name, c := range map[string]struct {
		serve   func(context.Context, *Conn) error
		restart bool
		want    codes.Code
	}{
		"the server restarts": {sending(random(1 << 20)), true, codes.NotFound},
		"the server stalls":   {stall, false, codes.DeadlineExceeded},
		"the server refuses":  {func(context.Context, *Conn) error { return status.Error(codes.Unavailable, "not now") }, false, codes.Aborted},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				link, transfers := &memnet.Link{RoundTrip: time.Millisecond, BitsS: 384e3}, new(Server)
				conn := dialOver(t, link, &transfers, c.serve)
				if c.restart {
					_, _ = io.CopyN(io.Discard, conn, 1<<16)
					transfers = new(Server)
					link.Break()
				}
				if _, err := io.ReadAll(conn); status.Code(err) != c.want {
					t.Errorf("it ends with %v", err)
				}
			})
		})
	}
}
