package record

import "time"

// A Life is a nation's new one, after it was made to lose the disks of all its replicas. It stands for
// that fault, and for its partners' votes.
type Life struct {
	Nation   int           `json:"nation"`
	BackupAt time.Duration `json:"backup_at_ns,omitempty"` // when the backup was asked for; zero if there was none
	LostAt   time.Duration `json:"lost_at_ns"`
	Proposed time.Duration `json:"proposed_ns"`           // no partner had signed before this
	BegunBy  time.Duration `json:"begun_by_ns,omitempty"` // when the nation showed that; zero if it never did

	// As its status then showed them.
	Mandate     uint32 `json:"mandate,omitempty"`
	FirstSerial uint64 `json:"first_serial,omitempty"`

	// OldSiteTo is how long the former life went on granting, if it was not dead after all.
	OldSiteTo time.Duration `json:"old_site_to_ns,omitempty"`
}
