package ledger

import (
	"encoding/binary"
	"fmt"
	"iter"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// The layout of the store. A key is a prefix and big-endian numbers, or a
// prefix and a name. Package chain has the prefix 'f'.
const (
	editionPrefix   = 'A' // edition: Ruling
	rosterPrefix    = 'D' // nation: Signed roster
	branchPrefix    = 'B' // digest: KeptBranch
	recorderPrefix  = 'R' // satellite, start, serial: nothing; the order has run, and its data is on board
	flightPrefix    = 'F' // satellite: FlightRecord
	signersPrefix   = 'I' // edition: a byte for each nation whose signature was here when the amendment carried
	heardOfPrefix   = 'J' // nation, motion: nothing; that nation's log has shown the motion's certificate
	changesPrefix   = 'W' // batch: Changes
	actPrefix       = 'a' // number: Act
	aboardPrefix    = 'b' // hour, satellite: DeedsHeld by the lane's boot
	rulingPrefix    = 'c' // record: Certificate
	deedPrefix      = 'd' // hour, satellite, record, wall time: Signed deed
	endedPrefix     = 'e' // serial: Order
	giftPrefix      = 'g' // id: Gift
	idPrefix        = 'i' // id: serial
	tokenPrefix     = 'k' // name: Token
	lanePrefix      = 'l' // satellite: LaneState
	livePrefix      = 'o' // serial: Order, while it is queued or uses quota
	termsPrefix     = 'p' // nation: Terms
	askedPrefix     = 'q' // hour, satellite, lender: nothing; see Ledger.Asked
	earlyPrefix     = 'r' // giver, number: Early
	sealingPrefix   = 's' // start, satellite, station: Sealing
	timetablePrefix = 't' // hour, nation: Timetable
	unsignedPrefix  = 'u' // number: the key of an own deed that is not published yet
	votePrefix      = 'v' // voter, motion: Signed vote
	waitingPrefix   = 'w' // id: Waiting
	latePrefix      = 'x' // time, serial: nothing; the order ended then, too late to be swept by serial
	dayPrefix       = 'y' // day, serial: the summary of an ended order that touches the day
	floorPrefix     = 'z' // hour, kind of satellite: FloorCount

	campaignPrefix   = 'C' // serial: Campaign
	concludedPrefix  = 'E' // time, serial: nothing; the campaign ended then
	areaPrefix       = 'G' // campaign: Area
	memberPrefix     = 'M' // campaign, serial: nothing; the order is that campaign's
	campaignIDPrefix = 'N' // id: a campaign's serial
	openPrefix       = 'O' // campaign, serial: nothing; the order is open, and the campaign has not asked to cancel it
	pendingPrefix    = 'P' // campaign, number: Scene, while it is pending
	scenePrefix      = 'S' // campaign, number: any other Scene
)

var (
	turnovers   = escrow.Turnovers{'L'} // of the nation's own deeds
	councilKey  = []byte{'K'}           // Minutes
	restoredKey = []byte{'H'}           // the key that a ledger awaits, from its restore until its first batch
	totalsKey   = []byte{'T'}
	outagesKey  = []byte{'U'}
)

func key(prefix byte, numbers ...uint64) []byte {
	k := append(make([]byte, 0, 1+8*len(numbers)), prefix)
	for _, n := range numbers {
		k = binary.BigEndian.AppendUint64(k, n)
	}
	return k
}

func nameKey(prefix byte, name string) []byte { return append([]byte{prefix}, name...) }

// keyNumber returns one of the numbers that a key was made of.
func keyNumber(k []byte, i int) uint64 { return binary.BigEndian.Uint64(k[1+8*i:]) }

// scan yields the records of a prefix, from the given numbers on.
func scan(r store.Reader, prefix byte, from ...uint64) iter.Seq2[[]byte, []byte] {
	return r.Scan(key(prefix, from...), key(prefix+1))
}

// decode reads what the ledger itself has stored.
func decode[R msg.Record](value []byte, into R) R {
	if err := into.UnmarshalVT(value); err != nil {
		damaged(err)
	}
	return into
}

func damaged(why error) { panic(fmt.Errorf("%w: in the ledger: %w", store.ErrDamaged, why)) }

// AppendReads adds the keys that applying the batch is sure to look up, so that a store can prefetch them.
func (b *Batch) AppendReads(keys [][]byte) [][]byte {
	for _, c := range b.Commands {
		if r := c.GetSubmit().GetRequest(); r != nil {
			keys = append(keys, nameKey(idPrefix, r.Id))
		}
		for _, receipt := range c.GetDownlink().GetReport().GetReceipts() {
			keys = append(keys, key(livePrefix, receipt.Order))
		}
	}
	return keys
}
