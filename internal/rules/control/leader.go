package control

import (
	"cmp"
	"crypto/ed25519"
	"math"
	"sync"
	"time"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const (
	// leadTime is the wall time allowed from a grant until its segment is at the station: a tick, a trip abroad, and
	// enough slack for a change of leader. The ledger knows it in mission seconds, as the notice.
	leadTime = time.Second
	// minNoticeS is the shortest notice in mission seconds, however slowly mission time runs.
	minNoticeS = 5
)

// LeaderConfig is what a Leader needs from its replica.
type LeaderConfig struct {
	Charter *charter.Charter // the edition at the start of the term
	Nation  int

	// Look calls read with the ledger, for a short read. Browse calls it with the archive, for one that may be long.
	// Either may skip the call while the replica has no state.
	Look   func(read func(*ledger.Ledger))
	Browse func(read func(ledger.Archive))
	// Sight finds when imagers see a request's target, as lending.Sight does.
	Sight func(r *ledger.Request, tries int) *ledger.Submit
	// Mirror calls read with the replica's mirror. It may skip the call while the mirror is damaged.
	Mirror func(read func(*mirror.Mirror))
	// Key finds the private half of a mandate's key.
	Key func(ed25519.PublicKey) (ed25519.PrivateKey, error)
	// Speed is how many mission seconds pass in a wall second.
	Speed func() float64
	// Stalled reports whether the replica itself has lately been paused or starved.
	Stalled func() bool

	// ScheduleHours is how far ahead timetables are published. Default ledger.ScheduleHours.
	ScheduleHours int64
	// RefreshBytesPerSecond limits the resending of a segment that keeps changing while its cutoff is far off. At the
	// default, 10,000, a small one is still sent at every tick.
	RefreshBytesPerSecond int
}

// A Leader does a nation's background work for one Raft term. It keeps nothing that the next leader can't work out
// again. It acts only through Raft and on committed state, so one that has been deposed without knowing it does no
// harm.
//
// Every time.Duration that it is given is wall time since the term began. It is safe for concurrent use, so that each
// chore can have a goroutine of its own.
type Leader struct {
	config  LeaderConfig
	accord  msg.Accord
	streams *stationStreams
	chores  []Chore

	mu      sync.Mutex
	edition *charter.Charter // guarded by mu; nil until the first look
}

// NewLeader begins a term.
func NewLeader(config LeaderConfig) *Leader {
	config.ScheduleHours = cmp.Or(config.ScheduleHours, ledger.ScheduleHours)
	config.RefreshBytesPerSecond = cmp.Or(config.RefreshBytesPerSecond, 10_000)
	ld := &Leader{config: config, accord: config.Charter.Fingerprint(), streams: new(stationStreams)}
	ld.streams.makeRoom(len(config.Charter.Stations))
	ld.config.Look = func(read func(*ledger.Ledger)) {
		config.Look(func(l *ledger.Ledger) { ld.follow(l.Charter()); read(l) })
	}
	sender := &segmentSender{Leader: ld}
	ld.chores = []Chore{&ticker{Leader: ld, sender: sender}, newScheduler(ld), &assenter{Leader: ld}, &deedSigner{ld}, sender, &campaigner{Leader: ld, tries: map[string]int{}}, newOrbitUpdater(ld)}
	ld.chores = append(ld.chores, &collector{Leader: ld})
	return ld
}

// charter returns the edition that the ledger had at the last Look. So it has every satellite, station and nation
// that any Look has shown.
func (ld *Leader) charter() *charter.Charter {
	ld.mu.Lock()
	defer ld.mu.Unlock()
	return cmp.Or(ld.edition, ld.config.Charter)
}

func (ld *Leader) follow(c *charter.Charter) {
	ld.mu.Lock()
	defer ld.mu.Unlock()
	if c != ld.edition {
		ld.edition = c
		ld.streams.makeRoom(len(c.Stations))
	}
}

// grown pads a list with zero values up to some length.
func grown[T any](list []T, length int) []T {
	return append(list, make([]T, max(length-len(list), 0))...)
}

// Chores returns all that must be stepped for as long as the term lasts. None waits for another.
func (ld *Leader) Chores() []Chore { return ld.chores }

// A Chore is a background task of the leader's, which is done a step at a time.
type Chore interface {
	// Step is given the result of the last step's proposal, if it had one.
	Step(now time.Duration, last ledger.Result) ChoreStep
}

// A ChoreStep is what a chore wants done. At most one of Propose, Until, Rest and Done is set, and
// says when the next step comes. With none, it comes at once.
type ChoreStep struct {
	Send      []StationMessage
	Wake      Chore             // another chore, whose Rest should be cut short
	Err       error             // only to be logged; the chore retries by itself
	Incidents []ledger.Incident // to report, as the ledger's are

	Propose *ledger.Command // and step again with its result
	Until   func(*ledger.Ledger) bool
	Rest    time.Duration
	Done    bool

	// Unhurried says that the proposal can wait to share a commit with others.
	Unhurried bool
}

// A StationMessage has one of a timetable, a booking and a reply. It is dropped if there is no stream to the station,
// or if the stream breaks.
type StationMessage struct {
	Station   int
	Timetable *msg.Timetable
	Booking   *Booking
	Reply     *Reply
}

// A Booking is the nation's segment for a contact. A later one for that contact replaces it.
type Booking struct {
	Satellite    int
	ContactStart int64
	Version      uint64
	Segment      *msg.Signed
	// CutShort says that Segment lacks orders for want of room. Larger may then have more.
	CutShort bool
	Larger   *msg.Signed
}

// A Reply is a segment for a satellite whose contact is under way.
type Reply struct {
	Satellite int
	Segment   *msg.Signed
}

func (ld *Leader) noticeS() int64 {
	return max(int64(math.Ceil(leadTime.Seconds()*ld.config.Speed())), minNoticeS)
}

func (ld *Leader) sign(draft ledger.Draft) (*msg.Signed, error) {
	key, err := ld.config.Key(draft.Key)
	if err != nil {
		return nil, err
	}
	return draft.Sign(ld.accord, ld.charter().Satellites[draft.Segment.Satellite].SealKey, key)
}
