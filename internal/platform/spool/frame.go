package spool

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math"
	"os"

	"accord.example/boreal/internal/platform/durable"
)

// A record comes after its length and its checksum.
const headerBytes = 8

// Tests replace these with calls that fail.
var (
	syncFile    = func(file *os.File) error { return durable.Sync(file) }
	syncFolders = durable.SyncFoldersAbove
	readFile    = io.ReaderAt.ReadAt
)

func frame(record []byte) []byte {
	framed := binary.BigEndian.AppendUint32(make([]byte, 0, headerBytes+len(record)), uint32(len(record)))
	return append(binary.BigEndian.AppendUint32(framed, crc32.ChecksumIEEE(record)), record...)
}

// walk visits a file's records from an offset on, each with the offset after it, while visit returns true.
// It visits nil for a stretch in which no sound record begins.
func walk(file io.ReaderAt, offset int, visit func(record []byte, end int) bool) error {
	for {
		record, err := readAt(file, offset)
		length := headerBytes + len(record)
		if err == nil && record == nil {
			length, err = damagedBytes(file, offset)
		}
		if offset += length; err != nil || length == 0 || !visit(record, offset) {
			return err
		}
	}
}

// damagedBytes returns how far it is from an offset to the next sound record, or else to the end of the file.
func damagedBytes(file io.ReaderAt, offset int) (int, error) {
	rest, err := io.ReadAll(io.NewSectionReader(file, int64(offset), math.MaxUint32))
	inMemory := bytes.NewReader(rest)
	for skipped := 1; skipped < len(rest); skipped++ {
		if record, _ := readAt(inMemory, skipped); record != nil {
			return skipped, err
		}
	}
	return len(rest), err
}

// readAt returns nil if no sound record begins at the offset.
func readAt(file io.ReaderAt, offset int) (record []byte, err error) {
	var header [headerBytes]byte
	_, err = readFile(file, header[:], int64(offset))
	if size := binary.BigEndian.Uint32(header[:]); err == nil && size > 0 && size <= MaxRecordBytes {
		record = make([]byte, size)
		_, err = readFile(file, record, int64(offset+headerBytes))
	}
	if errors.Is(err, io.EOF) {
		return nil, nil
	}
	if err != nil || crc32.ChecksumIEEE(record) != binary.BigEndian.Uint32(header[4:]) {
		return nil, err
	}
	return record, nil
}
