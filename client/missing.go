package client

// Missing names those whose silence may be all that keeps an order from a window, or a granted one from its best angle.
type Missing struct {
	Stations    []int `json:"stations,omitempty" doc:"Stations that don't answer, and have a contact in time"`
	Partners    []int `json:"partners,omitempty" doc:"Nations that don't answer, and may hold quota that would do"`
	Unwitnessed []int `json:"unwitnessed,omitempty" doc:"Nations that can't lend, since too few of their witnesses answer"`
	Timetables  []int `json:"timetables,omitempty" doc:"Nations whose contacts in the order's range have not reached this nation, or their own stations"`
	Witnesses   []int `json:"witnesses,omitempty" doc:"This nation's witnesses that have yet to clear the order's hours, after a reinstatement"`
	Satellites  []int `json:"satellites,omitempty" doc:"Those that have yet to report this nation's new life"`
	Holders     []int `json:"holders,omitempty" deprecated:"true" doc:"Always absent"`
}

// NextAttempt returns the request that tries a Retryable order again, under the same id.
func (o Order) NextAttempt() Request {
	r := Request{
		ID: o.ID, Attempt: o.Attempt + 1, Target: o.Target, NotBefore: o.NotBefore, NotAfter: o.NotAfter,
		DurationS: o.DurationS, EnergyJ: o.EnergyJ, StorageMB: o.StorageMB, Acknowledge: o.Acknowledge, IfShort: o.IfShort, Note: o.Note, Label: o.Label, Image: o.Image,
		Priority: o.Priority, Replaces: o.Replaces, MaxBorrowedS: o.MaxBorrowedS,
	}
	if r.Replaces != nil {
		r.Inherit = new(false) // it is all spelled out
	}
	if o.Target == nil || o.OnSatellite {
		r.Satellite = o.Satellite
	}
	return r.Exact()
}
