package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/ledger/keyspace"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Whatever a partner or a token makes the ledger keep is counted against that party, so that none
// can fill a replica's memory or disk. docs/deploy.md adds the rooms up.
//
// Where parties share a room, each may take more only while it has less than is still free. So one
// gets half at most, the next a quarter, and there is always some left.

const (
	// loanBytesADay bounds the deeds that partners can make the nation write, and all nations store, apart from their countersignatures.
	// It is some 240,000, of which each partner has an equal part. That is never less than a sixth,
	// since a crisis in a larger Accord needs no fewer deeds from each lender.
	loanBytesADay, mostParts = 48 << 20, 6
	// deedsRoomBytes is how much memory one giver's deeds may take, for the hours that are not over.
	deedsRoomBytes = 64 << 20
	// A giver has both of those once for each roomSatellites that its share of the founding fleet comes to, or part of
	// that.
	roomSatellites = 128
	// tokensRoomBytes is for the orders that were refused or cancelled, which no quota bounds.
	tokensRoomBytes = 4 << 30
	// keyBytes is what a record costs on top of its contents.
	keyBytes = keyspace.KeyBytes
)

// ErrNoRoom means that a partner or a token has used up what the ledger keeps on its behalf.
var ErrNoRoom = errors.New("its room is used up")

// ErrNoRoomForToken is ErrNoRoom for an order. Nothing is saved of that, so it is no final answer.
var ErrNoRoomForToken = fmt.Errorf("%w", ErrNoRoom)

// An account is one of the kinds below, followed by a nation's number or a token's name.
type account string

const (
	heardFrom    account = "h" // a partner's log, and what is kept of it
	givenTo      account = "g" // today's deeds to a partner
	witnessedFor account = "w" // today's records of a partner's deeds
	refusedTo    account = "r" // a token's orders that never got a window
	cancelledBy  account = "c"
	writtenBy    account = "x" // the ids of a token's other writes
)

// tokensAccounts says what each kind of a token's account holds.
var tokensAccounts = map[account]string{refusedTo: "refused orders", cancelledBy: "cancelled orders", writtenBy: "the ids of writes"}

func (kind account) of(nation int) account { return kind + account(strconv.Itoa(nation)) }

func (a account) isTokens() bool {
	return tokensAccounts[a[:1]] != ""
}

// A usage says how many bytes each account has on the disk.
type usage struct {
	bytes     map[account]int64
	allTokens int64
	unsaved   map[charge]int64 // of this batch
}

// A charge is what an account has stored on one day, for one term.
type charge struct {
	term    term
	day     int64
	account account
}

// A term names the rule by which something is forgotten. A charge can't bear the date itself, since
// an administrator may yet change the retention.
type term uint64

const (
	forToday term = iota
	likeLogs
	likeRecords
	likeActs
	terms
)

func (l *Ledger) keptS(t term) int64 {
	retentionS := l.totals.Policy.RetentionS
	return [terms]int64{
		likeLogs: chain.KeepS(l.charter), likeRecords: l.charter.HorizonS + retentionS, likeActs: max(actRetentionS, retentionS),
	}[t]
}

func (u *usage) add(a account, bytes int64) {
	if u.bytes[a] += bytes; u.bytes[a] == 0 {
		delete(u.bytes, a)
	}
	if a.isTokens() {
		u.allTokens += bytes
	}
}

func (u *usage) addRecord(k, value []byte, sign int64) {
	u.add(account(k[len(key(usagePrefix, 0, 0)):]), sign*int64(binary.BigEndian.Uint64(value)))
}

func (l *Ledger) loadUsage(r store.Reader) {
	l.usage = usage{bytes: map[account]int64{}, unsaved: map[charge]int64{}}
	for k, value := range scan(r, usagePrefix) {
		l.usage.addRecord(k, value, 1)
	}
}

// charge counts some bytes against an account, until the end of the day on which they are forgotten.
func (l *Ledger) charge(a account, bytes int, t term) {
	l.usage.add(a, int64(bytes))
	l.usage.unsaved[charge{t, l.Settled() / dayS, a}] += int64(bytes)
}

func (l *Ledger) saveUsage() {
	if len(l.usage.unsaved) == 0 {
		return
	}
	byKey := map[string]int64{}
	for c, bytes := range l.usage.unsaved {
		byKey[string(key(usagePrefix, uint64(c.term), uint64(c.day)))+string(c.account)] = bytes
	}
	for _, k := range slices.Sorted(maps.Keys(byKey)) {
		bytes := uint64(byKey[k])
		if value, ok := l.store.Get([]byte(k)); ok {
			bytes += binary.BigEndian.Uint64(value)
		}
		l.store.Set([]byte(k), binary.BigEndian.AppendUint64(nil, bytes))
	}
	clear(l.usage.unsaved)
}

func (l *Ledger) forgetUsage() {
	l.saveUsage()
	for t := range terms {
		keptFromDay := max(l.Settled()-l.keptS(t), 0) / dayS
		from, to, some := key(usagePrefix, uint64(t)), key(usagePrefix, uint64(t), uint64(keptFromDay)), false
		for k, value := range l.store.Scan(from, to) {
			l.usage.addRecord(k, value, -1)
			some = true
		}
		if some {
			l.store.DeleteRange(from, to)
		}
	}
}

// chargeLog counts a chunk of a partner's log. Without a later checkpoint it is kept for twice as long as it counts.
func (l *Ledger) chargeLog(nation int, chunk *msg.Chunk) {
	l.charge(heardFrom.of(nation), chunk.SizeVT()+keyBytes, likeLogs)
}

// chargeRecord counts a partner's deed or timetable.
func (l *Ledger) chargeRecord(nation, bytes int) {
	l.charge(heardFrom.of(nation), bytes+keyBytes, likeRecords)
}

func (l *Ledger) weight(giver int) (bytes int64) {
	for receiver := range l.charter.Nations {
		bytes += l.book.Weight(giver, receiver)
	}
	return bytes
}

// rooms counts a partner's rooms of each kind. A thief may have filled them, so each new key that a majority gives the nation adds one.
func (l *Ledger) rooms(nation int) int64 { return int64(1 + len(l.mandates.Voices().Ever(nation))) }

// roomsByShare is how many times a giver has deedsRoomBytes and loanBytesADay. The more it holds, the more it is asked for.
func roomsByShare(c *charter.Charter, giver int) int64 {
	return max(1, (c.Part(giver, int64(c.Founders()))+roomSatellites-1)/roomSatellites)
}

// deedsRoom is how many bytes of memory a partner's deeds may take.
func (l *Ledger) deedsRoom(giver int) int64 {
	return l.rooms(giver) * roomsByShare(l.charter, giver) * deedsRoomBytes
}

// RoomToHear says why no more of a partner's log should be taken in for now, if so. Nothing is lost
// by that: the log is read on from the same place once hours have passed, or the disk is larger.
func (l *Ledger) RoomToHear(nation int, diskBytes int64) error {
	memoryBytes, diskBytes := l.deedsRoom(nation), l.rooms(nation)*diskBytes
	if l.weight(nation) >= memoryBytes {
		return fmt.Errorf("%w: its deeds for hours to come take %d MiB of memory, and its log is not read until some have passed", ErrNoRoom, memoryBytes>>20)
	}
	if l.usage.bytes[heardFrom.of(nation)] >= diskBytes {
		return fmt.Errorf("%w: its deeds, votes and timetables take %d MiB of the disk, and its log is not read until some are forgotten", ErrNoRoom, diskBytes>>20)
	}
	return nil
}

// RoomToGive says why the nation makes no more deeds to a partner for now, if so. It stops well short
// of the room that others have for its deeds, so that no borrower can make them stop reading its log.
func (l *Ledger) RoomToGive(receiver int) error {
	parts := int64(min(max(len(l.charter.Nations)-1, 1), mostParts))
	rooms := roomsByShare(l.charter, l.self)
	if l.book.Weight(l.self, receiver) >= rooms*deedsRoomBytes*3/4-l.weight(l.self) {
		return fmt.Errorf("%s: %w for deeds from this nation, until some of their hours have passed", l.charter.Nations[receiver].Name, ErrNoRoom)
	}
	if l.usage.bytes[givenTo.of(receiver)] >= rooms*loanBytesADay/parts {
		return fmt.Errorf("%s: %w for deeds from this nation, until tomorrow", l.charter.Nations[receiver].Name, ErrNoRoom)
	}
	return nil
}

// roomFor says why a token may have no more orders of some kind, if so.
func (l *Ledger) roomFor(kind account, by string) error {
	if l.usage.bytes[kind+account(by)] < tokensRoomBytes-l.usage.allTokens {
		return nil
	}
	return fmt.Errorf("token %s: %w for %s, until older ones are forgotten", by, ErrNoRoomForToken, tokensAccounts[kind])
}

// chargeOrder counts an order that has ended without using quota, and notes it if that fills the token's room.
func (l *Ledger) chargeOrder(kind account, by string, o *Order) {
	had := l.roomFor(kind, by) == nil
	const keys = 3 // by serial, id and day
	l.charge(kind+account(by), o.SizeVT()+len(o.Request.Id)+keys*keyBytes, likeRecords)
	lineBytes := keyBytes + len(o.Request.Id) + len(by)
	if kind == cancelledBy {
		lineBytes *= 2
	}
	l.charge(kind+account(by), lineBytes, likeActs)
	if err := l.roomFor(kind, by); had && err != nil {
		l.note(by, "incident", "%v", err)
	}
}
