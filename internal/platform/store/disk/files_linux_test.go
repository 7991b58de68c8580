package disk_test

import (
	"encoding/binary"
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"accord.example/boreal/internal/platform/store/disk"
)

func TestAYoungStoreTakesLittleMoreRoomThanItsData(t *testing.T) {
	const dataBytes, valueBytes = 4 << 20, 1 << 10
	dir := t.TempDir()
	db, err := pebble.Open(dir, &pebble.Options{FS: disk.Frugal(vfs.Default), MemTableSize: 16 << 20})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	for i := range uint32(dataBytes / valueBytes) {
		if err := db.Set(binary.BigEndian.AppendUint32(nil, i), make([]byte, valueBytes), pebble.NoSync); err != nil {
			t.Fatal(err)
		}
	}
	files, err := os.ReadDir(dir)
	if err != nil {
		t.Fatal(err)
	}
	var takenBytes int64
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			takenBytes += 512 * info.Sys().(*syscall.Stat_t).Blocks
		}
	}
	if takenBytes > 3*dataBytes {
		t.Errorf("%d bytes of data take %d on disk", dataBytes, takenBytes)
	}
}
