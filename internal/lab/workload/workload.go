// Package workload reads, writes and invents workloads: what the tasking desks
// of an Accord send, and what breaks meanwhile.
//
// A workload says nothing about how the system works, so one file can be played
// against any version. A file is JSON Lines, optionally gzipped: a header, then
// events sorted by time. Times are seconds of mission time since the run began.
//
// Read returns only workloads whose nations, stations, satellites and replicas
// all exist, so that its callers may index by them. A built-in workload depends
// on its name and seed alone.
package workload

import (
	"encoding/json"
	"fmt"
	"sort"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/world/charter"
)

// Workload is a whole file.
type Workload struct {
	Header Header
	Events []Event // sorted by At
}

// History returns the events before time 0: orders that are already booked, and cuts that are already in force.
func (w *Workload) History() []Event {
	return w.Events[:sort.Search(len(w.Events), func(i int) bool { return w.Events[i].At >= 0 })]
}

// Header describes the Accord that a workload is played against. Read and
// Generate fill in Shares, Replicas and Antennas where a file leaves them out.
type Header struct {
	Nations    int     `json:"nations"`
	Satellites int     `json:"satellites"`
	Stations   int     `json:"stations"`
	Speed      float64 `json:"speed"`  // mission seconds a wall second
	RTTMs      float64 `json:"rtt_ms"` // between two nations, in wall time
	MbitS      float64 `json:"mbit_s"` // of each such link; 0 is no limit
	Shares     []int   `json:"shares,omitempty"`
	Replicas   int     `json:"replicas,omitempty"`
	Antennas   int     `json:"antennas,omitempty"` // a station
	Keepers    int     `json:"keepers,omitempty"`  // a nation: stations with no antenna, numbered after the others
	// CentreAlone has each nation choose that its centre, and not its keepers, may go on alone.
	CentreAlone bool   `json:"centre_alone,omitzero"`
	Fleet       string `json:"fleet,omitempty"` // Physical, or else the reference fleet
	// Regions, if given, has each nation's region, and RegionRTTMs takes the place of RTTMs. See Link.
	Regions     []int        `json:"regions,omitempty"`
	RegionRTTMs [][]float64  `json:"region_rtt_ms,omitempty"`
	SlowNations []SlowNation `json:"slow_nations,omitempty"`
	// The distances inside each nation, in wall time. See StationRoundTrip.
	ReplicaRTTMs float64   `json:"replica_rtt_ms,omitempty"`
	StationRTTMs []float64 `json:"station_rtt_ms,omitempty"`
	FsyncMs      float64   `json:"fsync_ms,omitempty"`
	// SmallShares is the charter's. Left out, it is as in a new charter.
	SmallShares charter.SmallShares `json:"small_shares,omitempty"`
	// Score is nil, or the first and last moment at which scored orders are sent.
	Score []float64 `json:"score,omitempty"`
	// Ends is when to stop. Zero means once every fault is undone and every
	// order has ended.
	Ends float64 `json:"ends,omitempty"`
}

// The values of Header.Fleet.
const (
	Reference = "reference"
	Physical  = "physical"
)

// Scored reports whether an order first sent at the given time counts.
func (h Header) Scored(at float64) bool {
	return at >= 0 && (h.Score == nil || h.Score[0] <= at && at <= h.Score[1])
}

// SharePart is a nation's part of all the shares.
func (h Header) SharePart(nation int) float64 {
	if h.Shares == nil {
		return 1 / float64(h.Nations)
	}
	all := 0
	for _, share := range h.Shares {
		all += share
	}
	return float64(h.Shares[nation]) / float64(all)
}

// Imagers is how many satellites image. They come first; the rest relay.
func (h Header) Imagers() int { return h.Satellites * 5 / 6 }

// Size is the Accord to draft for the workload.
func (h Header) Size() charter.Size {
	size := charter.Size{Nations: h.Nations, Replicas: h.Replicas, Stations: h.Stations, Satellites: h.Satellites, Antennas: h.Antennas, Physical: h.Fleet == Physical}
	for _, share := range h.Shares {
		size.Shares = append(size.Shares, int64(share))
	}
	size.SmallShares, size.Keepers = h.SmallShares, h.Keepers
	if h.Regions != nil || h.SlowNations != nil {
		size.RoundTrip = h.RoundTrip
	}
	return size
}

func (h *Header) fillDefaults() {
	if h.Replicas == 0 {
		h.Replicas = 3
	}
	if h.Antennas == 0 {
		h.Antennas = (h.Satellites + h.Stations - 1) / h.Stations
	}
	if h.Shares == nil {
		h.Shares = make([]int, h.Nations)
		for nation := range h.Shares {
			h.Shares[nation] = 1
		}
	}
}

// Event is one line after the header. It has exactly one of Order, Cancel and Fault.
type Event struct {
	At     float64 `json:"at"`
	Order  *Order  `json:"order,omitempty"`
	Cancel *Cancel `json:"cancel,omitempty"`
	Fault  *Fault  `json:"fault,omitempty"`
}

// Key names an order: an id is unique only within its nation.
type Key struct {
	Nation int
	ID     string
}

// Order asks for DurationS seconds in a row inside [NotBefore, NotAfter]. It has
// exactly one of Satellite and Target. The same Key again is a retry.
type Order struct {
	ID          string      `json:"id"`
	Nation      int         `json:"nation"`
	Satellite   *int        `json:"satellite,omitempty"`
	Target      *[2]float64 `json:"target,omitempty"` // longitude and latitude, in degrees
	NotBefore   int64       `json:"not_before"`
	NotAfter    int64       `json:"not_after"`
	DurationS   int64       `json:"duration_s"`
	EnergyJ     int64       `json:"energy_j"`
	StorageMB   int64       `json:"storage_mb"`
	Acknowledge string      `json:"acknowledge,omitempty"` // Now or InTurn; Read fills in Now
	IfShort     string      `json:"if_short,omitempty"`    // Refuse or Queue; Read fills in Refuse
	Priority    string      `json:"priority,omitempty"`    // Urgent, or "routine" as if left out
	Image
}

// The values of Order.Acknowledge, Order.IfShort and Order.Priority.
const (
	Now    = "now"
	InTurn = "in_turn"
	Refuse = "refuse"
	Queue  = "queue"
	Urgent = "urgent"
)

// Key names the order.
func (o *Order) Key() Key { return Key{o.Nation, o.ID} }

// Request returns the order as the API takes it, under an id, for a workload whose time 0
// was the mission time began.
func (o *Order) Request(id string, began int64) client.Request {
	return client.Request{
		ID: id, Satellite: o.Satellite, Target: (*client.Point)(o.Target),
		NotBefore: time.Unix(began+o.NotBefore, 0).UTC(), NotAfter: time.Unix(began+o.NotAfter, 0).UTC(),
		DurationS: o.DurationS, EnergyJ: o.EnergyJ, StorageMB: o.StorageMB,
		Acknowledge: client.Acknowledge(o.Acknowledge), IfShort: client.IfShort(o.IfShort), Priority: client.Priority(o.Priority),
		Image: client.Image{Sensor: client.Sensor(o.Sensor), MinSunDeg: o.MinSunDeg, MaxOffNadirDeg: o.MaxOffNadirDeg, Prefer: client.Prefer(o.Prefer)},
	}.Exact()
}

// Cancel withdraws an order.
type Cancel struct {
	ID     string `json:"id"`
	Nation int    `json:"nation"`
}

// Key names the order that is withdrawn.
func (c *Cancel) Key() Key { return Key{c.Nation, c.ID} }

// Fault breaks something for For mission seconds. A fault that strikes a process
// names it by Nation and Replica, by Station, or by Satellite.
type Fault struct {
	Do        string   `json:"do"`
	Nations   []int    `json:"nations,omitempty"` // Cut and Slow; CutLink has two
	OneWay    bool     `json:"one_way,omitempty"` // CutLink loses only what Nations[0] sends
	Nation    *int     `json:"nation,omitempty"`  // Revoke, or with Replica
	Replica   *Replica `json:"replica,omitempty"`
	Station   *int     `json:"station,omitempty"`
	Satellite *int     `json:"satellite,omitempty"`
	Age       float64  `json:"age,omitempty"`    // Rollback: how old the disk is
	By        float64  `json:"by,omitempty"`     // Skew: how far the clock is off
	RTTMs     float64  `json:"rtt_ms,omitempty"` // Slow
	MbitS     float64  `json:"mbit_s,omitempty"` // Slow; 0 leaves it as it is
	Notice    float64  `json:"notice,omitempty"` // Blackout and Outage
	MS        float64  `json:"m_s,omitempty"`    // Burn
	For       float64  `json:"for"`
}

// MarshalJSON keeps a zero age or skew, which the format requires to be spelt out.
func (f Fault) MarshalJSON() ([]byte, error) {
	type plain Fault
	written := struct {
		plain
		Age *float64 `json:"age,omitempty"`
		By  *float64 `json:"by,omitempty"`
	}{plain: plain(f)}
	switch f.Do {
	case Rollback:
		written.Age = &f.Age
	case Skew:
		written.By = &f.By
	}
	return json.Marshal(written)
}

// The values of Fault.Do.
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
)

// Replica is a replica's number, or Leader, or All.
type Replica int

// The replicas that a file names by a word.
const (
	Leader Replica = -1 // whichever leads when the fault strikes
	All    Replica = -2
)

// MarshalJSON writes a number, "leader" or "all".
func (r Replica) MarshalJSON() ([]byte, error) {
	switch r {
	case Leader:
		return []byte(`"leader"`), nil
	case All:
		return []byte(`"all"`), nil
	}
	return json.Marshal(int(r))
}

// UnmarshalJSON reads what MarshalJSON writes.
func (r *Replica) UnmarshalJSON(data []byte) error {
	var number uint8
	switch {
	case string(data) == `"leader"`:
		*r = Leader
	case string(data) == `"all"`:
		*r = All
	case json.Unmarshal(data, &number) == nil:
		*r = Replica(number)
	default:
		return fmt.Errorf(`replica is %s: want a number from 0, "leader" or "all"`, data)
	}
	return nil
}
