// Package backup reads and writes the framing of a nation's backup, which proves its own end.
//
// The stream is a line with its format, then blocks, then an empty block. A block is its length, its bytes, and a checksum
// that runs on from the block before, so none can be dropped or moved. Replicas send each other snapshots in the same form.
package backup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

const (
	firstLine = "boreal replica backup %04d\n"
	// MaxBlockBytes is the most that a block may hold.
	MaxBlockBytes = 64 << 20
)

var (
	// ErrCutShort means that a backup ends before its last block.
	ErrCutShort = errors.New("the backup is cut short")
	// ErrNotABackup means that a stream begins as no backup does.
	ErrNotABackup = errors.New("this is not a replica's backup")
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Writer frames blocks. It passes each on in one write.
type Writer struct {
	to    io.Writer
	sum   uint32
	frame []byte
}

// NewWriter begins a stream of a format.
func NewWriter(to io.Writer, format int) (*Writer, error) {
	_, err := fmt.Fprintf(to, firstLine, format)
	return &Writer{to: to}, err
}

// WriteBlock adds a block. An empty one ends the stream.
func (w *Writer) WriteBlock(block []byte) error {
	if len(block) > MaxBlockBytes {
		return fmt.Errorf("a block of %d bytes is too large for a backup", len(block))
	}
	w.sum = crc32.Update(w.sum, castagnoli, block)
	w.frame = append(binary.BigEndian.AppendUint32(w.frame[:0], uint32(len(block))), block...)
	w.frame = binary.BigEndian.AppendUint32(w.frame, w.sum)
	_, err := w.to.Write(w.frame)
	return err
}

// A Reader checks blocks as it reads them. It reads nothing beyond the stream's end.
type Reader struct {
	Format int // of what the blocks hold

	from   io.Reader
	sum    uint32
	buffer []byte
}

// NewReader reads a stream's first line.
func NewReader(from io.Reader) (*Reader, error) {
	r := &Reader{from: from}
	if err := r.fill(len(fmt.Sprintf(firstLine, 0))); err != nil {
		return nil, err
	}
	if _, err := fmt.Sscanf(string(r.buffer), firstLine, &r.Format); err != nil {
		return nil, ErrNotABackup
	}
	return r, nil
}

// EachBlock lends the blocks to visit, in turn. It returns nil only if the whole stream was there, and sound.
func (r *Reader) EachBlock(visit func(block []byte) error) error {
	for {
		if err := r.fill(4); err != nil {
			return err
		}
		size := binary.BigEndian.Uint32(r.buffer)
		if size > MaxBlockBytes {
			return fmt.Errorf("the backup is damaged: a block claims %d bytes", size)
		}
		if err := r.fill(int(size) + 4); err != nil {
			return err
		}
		if r.sum = crc32.Update(r.sum, castagnoli, r.buffer[:size]); r.sum != binary.BigEndian.Uint32(r.buffer[size:]) {
			return errors.New("the backup is damaged: a checksum is wrong")
		}
		if size == 0 {
			return nil
		}
		if err := visit(r.buffer[:size]); err != nil {
			return err
		}
	}
}

func (r *Reader) fill(size int) error {
	r.buffer = slices.Grow(r.buffer[:0], size)[:size]
	if _, err := io.ReadFull(r.from, r.buffer); err != nil {
		return fmt.Errorf("%w: %w", ErrCutShort, err)
	}
	return nil
}

// Check reads a backup to its end, and fails unless it is whole.
func Check(from io.Reader) error {
	r, err := NewReader(from)
	if err != nil {
		return err
	}
	return r.EachBlock(func([]byte) error { return nil })
}
