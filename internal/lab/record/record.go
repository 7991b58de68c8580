// Package record is what a drill saw: all that clients sent and got back, what
// was broken and when, and what stations and satellites wrote in their own logs.
//
// A record holds facts and no verdicts, and is plain values, so that real
// processes and a simulation can both fill one, and it can be judged again
// later. Every time.Duration in it is wall time since the run began. Every
// int64 time is Unix seconds of mission time.
package record

import (
	"math"
	"slices"
	"time"

	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/station"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/truth"
)

// A Record is one run. Its lists may be in any order, except that each
// satellite's log is in the order in which it was written.
type Record struct {
	Run     Run
	Charter *charter.Charter

	// Script is what the workload says to send. It is not saved, since the workload is.
	Script []Scripted

	// While the workload played.
	Exchanges     []Exchange
	Faults        []Fault
	Votes         []Vote
	Certificates  []Certificate
	Retirements   []Retirement
	AdditionHeard map[int]time.Duration // by nation: when its ledger had the satellite that the simulator adds
	Sightings     []Sighting
	Pulses        []Pulse
	Mishaps       []Mishap
	Machines      []Machine
	Notices       []Notice
	LateKeys      []LateKey
	KeysAway      []LateKey // from when any new key was proposed until its nation had it, if that was later

	// Read through the API from Run.Read on.
	Orders    []Order // every order of every nation
	Deeds     []Deed
	Holdings  []Holding
	Mirrors   []Mirror
	Contacts  []Contact
	Replanned []Replanned // only the simulator knows

	// LateOrders have later serials than all in Orders. They are listed just before the logs are read, and only if some request got no answer.
	LateOrders []Order

	// Read last, so that they tell of all that the API did.
	SatelliteLog []onboard.Entry
	StationLog   []station.Entry
}

// A LateKey is the time from when a grant of a new key on all satellites first carried until its nation had that key.
// Meanwhile nobody can tell the nation from a thief of its old key, so its logs aren't heard.
type LateKey struct {
	Nation   int
	From, To time.Duration
}

// Run ties a record's two clocks together, and says which part of it counts.
type Run struct {
	Name        string  `json:"name"`
	BeganUnixMs int64   `json:"began_unix_ms"` // on the clock of the logs' wall_ms
	Began       int64   `json:"began"`         // the mission time at that moment
	Speed       float64 `json:"speed"`
	IDPrefix    string  `json:"id_prefix,omitempty"` // put before the workload's ids

	RoundTrip time.Duration `json:"round_trip_ns"`
	ScoreFrom time.Duration `json:"score_from_ns"`
	ScoreTo   time.Duration `json:"score_to_ns"`
	Ended     time.Duration `json:"ended_ns"` // nothing was due after this
	Read      time.Duration `json:"read_ns"`  // when the final reading began

	// Lending goes on during the reading. These are zero if it was taken at one instant.
	DeedsRead   time.Duration `json:"deeds_read_ns,omitempty"`   // every deed in the record had been made
	CreditsRead time.Duration `json:"credits_read_ns,omitempty"` // one that its receiver doesn't list had not arrived

	// ClockSlack is how far the clocks that date the logs may be from the drill's. It is zero on one machine.
	ClockSlack time.Duration `json:"clock_slack_ns,omitempty"`

	// Upgraded is when this release took over, if an earlier one began the run.
	Upgraded time.Duration `json:"upgraded_ns,omitempty"`

	// Truth says how the satellites left the charter's orbits.
	Truth truth.Truth `json:"truth,omitzero"`

	// Simulated means that the run had delays and lending terms which the record does not show.
	Simulated bool `json:"-"`
	// InventedSky means that the ledgers were told at random which satellite sees a
	// target. Only the simulator does that.
	InventedSky bool `json:"-"`

	// Shared means that the Accord was not the drill's own, so it may hold
	// orders that the drill never sent.
	Shared         bool    `json:"shared,omitempty"`
	PeakReplicaMiB float64 `json:"peak_replica_mib,omitempty"`
	Cores          float64 `json:"cores,omitempty"`          // in use by the Accord's processes, on average, while scored orders were due
	UnreadNations  []int   `json:"unread_nations,omitempty"` // these gave no final reading
	Cost           *Cost   `json:"cost,omitempty"`           // unless it was shared
	SlowNations    []int   `json:"slow_nations,omitempty"`   // all of whose links are slow throughout
	Stalls         []Stall `json:"stalls,omitempty"`
	// StillAnswering means that the wait for the last answers ran out after a stall, and that more came after it.
	StillAnswering bool `json:"still_answering,omitempty"`
}

// A Stall is a time in which the host of the drill's virtual machine withheld its processors.
type Stall struct {
	From time.Duration `json:"from_ns"`
	To   time.Duration `json:"to_ns"`
}

// AddStall records one, as part of the last if that ended as it began.
func (r *Run) AddStall(from, to time.Duration) {
	if n := len(r.Stalls); n > 0 && r.Stalls[n-1].To == from {
		r.Stalls[n-1].To = to
	} else {
		r.Stalls = append(r.Stalls, Stall{from, to})
	}
}

// Stalled is how much of the time between two moments the stalls cover.
func (r *Run) Stalled(from, to time.Duration) (covered time.Duration) {
	for _, s := range r.Stalls {
		covered += max(0, min(s.To, to)-max(s.From, from))
	}
	return covered
}

// A Cost is what an Accord used from the run's beginning until Ended.
type Cost struct {
	// Processor seconds, of all the processes of each kind.
	ReplicasS   float64 `json:"replicas_s"`
	StationsS   float64 `json:"stations_s"`
	SatellitesS float64 `json:"satellites_s"`
	LinksS      float64 `json:"links_s"` // the lab's own, for delaying bytes

	BusiestReplicaS float64 `json:"busiest_replica_s"`

	// Across borders, with TLS but without TCP's headers.
	PartnerBytes int64 `json:"partner_bytes"`
	StationBytes int64 `json:"station_bytes"`
}

// Cores is how many the Accord's processes used on average, if this is their cost over so long.
func (c Cost) Cores(over time.Duration) float64 {
	return math.Round(100*(c.ReplicasS+c.StationsS+c.SatellitesS)/over.Seconds()) / 100
}

// Add counts in what another machine used.
func (c *Cost) Add(other Cost) {
	c.ReplicasS += other.ReplicasS
	c.StationsS += other.StationsS
	c.SatellitesS += other.SatellitesS
	c.LinksS += other.LinksS
	c.BusiestReplicaS = max(c.BusiestReplicaS, other.BusiestReplicaS)
	c.PartnerBytes += other.PartnerBytes
	c.StationBytes += other.StationBytes
}

// Wall is when a true mission clock shows the given time.
func (r *Run) Wall(mission int64) time.Duration {
	return time.Duration(float64(mission-r.Began) / r.Speed * float64(time.Second))
}

// Mission is what a true mission clock shows at the given time.
func (r *Run) Mission(wall time.Duration) int64 {
	return r.Began + int64(wall.Seconds()*r.Speed+1e-6)
}

// Logged is when a line of a station's or satellite's log was written. A line
// without a wall time is dated by its writer's mission clock.
func (r *Run) Logged(wallMs, at int64) time.Duration {
	if wallMs == 0 {
		return r.Wall(at)
	}
	return time.Duration(wallMs-r.BeganUnixMs) * time.Millisecond
}

// A Fault is something that was broken on purpose. It had no effect before
// From, and was undone by To.
type Fault struct {
	Do   string        `json:"do"` // one of the words below
	From time.Duration `json:"from_ns"`
	To   time.Duration `json:"to_ns"`

	Nations    []int `json:"nations,omitempty"` // cut off, slowed, at a link's ends, revoked, or owning the Replicas
	Replicas   []int `json:"replicas,omitempty"`
	Stations   []int `json:"stations,omitempty"`
	Satellites []int `json:"satellites,omitempty"`

	DiskFrom   time.Duration `json:"disk_from_ns,omitempty"` // for a rollback, when the old disk was copied
	Frozen     time.Duration `json:"frozen_ns,omitempty"`    // a skew began with all of a satellite's clocks standing still for so long
	AheadS     int64         `json:"ahead_s,omitempty"`      // how far a simulated skew put the clock ahead
	MirrorLost bool          `json:"mirror_lost,omitempty"`  // a killed replica kept its ledger, but not its copies of partners' claims
	Told       bool          `json:"told,omitempty"`         // the drill did not inject it
}

// The words of Fault.Do.
const (
	Cut      = "cut"
	CutLink  = "cut_link"
	Slow     = "slow"
	Kill     = "kill"
	Pause    = "pause"
	Wipe     = "wipe"
	Rollback = "rollback"
	Skew     = "skew"
	Revoke   = "revoke"

	// A workload has no words for these, so they can only be told.
	Isolate = "isolate"  // a process runs, but loses some or all of its links, one way or both
	BadDisk = "bad_disk" // its disk is full or very slow, but forgets nothing
)

// A Mishap is something that went wrong without being meant to: a process that
// died by itself, a fault that could not be injected, a list that could not be read.
type Mishap struct {
	At   time.Duration `json:"at_ns"`
	What string        `json:"what"`
	// Late means that something did come, but only in the longer wait that follows a stall.
	Late bool `json:"late,omitempty"`
}

// A Pulse is what one replica said of itself at one moment.
type Pulse struct {
	Nation   int           `json:"nation"`
	Replica  int           `json:"replica"`
	Sent     time.Duration `json:"sent_ns"`
	Answered time.Duration `json:"answered_ns"`

	Ready    bool     `json:"ready,omitempty"`
	Leader   bool     `json:"leader,omitempty"`
	Claims   []uint64 `json:"claims"` // by nation: how far its claims log reaches here
	LastDeed uint64   `json:"last_deed,omitempty"`
	Asks     uint64   `json:"asks,omitempty"` // since the process started
	// Retraced is how far the claims of a restored nation are, byte for byte, those
	// that it had before. Only the simulator can see that.
	Retraced uint64 `json:"retraced,omitempty"`
}

// A Contact is one that its station's nation published.
type Contact struct {
	Station   int   `json:"station"`
	Satellite int   `json:"satellite"`
	Start     int64 `json:"start"`
	End       int64 `json:"end"`
}

// Replanned says when a replan gave a nation a contact that it lacked until then.
type Replanned struct {
	Contact
	At time.Duration
}

// VotedAgainst reports whether any nation has voted to revoke this one.
func (r *Record) VotedAgainst(nation int) bool {
	return slices.ContainsFunc(r.Votes, func(v Vote) bool { return v.Revokes && v.Nation == nation })
}
