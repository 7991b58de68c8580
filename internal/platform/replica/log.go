package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"accord.example/boreal/internal/platform/replica/replicapb"
	storedisk "accord.example/boreal/internal/platform/store/disk"
)

const (
	// entryOverheadBytes is added to each entry's size, so that a bound on bytes bounds the count too.
	entryOverheadBytes = 1 << 10
	// cachedBytes of the log's end stay in memory, which is all that a healthy group reads.
	cachedBytes = 16 << 20
	// maxPinnedBytes is how far the log may grow while a snapshot is on its way to a replica that will need it.
	maxPinnedBytes = 1 << 30
)

// A position names an entry. Positions are ordered as Raft orders the logs that end in them.
type position struct{ term, index uint64 }

func (p position) before(q position) bool {
	return p.term < q.term || p.term == q.term && p.index < q.index
}

func (p position) encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, p.term), p.index)
}

// The log's store holds the head, and for each index the entry's term and data.
var (
	headKey    = []byte("h")
	entriesEnd = []byte("f")
)

func entryKey(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte("e"), index) }

// A raftLog is the log and the vote. They have a store of their own, so that their fsync never waits for the state's
// writes. The fields in memory change only after the disk has, so they never show more than is saved.
type raftLog struct {
	db   *pebble.DB
	fuse *storedisk.Fuse

	// writing is held, before mu, by whoever changes the head or the slots. It is a channel because it is held through an
	// fsync, and tests' virtual time stands still for one who waits for a mutex.
	writing chan struct{}

	mu        sync.Mutex // guards the rest
	head      *replicapb.Head
	slots     []slot // slots[0] is the base, which has no data
	firstHeld int    // the slots before it hold no entry
	pins      []uint64
}

// A slot is what memory knows of one entry. The entry itself is there only near the log's end.
type slot struct {
	term     uint64
	endBytes int64 // the running total of sizes, up to and with this entry
	entry    *raftpb.Entry
}

// readLog reads the whole log, which also checks it for damage.
func readLog(db *pebble.DB, fuse *storedisk.Fuse) (*raftLog, error) {
	value, closer, err := db.Get(headKey)
	if err != nil {
		return nil, fmt.Errorf("read the log's head: %w", err)
	}
	defer closer.Close()
	l := &raftLog{db: db, fuse: fuse, writing: make(chan struct{}, 1), head: new(replicapb.Head)}
	if err := proto.Unmarshal(value, l.head); err != nil {
		return nil, err
	}
	l.slots = []slot{{term: l.head.BaseTerm}}
	err = l.scan(l.head.BaseIndex+1, entriesEnd, func(term uint64, data []byte) { l.push(term, len(data), nil) })
	return l, err
}

func (l *raftLog) lockWriting() (unlock func()) {
	l.writing <- struct{}{}
	return func() { <-l.writing }
}

// scan visits the entries from an index up to a key.
func (l *raftLog) scan(index uint64, end []byte, visit func(term uint64, data []byte)) error {
	iter, err := l.db.NewIter(&pebble.IterOptions{LowerBound: entryKey(index), UpperBound: end})
	if err != nil {
		return err
	}
	defer iter.Close()
	for iter.First(); iter.Valid(); iter.Next() {
		value := iter.Value()
		if !slices.Equal(iter.Key(), entryKey(index)) || len(value) < 8 {
			return fmt.Errorf("%w: entry %d is missing", ErrCorrupt, index)
		}
		visit(binary.BigEndian.Uint64(value), value[8:])
		index++
	}
	return iter.Error()
}

func (l *raftLog) push(term uint64, size int, entry *raftpb.Entry) {
	end := l.slots[len(l.slots)-1].endBytes + int64(size) + entryOverheadBytes
	l.slots = append(l.slots, slot{term, end, entry})
	for ; end-l.slots[l.firstHeld].endBytes > cachedBytes; l.firstHeld++ {
		l.slots[l.firstHeld].entry = nil
	}
}

func (l *raftLog) lastIndex() uint64 { return l.head.BaseIndex + uint64(len(l.slots)) - 1 }

func (l *raftLog) last() position {
	l.mu.Lock()
	defer l.mu.Unlock()
	return position{l.slots[len(l.slots)-1].term, l.lastIndex()}
}

// currentHead returns the head, which is replaced and never changed.
func (l *raftLog) currentHead() *replicapb.Head {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.head
}

func changesVote(head *replicapb.Head, m *raftpb.Message) bool {
	return m.Term != nil && (m.GetTerm() != head.Term || m.GetVote() != head.Vote)
}

// endsSeed reports whether a message shows that a majority has what was founded or restored here. Until then, empty
// disks are no sign of a loss.
func endsSeed(head *replicapb.Head, m *raftpb.Message) bool {
	return head.Seed && m.GetCommit() > head.BaseIndex
}

// save writes the votes, snapshots and entries in Raft's append messages, with one fsync.
func (l *raftLog) save(messages ...*raftpb.Message) error {
	defer l.lockWriting()()
	batch := l.db.NewBatch()
	defer batch.Close()
	head, last := proto.CloneOf(l.head), l.lastIndex()
	// Writes to a batch without an index don't fail.
	for _, m := range messages {
		if changesVote(head, m) {
			head.Term, head.Vote = m.GetTerm(), m.GetVote()
		}
		head.Seed = head.Seed && !endsSeed(head, m)
		if snapshot := m.Snapshot; snapshot != nil {
			_ = batch.DeleteRange(entryKey(0), entryKey(last+1), nil)
			last = snapshot.Metadata.GetIndex()
			head.BaseTerm, head.BaseIndex, head.State, head.Seed = snapshot.Metadata.GetTerm(), last, string(snapshot.Data), false
		}
		for _, entry := range m.Entries {
			if entry.GetIndex() <= last {
				_ = batch.DeleteRange(entryKey(entry.GetIndex()), entryKey(last+1), nil)
			}
			last = entry.GetIndex()
			key := entryKey(last)
			op := batch.SetDeferred(len(key), 8+len(entry.Data))
			copy(op.Key, key)
			binary.BigEndian.PutUint64(op.Value, entry.GetTerm())
			copy(op.Value[8:], entry.Data)
			_ = op.Finish()
		}
	}
	if !proto.Equal(head, l.head) {
		if err := writeHead(batch, head, nil); err != nil {
			return err
		}
	}
	if batch.Empty() {
		return l.fuse.Err()
	}
	if err := batch.Commit(pebble.Sync); err != nil {
		return err
	}
	if err := l.fuse.Err(); err != nil {
		return err
	}
	l.remember(head, messages)
	return nil
}

// remember brings memory up to date with messages that have been saved.
func (l *raftLog) remember(head *replicapb.Head, messages []*raftpb.Message) {
	l.mu.Lock()
	defer l.mu.Unlock()
	base := l.head.BaseIndex
	for _, m := range messages {
		if m.Snapshot != nil {
			base = m.Snapshot.Metadata.GetIndex()
			l.slots, l.firstHeld = []slot{{term: m.Snapshot.Metadata.GetTerm()}}, 0
		}
		for _, entry := range m.Entries {
			l.slots = slices.Delete(l.slots, int(entry.GetIndex()-base), len(l.slots))
			l.firstHeld = min(l.firstHeld, len(l.slots))
			l.push(entry.GetTerm(), len(entry.Data), entry)
		}
	}
	l.head = head
}

func writeHead(to pebble.Writer, head *replicapb.Head, options *pebble.WriteOptions) error {
	value, err := proto.Marshal(head)
	if err != nil {
		return err
	}
	return to.Set(headKey, value, options)
}

// join records that the log is part of a history that began on another disk.
func (l *raftLog) join(history uint64) error {
	return l.changeHead(func(head *replicapb.Head) { head.History, head.Seed = history, false })
}

func (l *raftLog) setPair(pair *replicapb.Pair) error {
	return l.changeHead(func(head *replicapb.Head) { head.Pair = pair })
}

func (l *raftLog) changeHead(change func(*replicapb.Head)) error {
	defer l.lockWriting()()
	head := proto.CloneOf(l.head)
	if change(head); proto.Equal(head, l.head) {
		return nil
	}
	if err := errors.Join(writeHead(l.db, head, pebble.Sync), l.fuse.Err()); err != nil {
		return err
	}
	l.remember(head, nil)
	return nil
}

// pin keeps the entries after index from being compacted until unpin is called, or until they exceed maxPinnedBytes.
func (l *raftLog) pin(index uint64) (unpin func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pins = append(l.pins, index)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		i := slices.Index(l.pins, index)
		l.pins = slices.Delete(l.pins, i, i+1)
	}
}

// surplus returns the index up to which the log can be dropped while keepBytes of applied entries remain. It returns 0
// if that would free too little to be worth a write.
func (l *raftLog) surplus(applied uint64, keepBytes int64) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	base := l.head.BaseIndex
	if applied <= base {
		return 0
	}
	slots := l.slots[:applied-base+1]
	keeping := func(bytes int64) int {
		return sort.Search(len(slots), func(i int) bool { return slots[len(slots)-1].endBytes-slots[i].endBytes <= bytes })
	}
	drop := keeping(keepBytes)
	if len(l.pins) > 0 {
		pinned := int(max(slices.Min(l.pins), base) - base)
		drop = min(drop, max(pinned, keeping(maxPinnedBytes)))
	}
	if slots[drop].endBytes-slots[0].endBytes <= keepBytes/4 {
		return 0
	}
	return base + uint64(drop)
}

// compact drops the entries up to and with index.
func (l *raftLog) compact(index uint64) error {
	defer l.lockWriting()()
	base := l.head.BaseIndex
	if index <= base {
		return nil // a snapshot got there first
	}
	drop, head := int(index-base), proto.CloneOf(l.head)
	head.BaseTerm, head.BaseIndex = l.slots[drop].term, index
	l.mu.Lock()
	l.head, l.slots, l.firstHeld = head, slices.Delete(l.slots, 0, drop), max(l.firstHeld-drop, 0)
	l.mu.Unlock()

	batch := l.db.NewBatch()
	defer batch.Close()
	if err := batch.DeleteRange(entryKey(base+1), entryKey(index+1), nil); err != nil {
		return err
	}
	if err := writeHead(batch, head, nil); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

// storage is the log as Raft reads it.
type storage struct {
	*raftLog
	members int
	applied uint64 // at start; stands in for the commit index, which isn't saved
}

func voters(members int) *raftpb.ConfState {
	group := new(raftpb.ConfState)
	for member := range members {
		group.Voters = append(group.Voters, raftID(member))
	}
	return raftpb.EnsureConfState(group)
}

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	head := s.currentHead()
	return &raftpb.HardState{Term: new(head.Term), Vote: new(head.Vote), Commit: new(s.applied)}, voters(s.members), nil
}

func (s storage) FirstIndex() (uint64, error) { return s.currentHead().BaseIndex + 1, nil }

func (s storage) LastIndex() (uint64, error) { return s.last().index, nil }

func (s storage) Term(index uint64) (uint64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case index < s.head.BaseIndex:
		return 0, raft.ErrCompacted
	case index > s.lastIndex():
		return 0, raft.ErrUnavailable
	}
	return s.slots[index-s.head.BaseIndex].term, nil
}

func (s storage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	base := s.head.BaseIndex
	switch {
	case low <= base:
		return nil, raft.ErrCompacted
	case high > s.lastIndex()+1:
		return nil, raft.ErrUnavailable
	}
	wanted, startBytes := s.slots[low-base:high-base], s.slots[low-base-1].endBytes
	fit := sort.Search(len(wanted), func(i int) bool { return uint64(wanted[i].endBytes-startBytes) > maxBytes })
	wanted = wanted[:min(len(wanted), max(fit, 1))]

	entries := make([]*raftpb.Entry, 0, len(wanted))
	for _, slot := range wanted {
		if slot.entry == nil {
			return s.read(low, len(wanted))
		}
		entries = append(entries, slot.entry)
	}
	return entries, nil
}

func (l *raftLog) read(index uint64, count int) ([]*raftpb.Entry, error) {
	entries := make([]*raftpb.Entry, 0, count)
	err := l.scan(index, entryKey(index+uint64(count)), func(term uint64, data []byte) {
		entries = append(entries, &raftpb.Entry{Term: new(term), Index: new(index + uint64(len(entries))), Data: slices.Clone(data)})
	})
	if err == nil && len(entries) < count {
		err = fmt.Errorf("%w: the log ends before entry %d", ErrCorrupt, index+uint64(len(entries)))
	}
	if err != nil {
		l.fuse.Blow(err)
		return nil, err
	}
	return entries, nil
}

// Snapshot only tells Raft that there is one. What is sent is the state as it stands then, which is no older.
func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	head := s.currentHead()
	return describeSnapshot(position{head.BaseTerm, head.BaseIndex}, s.members, ""), nil
}

func describeSnapshot(at position, members int, folder string) *raftpb.Snapshot {
	return &raftpb.Snapshot{
		Data:     []byte(folder),
		Metadata: &raftpb.SnapshotMetadata{ConfState: voters(members), Term: new(at.term), Index: new(at.index)},
	}
}
