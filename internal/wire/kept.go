package wire

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"iter"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"accord.example/boreal/internal/platform/bulk"
	"accord.example/boreal/internal/platform/spool"
	"accord.example/boreal/internal/world/msg"
)

// Kept serves the method of that name.
func (k *Keeper) Kept(ctx context.Context, request *KeptRequest) (*KeptPieces, error) {
	kept, enoughBytes, moved := new(KeptPieces), int(min(cmp.Or(request.EnoughBytes, keptBytes), keptBytes)), false
	err := k.with(ctx, enoughBytes+int(min(request.Landmark.GetBytes(), spool.MaxRecordBytes)), func(from *shelf) error {
		s := from.spool
		if want := request.Landmark; want != nil {
			record, err := s.Before(request.Cursor, int(want.Bytes))
			if moved = record == nil || !bytes.Equal(landmarkOf(record).Digest, want.Digest); moved {
				return err
			}
		}
		records, cursor, err := s.Read(request.Cursor, enoughBytes)
		kept.Cursor, kept.End = cursor, s.End()
		for _, record := range records {
			piece := new(Piece)
			err = errors.Join(err, piece.UnmarshalVT(record))
			kept.Pieces, piece.Earlier = append(append(kept.Pieces, piece.Earlier...), piece), nil
		}
		if last := len(records) - 1; last >= 0 && records[last] != nil {
			kept.Landmark = landmarkOf(records[last])
		}
		return err
	})
	if err == nil && moved {
		err = status.Error(codes.NotFound, "the keeper no longer has the copy that was being read")
	}
	return kept, err
}

func landmarkOf(record []byte) *Landmark {
	digest := sha256.Sum256(record)
	return &Landmark{Bytes: uint32(len(record)), Digest: digest[:16]}
}

// ServeKept serves KeptAll, with the function that serves Kept.
func ServeKept(stream grpc.BidiStreamingServer[KeptRequest, KeptBytes], read func(context.Context, *KeptRequest) (*KeptPieces, error)) error {
	var next *KeptRequest
	for unsent := []byte(nil); ; {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		next = cmp.Or(next, request)
		size := min(int(request.EnoughBytes), keptBytes)
		for more := true; more && len(unsent) < size; {
			next.EnoughBytes = uint32(size)
			kept, err := read(stream.Context(), next)
			if err != nil {
				return err
			}
			unsent, next, more = protowire.AppendBytes(unsent, msg.Encode(kept)), &KeptRequest{Cursor: kept.Cursor}, len(kept.Pieces) > 0
		}
		size = min(size, len(unsent))
		if err := stream.Send(&KeptBytes{Data: unsent[:size]}); err != nil {
			return err
		}
		unsent = unsent[size:]
	}
}

// ReadKept yields a keeper's answers from a cursor on, until the caller has had enough or one fails. Each may take as long as
// patience. The first comes by itself, since there is often no more. For the rest, enough is asked for to fill the link.
func ReadKept(ctx context.Context, client KeeperClient, cursor uint64, landmark *Landmark, patience time.Duration) iter.Seq2[*KeptPieces, error] {
	return func(yield func(*KeptPieces, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		r := &keptReader{client: client, cursor: cursor, landmark: landmark}
		for read := r.call; ; read = r.receive {
			watchdog := time.AfterFunc(patience, cancel)
			kept, err := read(ctx)
			if watchdog.Stop(); !yield(kept, err) || err != nil {
				return
			}
			r.cursor, r.landmark = kept.Cursor, kept.Landmark
		}
	}
}

type keptReader struct {
	client   KeeperClient
	cursor   uint64
	landmark *Landmark
	wire13   bool // the keeper has no KeptAll

	stream grpc.BidiStreamingClient[KeptRequest, KeptBytes]
	window bulk.Window
	unread []byte
}

func (r *keptReader) call(ctx context.Context) (*KeptPieces, error) {
	const firstBytes = 16 << 10
	return r.client.Kept(ctx, &KeptRequest{Cursor: r.cursor, Landmark: r.landmark, EnoughBytes: firstBytes})
}

func (r *keptReader) receive(ctx context.Context) (_ *KeptPieces, err error) {
	if r.stream == nil {
		if r.stream, err = r.client.KeptAll(ctx); err != nil {
			return nil, err
		}
	}
	for !r.wire13 {
		if encoded, n := protowire.ConsumeBytes(r.unread); n >= 0 {
			kept := new(KeptPieces)
			r.unread = r.unread[n:]
			return kept, msg.Decode(encoded, kept)
		} else if len(r.unread) > MaxAnswerBytes {
			return nil, errors.New("the keeper's answer is too large")
		}
		for room := r.window.Room(); room > 0; room = r.window.Room() {
			_ = r.stream.Send(&KeptRequest{Cursor: r.cursor, Landmark: r.landmark, EnoughBytes: uint32(room)}) // if that fails, Recv says why
			r.window.Sent(room)
		}
		some, err := r.stream.Recv()
		if r.wire13 = status.Code(err) == codes.Unimplemented; err != nil && !r.wire13 {
			return nil, err
		}
		r.window.Arrived(len(some.GetData()))
		r.unread = append(r.unread, some.GetData()...)
	}
	return r.call(ctx)
}
