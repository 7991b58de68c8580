package ledger

import (
	"iter"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger/keyspace"
	"accord.example/boreal/internal/world/msg"
)

// The layout of the store. A key is a prefix and big-endian numbers, or a
// prefix and a name. Package chain has the prefix 'f', package sequence 'r' and 'B', and package fleet '8'.
// Package campaign has '4', and package keeperset '{' and '}'. The packages in this folder declare their own.
const (
	askedPrefix       = 'Q' // hour, satellite, lender: nothing; the nation has asked it for some of that hour
	keptPrefix        = 'D' // hour, satellite, giver, number: a partner's deed is saved; its key, if it is set aside
	replaceablePrefix = 'G' // hour, nation: nothing; its timetable may be a thief's
	rivalPrefix       = 'R' // hour, nation: its second Timetable for that hour, which was refused
	newVoicePrefix    = 'K' // nation: nothing; its new key has not yet signed our copy of its log
	floorPrefix       = 'F' // hour, kind of satellite: a count that ledger 42 saved. It is never read, and goes with its hour
	pastPrefix        = 'P' // hour, satellite, giver, mandate: how many of its deeds came after that hour, or were set aside
	latePrefix        = 'L' // hour, satellite: the Settled time by which it is surely over; a deed to this nation may not have arrived
	usagePrefix       = 'U' // term, day, account: the bytes that were stored on that day
	shelvedPrefix     = 'H' // hour: the nation's own Timetable, published before the time was set back
	stalledPrefix     = 'S' // number of an own deed that is stalled: nothing that is read
	retriedPrefix     = '$' // serial: the number of the refusal whose place that attempt took
	actPrefix         = 'a' // number: Act
	aboardPrefix      = 'b' // hour, satellite: DeedsHeld by the lane's boot
	deedPrefix        = 'd' // hour, satellite, record, the time if that is known, and asideMark if it is set aside: Signed deed
	endedPrefix       = 'e' // serial: Order
	giftPrefix        = 'g' // id: Gift
	hearsayPrefix     = '<' // hour, satellite: the record from which on partners' deeds there are hearsay
	heardPrefix       = 'h' // receiver, hour, satellite, giver: the number of the newest deed that has arrived, and its lineage if that was given
	unseenDeedPrefix  = '7' // as heardPrefix, while the ledger lacks that deed
	idPrefix          = 'i' // id: serial, or after a fork perhaps several
	displacedPrefix   = '6' // serial: the spare numbers of other orders that had it
	submittedPrefix   = 'j' // serial: Act, the audit trail's line about an order that is forgotten
	lanePrefix        = 'l' // satellite: LaneState
	stragglerPrefix   = 'm' // serial: nothing; the order ended after the sweep had passed it
	sequencePrefix    = 'n' // giver, mandate: the number of its last deed
	livePrefix        = 'o' // serial: Order, while it is queued or uses quota
	termsPrefix       = 'p' // nation: Terms
	waitingPrefix     = 'q' // turn: Waiting
	lastTurnPrefix    = 'O' // the last turn that an order has had
	rosterPrefix      = 'Y' // nation: its whole RosterChain. Alone: the fleet's
	recorderPrefix    = 'Z' // satellite: the orders whose data is on board, as an index
	copyPrefix        = 'C' // nothing: CopyProgress
	unconfirmedPrefix = '+' // filed number: nothing, for an order that a halted ledger can't vouch for
	unprovenPrefix    = ',' // revision, or 0 for the last settings: Records that a restore or a halt has set aside
	lifePrefix        = 'X' // nothing: LifeState
	formerPrefix      = '(' // kind, satellite or station: the former lives' last Closures, once this life has changed them. Satellite alone: a partner's OrbitInUse
	spoilagePrefix    = '@' // satellite: the start of the first contact that it has lost; some of its orders may be spoiled
	newsPrefix        = '%' // version: the orders that its batch changed. Alone: nothing; some of those are forgotten
	sealingPrefix     = 's' // start, satellite, station: Sealing
	awaitedPrefix     = '0' // hour, satellite: nothing; a deed was set aside there while one of the nation's own was pending
	unsignedPrefix    = 'u' // number: the key of an own deed that is not published yet
	enquiryPrefix     = 'x' // satellite, start, serial: the Command of a sealed order that was given up
	dayPrefix         = 'y' // day, serial: a glance at an ended order that touches the day
)

// IDKeys begins the keys of orders' ids. Each new order looks one up, in vain.
const IDKeys = idPrefix

var totalsKey = []byte{'T'}

// Short names for the functions of package keyspace, which most files here use.

func key(prefix byte, numbers ...uint64) []byte   { return keyspace.Key(prefix, numbers...) }
func nameKey(prefix byte, name string) []byte     { return keyspace.Named(prefix, name) }
func keyNumber(k []byte, i int) uint64            { return keyspace.Number(k, i) }
func decode[R msg.Record](value []byte, into R) R { return keyspace.Decode(value, into) }
func damaged(why error)                           { keyspace.Damaged(why) }

func scan(r store.Reader, prefix byte, from ...uint64) iter.Seq2[[]byte, []byte] {
	return keyspace.Scan(r, prefix, from...)
}

func records[T any, R interface {
	*T
	msg.Record
}](values iter.Seq2[[]byte, []byte]) iter.Seq[R] {
	return keyspace.Records[T, R](values)
}

// readAhead lets the store fetch some open orders at once. A lane's lie all over it, and in a large nation few are cached.
func readAhead(s store.Store, serials []uint64) {
	if ahead, can := s.(store.ReaderAhead); can && len(serials) >= store.LeastReadAhead {
		keys := make([][]byte, len(serials))
		for i, serial := range serials {
			keys[i] = key(livePrefix, serial)
		}
		ahead.ReadAhead(keys)
	}
}

// AppendReads adds keys that applying the batch is sure to look up, so that a store
// can fetch them ahead. That changes no decision.
func (b *Batch) AppendReads(keys [][]byte) [][]byte {
	for _, c := range b.Commands {
		if r := c.GetAdmit().GetRequest(); r != nil {
			keys = append(keys, nameKey(idPrefix, r.Id))
		}
		for _, receipt := range c.GetDownlink().GetReport().GetReceipts() {
			keys = append(keys, key(livePrefix, receipt.Order))
		}
	}
	return keys
}
