package feed

// A backlog of claims is as slow as its link, which a nation's three replicas share. Claims are rows of numbers, and
// pack to half the size once like bytes lie together. So a chunk is taken apart into columns before it is packed.
// Its entries come back byte for byte, as their hashes need.

import (
	"encoding/binary"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// columnsMark begins a chunk in columns. No protobuf message begins so.
	columnsMark = 0

	entriesField = 2 // of a msg.Chunk
	claimTag     = 1<<3 | byte(protowire.BytesType)
	serialField  = 1 // of a msg.Claim

	// These are no field's tag.
	endOfClaim, endOfEntry = 0, 1

	// Each field has a column for each byte of its varint. Later fields, and later bytes, share.
	fieldColumns, byteColumns = 16, 5
	tagsColumn, restColumn    = fieldColumns * byteColumns, fieldColumns*byteColumns + 1
)

var errBadColumns = errors.New("its columns make no chunk")

// columns hold the numbers of a chunk's claims, their tags, and the rest of the chunk. Serials are kept as differences.
type columns struct {
	of     [restColumn + 1][]byte
	serial uint64 // the last
}

// toColumns returns the mark with the columns' lengths, and then the columns. If they would not give the same entries again, it returns nil.
func toColumns(chunk []byte) [][]byte {
	c, plainBytes := new(columns), len(chunk)
	for len(chunk) > 0 {
		field, kind, size := protowire.ConsumeField(chunk)
		if size < 0 {
			return nil
		}
		if field != entriesField {
			c.of[restColumn] = append(c.of[restColumn], chunk[:size]...)
		} else if entry, n := protowire.ConsumeBytes(chunk[1:]); kind != protowire.BytesType || n != size-1 || !c.putEntry(entry) {
			return nil
		}
		chunk = chunk[size:]
	}
	head, bytes := []byte{columnsMark}, 0
	for _, column := range c.of {
		head, bytes = binary.AppendUvarint(head, uint64(len(column))), bytes+len(column)
	}
	if len(head)+bytes > plainBytes {
		return nil
	}
	return append([][]byte{head}, c.of[:]...)
}

func (c *columns) putEntry(entry []byte) bool {
	for len(entry) > 0 {
		if len(entry) < 2 || entry[0] != claimTag || entry[1] >= 0x80 || int(entry[1]) > len(entry)-2 {
			return false
		}
		claim := entry[2 : 2+entry[1]]
		for entry = entry[2+len(claim):]; len(claim) > 0; {
			tag, tagBytes := shortestVarint(claim)
			number, numberBytes := shortestVarint(claim[tagBytes:])
			if tagBytes == 0 || numberBytes == 0 || tag>>3 == 0 || protowire.Type(tag&7) != protowire.VarintType {
				return false
			}
			c.of[tagsColumn], claim = binary.AppendUvarint(c.of[tagsColumn], tag), claim[tagBytes+numberBytes:]
			c.put(tag>>3, number)
		}
		c.of[tagsColumn] = append(c.of[tagsColumn], endOfClaim)
	}
	c.of[tagsColumn] = append(c.of[tagsColumn], endOfEntry)
	return true
}

// shortestVarint takes no bytes unless they are the shortest form of their number.
func shortestVarint(from []byte) (number uint64, bytes int) {
	if number, bytes = binary.Uvarint(from); bytes <= 0 || bytes > 1 && from[bytes-1] == 0 {
		return 0, 0
	}
	return number, bytes
}

func (c *columns) column(field uint64, place int) *[]byte {
	return &c.of[int(field%fieldColumns)*byteColumns+min(place, byteColumns-1)]
}

func (c *columns) put(field, number uint64) {
	if field == serialField {
		number, c.serial = protowire.EncodeZigZag(int64(number-c.serial)), number
	}
	for place := 0; ; place, number = place+1, number>>7 {
		column := c.column(field, place)
		if number < 0x80 {
			*column = append(*column, byte(number))
			return
		}
		*column = append(*column, byte(number)|0x80)
	}
}

func (c *columns) take(field uint64) (number uint64, ok bool) {
	for place := 0; place < binary.MaxVarintLen64 && !ok; place++ {
		column := c.column(field, place)
		if len(*column) == 0 {
			return 0, false
		}
		number, ok = number|uint64((*column)[0]&0x7f)<<(7*place), (*column)[0] < 0x80
		*column = (*column)[1:]
	}
	if field == serialField {
		c.serial += uint64(protowire.DecodeZigZag(number))
		return c.serial, ok
	}
	return number, ok
}

// fromColumns undoes toColumns, for bytes that anyone may have sent. A chunk without the mark is returned as it is.
func fromColumns(data []byte) ([]byte, error) {
	if len(data) == 0 || data[0] != columnsMark {
		return data, nil
	}
	c, plainBytes := new(columns), len(data)
	var lengths [len(c.of)]uint64
	data = data[1:]
	for i := range lengths {
		var size int
		if lengths[i], size = binary.Uvarint(data); size <= 0 {
			return nil, errBadColumns
		}
		data = data[size:]
	}
	for i, length := range lengths {
		if length > uint64(len(data)) {
			return nil, errBadColumns
		}
		c.of[i], data = data[:length], data[length:]
	}

	chunk := append(make([]byte, 0, min(3*plainBytes/2, maxChunkMessageBytes)), c.of[restColumn]...)
	var entry, claim []byte
	for tags := c.of[tagsColumn]; len(tags) > 0; {
		tag, size := binary.Uvarint(tags)
		if size <= 0 {
			return nil, errBadColumns
		}
		switch tags = tags[size:]; tag {
		case endOfEntry:
			chunk, entry = protowire.AppendBytes(protowire.AppendTag(chunk, entriesField, protowire.BytesType), entry), entry[:0]
		case endOfClaim:
			entry, claim = protowire.AppendBytes(append(entry, claimTag), claim), claim[:0]
		default:
			number, ok := c.take(tag >> 3)
			if !ok {
				return nil, errBadColumns
			}
			claim = binary.AppendUvarint(binary.AppendUvarint(claim, tag), number)
		}
		if len(chunk)+len(entry)+len(claim) > maxChunkMessageBytes {
			return nil, errBadColumns
		}
	}
	return chunk, nil
}
