package campaign

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/msg"
)

// A key is the package's prefix in the ledger's store, a kind, and big-endian numbers or an id.
const (
	prefix = '4'

	areaKind     = 'a' // serial: Area
	campaignKind = 'c' // serial: Campaign
	endedKind    = 'e' // when it ended, or 0 if it has not; serial: nothing
	idKind       = 'i' // id, a tilde, serial: nothing
	lastKind     = 'l' // the last serial
	pendingKind  = 'p' // serial, number: Scene, while it is pending
	sceneKind    = 's' // serial, number: any other Scene
)

func key(kind byte, numbers ...uint64) []byte {
	k := []byte{prefix, kind}
	for _, n := range numbers {
		k = binary.BigEndian.AppendUint64(k, n)
	}
	return k
}

func idStem(id string) []byte     { return append(key(idKind), id+"~"...) }
func (c *Campaign) idKey() []byte { return binary.BigEndian.AppendUint64(idStem(c.Id), c.Serial) }
func lastNumber(k []byte) uint64  { return binary.BigEndian.Uint64(k[len(k)-8:]) }

func (s *Scene) key(c *Campaign, number int32) []byte {
	if s.Status == Scene_PENDING {
		return key(pendingKind, c.Serial, uint64(number))
	}
	return key(sceneKind, c.Serial, uint64(number))
}

type record[T any] interface {
	*T
	msg.Record
}

func decode[T any, R record[T]](value []byte) R {
	into := R(new(T))
	if err := into.UnmarshalVT(value); err != nil {
		panic(fmt.Errorf("%w: in a campaign: %w", store.ErrDamaged, err))
	}
	return into
}

func clone[T any, R record[T]](r R) R { return decode[T, R](msg.Encode(r)) }

// read returns nil if there is no such record.
func read[T any, R record[T]](r store.Reader, k []byte) R {
	if value, ok := r.Get(k); ok {
		return decode[T, R](value)
	}
	return nil
}

func readNumber(r store.Reader, k []byte) uint64 {
	value, _ := r.Get(k)
	number, _ := binary.Uvarint(value)
	return number
}

// An Archive answers from the store alone, so reading holds up no order.
type Archive struct{ Reader store.Reader }

// Find returns the campaign with an id, or nil. Of several, it returns the latest.
func (a Archive) Find(id string) *Campaign {
	namesakes := a.namesakes(id)
	if namesakes == nil {
		return nil
	}
	return slices.MaxFunc(namesakes, func(a, b *Campaign) int {
		return cmp.Or(cmp.Compare(a.Life(), b.Life()), cmp.Compare(a.Created, b.Created), bytes.Compare(a.Digest, b.Digest))
	})
}

// namesakes returns the campaigns with an id. Only a recovery makes more than one.
func (a Archive) namesakes(id string) (all []*Campaign) {
	stem := idStem(id)
	for k := range a.Reader.Scan(stem, store.PrefixEnd(stem)) {
		if len(k) == len(stem)+8 {
			all = append(all, a.Campaign(lastNumber(k)))
		}
	}
	return all
}

// Maker returns the campaign that made an order, or nil. An order can outlive its campaign, or come back from the nation's copy without it.
func (a Archive) Maker(orderID string, try *Try) *Campaign {
	made := func(c *Campaign) bool {
		return c != nil && try.Scene >= 0 && try.Scene < c.Plan.Total() && c.OrderID(try.Scene, try.Number) == orderID
	}
	if c := a.Campaign(try.Campaign); made(c) {
		return c
	}
	for _, displaced := range a.namesakes(Of(orderID)) {
		if made(displaced) {
			return displaced
		}
	}
	return nil
}

// Campaign returns the one with a serial, or nil.
func (a Archive) Campaign(serial uint64) *Campaign {
	return read[Campaign](a.Reader, key(campaignKind, serial))
}

// All yields the campaigns newest first, from a serial or from 0 for the newest.
func (a Archive) All(from uint64) iter.Seq[*Campaign] {
	return func(yield func(*Campaign) bool) {
		end := key(campaignKind, from+1)
		if from == 0 {
			end = key(campaignKind + 1)
		}
		for _, value := range a.Reader.ScanBack(key(campaignKind), end) {
			if !yield(decode[Campaign](value)) {
				return
			}
		}
	}
}

// Area returns a campaign's area.
func (a Archive) Area(c *Campaign) *Area { return read[Area](a.Reader, key(areaKind, c.Serial)) }

// scene returns a blank one if it has not been opened.
func (a Archive) scene(c *Campaign, number int32) *Scene {
	for _, kind := range [...]byte{pendingKind, sceneKind} {
		if s := read[Scene](a.Reader, key(kind, c.Serial, uint64(number))); s != nil {
			return s
		}
	}
	return new(Scene)
}

// scenes yields those of one kind, from a number up to another.
func (a Archive) scenes(c *Campaign, kind byte, from, to int32) iter.Seq2[int32, *Scene] {
	return func(yield func(int32, *Scene) bool) {
		for k, value := range a.Reader.Scan(key(kind, c.Serial, uint64(from)), key(kind, c.Serial, uint64(to))) {
			if !yield(int32(lastNumber(k)), decode[Scene](value)) {
				return
			}
		}
	}
}

// Scenes returns those of one round, with nil for any that has not been opened.
func (a Archive) Scenes(c *Campaign, round int32) []*Scene {
	scenes, first := make([]*Scene, c.Plan.Scenes), round*c.Plan.Scenes
	for _, kind := range [...]byte{pendingKind, sceneKind} {
		for number, s := range a.scenes(c, kind, first, first+c.Plan.Scenes) {
			scenes[number-first] = s
		}
	}
	return scenes
}
