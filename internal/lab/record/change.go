package record

import (
	"encoding/hex"
	"time"

	"accord.example/boreal/internal/world/charter"
)

// A Change is something that operators did to the Accord, because the workload said so.
type Change struct {
	Number int           `json:"number"` // among the workload's changes, from 0
	Do     string        `json:"do"`     // the workload's word
	Due    time.Duration `json:"due_ns"`

	// What it added, retired or restarted. A station has its nation too.
	Nation    *int `json:"nation,omitempty"`
	Replica   *int `json:"replica,omitempty"`
	Station   *int `json:"station,omitempty"`
	Satellite *int `json:"satellite,omitempty"`

	Sent  time.Duration `json:"sent_ns"`           // it had no effect before this
	Heard []Hearing     `json:"heard,omitempty"`   // the first is of the nation that was first seen to have it
	Done  time.Duration `json:"done_ns,omitempty"` // it was seen to be in effect; zero if it never was
	Error string        `json:"error,omitempty"`   // the last answer to one that never was

	Edition int `json:"edition,omitempty"` // that an amendment made
	// NextProgram means that an upgrade started another build than the Accord was founded with.
	NextProgram bool `json:"next_program,omitempty"`
	Rules       int  `json:"rules,omitempty"` // the version that a nation went by once it had finished an upgrade
}

// A Hearing is when a nation was first seen to have a change.
type Hearing struct {
	Nation int           `json:"nation"`
	At     time.Duration `json:"at_ns"`
}

// An Edition is the charter as one nation exported it in the end.
type Edition struct {
	Nation  int      `json:"nation"`
	Rulings []string `json:"rulings,omitempty"` // the ids of the amendments, in order
	Rosters []uint64 `json:"rosters"`           // by nation, the rank of its roster
}

// The words of Change.Do.
const (
	AddStation      = "add_station"
	RetireStation   = "retire_station"
	ReplaceKey      = "replace_key"
	AddSatellite    = "add_satellite"
	RetireSatellite = "retire_satellite"
	AppointPilot    = "appoint_pilot"
	AdmitNation     = "admit_nation"
	GiveShare       = "give_share"
	Recover         = "recover" // it has a Life too
	Restart         = "restart"
	Upgrade         = "upgrade"
	RollBack        = "roll_back"
	FinishUpgrade   = "finish_upgrade"
)

// Restarts reports whether the change is no more than a clean stop and start of one process.
func (c *Change) Restarts() bool { return c.Do == Restart || c.Do == Upgrade || c.Do == RollBack }

// EditionOf sums up the charter that a nation has.
func EditionOf(nation int, c *charter.Charter) Edition {
	e := Edition{Nation: nation}
	for _, ruling := range c.Rulings {
		e.Rulings = append(e.Rulings, hex.EncodeToString(ruling.Amendment[:]))
	}
	for _, n := range c.Nations {
		e.Rosters = append(e.Rosters, uint64(n.Roster.Rank))
	}
	return e
}
