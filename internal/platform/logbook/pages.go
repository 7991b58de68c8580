package logbook

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"syscall"

	"go.etcd.io/bbolt"
)

// The layout of bbolt's file, which has been fixed since its version 2.
const (
	pageFlagsAt, pageCountAt, pageHeaderBytes = 8, 10, 16
	pageOverflowAt                            = 12 // how many more pages it takes up
	branchPage, leafPage                      = 1, 2
	elementBytes                              = 16
	bucketTallyAt, bucketHeaderBytes          = 8, 16
)

var native = binary.NativeEndian

// pages reads a file of bbolt's that may be damaged. Its own cursors believe every page,
// and follow one that leads back to itself until the memory is gone.
type pages struct {
	image   []byte
	size    uint64
	visited map[uint64]bool
	buckets map[string][]byte // their headers
}

// openPages asks bbolt only where the last commit begins, which has a checksum.
func openPages(path string, image []byte) (*pages, error) {
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true})
	if errors.As(err, new(syscall.Errno)) {
		return nil, err // the disk is failing, which says nothing of what is on it
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", errCorrupt, err)
	}
	defer db.Close()
	p := &pages{image: image[:len(image):len(image)], size: uint64(db.Info().PageSize), visited: map[uint64]bool{}, buckets: map[string][]byte{}}
	return p, db.View(func(tx *bbolt.Tx) error {
		return p.follow(uint64(tx.Cursor().Bucket().Root()), func(name, header []byte) error {
			p.buckets[string(name)] = header
			return nil
		})
	})
}

// get returns a bucket's records, and whether they add up to its tally.
func (p *pages) get(name []byte) (values map[string][]byte, whole bool, err error) {
	header, ok := p.buckets[string(name)]
	if !ok {
		return nil, false, fmt.Errorf("%w: it has no %s", errCorrupt, name)
	}
	values = map[string][]byte{}
	var tally uint64
	visit := func(key, stored []byte) error {
		end := len(stored) - crc32.Size
		if end < 0 || !bytes.Equal(stored[end:], checksum(key, stored[:end])) {
			return fmt.Errorf("%w: a record in %s fails its checksum", errCorrupt, name)
		}
		values[string(key)] = bytes.Clone(stored[:end])
		tally += weight(stored)
		return nil
	}
	if root := native.Uint64(header); root == 0 { // a small bucket's one page follows its header
		err = p.walk(header[bucketHeaderBytes:], visit)
	} else {
		err = p.follow(root, visit)
	}
	return values, tally == native.Uint64(header[bucketTallyAt:]), err
}

func (p *pages) follow(number uint64, visit func(key, value []byte) error) error {
	if p.visited[number] || number >= uint64(len(p.image))/p.size || native.Uint64(p.image[number*p.size:]) != number {
		return fmt.Errorf("%w: page %d is missing, or is reached twice", errCorrupt, number)
	}
	p.visited[number] = true
	// Beyond its end lie older commits' pages, which would pass every check.
	page := p.image[number*p.size:]
	end := (1 + uint64(native.Uint32(page[pageOverflowAt:]))) * p.size
	return p.walk(page[:end:end], visit)
}

func (p *pages) walk(page []byte, visit func(key, value []byte) error) (err error) {
	for i := 0; i < int(native.Uint16(page[pageCountAt:])) && err == nil; i++ {
		element := page[pageHeaderBytes+i*elementBytes:]
		switch native.Uint16(page[pageFlagsAt:]) {
		case branchPage:
			err = p.follow(native.Uint64(element[8:]), visit)
		case leafPage:
			record, keyBytes, valueBytes := element[native.Uint32(element[4:]):], native.Uint32(element[8:]), native.Uint32(element[12:])
			err = visit(record[:keyBytes], record[keyBytes:][:valueBytes])
		default:
			err = fmt.Errorf("%w: a page is neither a branch nor a leaf", errCorrupt)
		}
	}
	return err
}
