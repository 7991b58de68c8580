package replica

// A replica of wire 13 sends and takes a snapshot in one gRPC stream, which starts afresh after a break.

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"accord.example/boreal/internal/platform/replica/replicapb"
)

const (
	chunkBytes = 512 << 10
	// Such a transfer ends when one side has been silent this long.
	senderSilence   = 30 * time.Second
	receiverSilence = 5 * time.Second
)

func (l *loop) sendToWire13(ctx context.Context, to *peer, first *replicapb.Chunk) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(senderSilence, cancel)
	defer watchdog.Stop()
	stream, err := to.client.Install(ctx)
	if err != nil {
		return err
	}
	if err = stream.Send(first); err == nil {
		err = l.disk.writeState(ctx, chunkWriter{stream, watchdog})
	}
	if err == nil || errors.Is(err, io.EOF) { // EOF: the receiver has ended the call, and says why
		_, err = stream.CloseAndRecv()
	}
	return err
}

type chunkWriter struct {
	stream   replicapb.Replica_InstallClient
	watchdog *time.Timer
}

func (w chunkWriter) Write(p []byte) (int, error) {
	for data := range slices.Chunk(p, chunkBytes) {
		w.watchdog.Reset(senderSilence)
		if err := w.stream.Send(&replicapb.Chunk{Data: slices.Clone(data)}); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// Install receives a snapshot.
func (s service) Install(stream replicapb.Replica_InstallServer) error {
	from, err := s.caller(stream.Context())
	if err != nil {
		return err
	}
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	// Recv can't be interrupted, but a pipe can.
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { writer.CloseWithError(s.copyChunks(writer, stream)) }()
	if err := s.r.install(stream.Context(), from, first, reader, &arrival{term: first.Term, abandon: func() { reader.Close() }}); err != nil {
		return err
	}
	return stream.SendAndClose(new(replicapb.Done))
}

func (s service) copyChunks(to *io.PipeWriter, stream replicapb.Replica_InstallServer) error {
	watchdog := time.AfterFunc(receiverSilence, func() { to.CloseWithError(errors.New("the sender has gone silent")) })
	defer watchdog.Stop()
	for {
		chunk, err := stream.Recv()
		if err != nil {
			return err
		}
		watchdog.Stop()
		select {
		case <-s.r.stopped:
			return errStopped
		default:
		}
		if _, err := to.Write(chunk.Data); err != nil {
			return err
		}
		watchdog.Reset(receiverSilence)
	}
}
