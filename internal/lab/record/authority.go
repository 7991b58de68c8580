package record

import (
	"cmp"
	"time"
)

// A Deed is one as some nation listed it. A record should have each deed from
// its giver's list and from its receiver's, and with it all that it rests on.
type Deed struct {
	ListedBy int `json:"listed_by"`
	// Taken is when that nation took it in: the debit in its giver's list, and the credit in its receiver's. Zero if the list doesn't say.
	Taken time.Duration `json:"taken_ns,omitempty"`
	// Late means that it may have been made, or in its receiver's list may have
	// arrived, after the holdings were read.
	Late bool `json:"late,omitempty"`
	// Awaited, in its receiver's list, means that it had not yet arrived when the
	// final reading began.
	Awaited bool `json:"awaited,omitempty"`
	// LackedAt, in its receiver's list, is the last look that lacked it, if it came only in the longer wait that follows a stall.
	LackedAt time.Duration `json:"lacked_at_ns,omitempty"`
	// Pending, in its giver's list, means that it is debited, and has yet to be countersigned and published.
	Pending bool `json:"pending,omitempty"`
	// FundedBy is the credits that it names.
	FundedBy []DeedID `json:"funded_by,omitempty"`

	Giver     int       `json:"giver"`
	Mandate   uint32    `json:"mandate"`
	Number    uint64    `json:"number"`
	Receiver  int       `json:"receiver"`
	Satellite int       `json:"satellite"`
	Hour      int64     `json:"hour"` // mission time over 3600
	Time      []Seconds `json:"time,omitempty"`
	EnergyJ   int64     `json:"energy_j"`
	StorageMB int64     `json:"storage_mb"`
}

// Date sets Taken from the mission second that the list gives, if any. A debit counts from that
// second's start and a credit from its end, so that the quota is never in two places.
func (d *Deed) Date(run *Run, second int64) {
	switch {
	case second <= 0:
	case d.ListedBy == d.Giver:
		d.Taken = cmp.Or(run.Wall(second), -1) // since 0 is no date
	default:
		d.Taken = run.Wall(second + 1)
	}
}

// Seconds is a run of seconds with one epoch.
type Seconds struct {
	Start   int64  `json:"start"`
	LengthS int64  `json:"length_s"`
	Epoch   uint32 `json:"epoch"`
}

// A Holding is what a nation said that it held itself of one hour of one
// satellite. It was read after the receivers' lists of deeds, and the record has
// every deed for that hour that was made before.
type Holding struct {
	Nation    int       `json:"nation"`
	Satellite int       `json:"satellite"`
	Hour      int64     `json:"hour"`
	Time      []Seconds `json:"time,omitempty"`
	EnergyJ   int64     `json:"energy_j"`
	StorageMB int64     `json:"storage_mb"`
}

// A Motion revokes one of a nation's mandates, or grants one.
type Motion struct {
	Revokes    bool   `json:"revokes"`
	Nation     int    `json:"nation"`
	Mandate    uint32 `json:"mandate"`
	Satellites []int  `json:"satellites,omitempty"` // none means all
	// Continues, for a grant, is the earliest mandate on each satellite whose revocation ends this one too.
	Continues []uint32 `json:"continues,omitempty"`
	NewLife   bool     `json:"new_life,omitempty"`
}

// A Vote is one that a nation was told to cast. It may have, even if it never
// answered.
type Vote struct {
	Motion
	Voter int           `json:"voter"`
	Sent  time.Duration `json:"sent_ns"`
}

// A Certificate says that a nation showed a motion as carried.
type Certificate struct {
	Motion
	Holder int           `json:"holder"`
	Seen   time.Duration `json:"seen_ns"`
	Voters []int         `json:"voters"`
	// Follows is the mandate that a grant follows. It is 0 in one that an earlier release made, before there was a sequence of rulings.
	Follows uint32 `json:"follows,omitempty"`
	// Signers gave it a place in the sequence of rulings. Its holder may then not have heard of every voter.
	Signers []int `json:"signers,omitempty"`
}

// A DeedID names a deed.
type DeedID struct {
	Giver   int    `json:"giver"`
	Mandate uint32 `json:"mandate"`
	Number  uint64 `json:"number"`
}

// A Retirement is a proposal to retire a satellite. Only the simulator makes any, so they are not saved.
type Retirement struct {
	Satellite int
	At        int64
	Proposed  time.Duration
	Heard     map[int]time.Duration // by nation: when its ledger had the ruling
}
