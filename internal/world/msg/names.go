package msg

import "strings"

// Word is the state's name in the API and in logs, such as "on_board".
func (s State) Word() string { return strings.ToLower(s.String()) }

// Ended reports whether nothing more will happen to an order in this state.
func (s State) Ended() bool { return s >= State_EXECUTED }

// Claims reports whether an order in this state uses up quota.
func (s State) Claims() bool { return s >= State_HELD && s <= State_EXECUTED }

// MayHaveRun reports whether an order that expired for this reason may have run, wholly or in part.
// For any other reason it certainly did not.
func (r Reason) MayHaveRun() bool { return r.Doubt() != Doubt_NO_DOUBT }

// Doubt is as much of a reason as partners are told.
func (r Reason) Doubt() Doubt {
	switch r {
	case Reason_NO_RECORD:
		return Doubt_DOUBT_NO_RECORD
	case Reason_CUT_SHORT:
		return Doubt_DOUBT_CUT_SHORT
	}
	return Doubt_NO_DOUBT
}

// Word is the word of the doubt's reason, or empty if there is none.
func (d Doubt) Word() string {
	if d == Doubt_NO_DOUBT {
		return ""
	}
	return strings.ToLower(strings.TrimPrefix(d.String(), "DOUBT_"))
}

// Word is the reason's name in the API and in logs, such as "no_energy", or
// empty if there is none.
func (r Reason) Word() string {
	if r == Reason_NO_REASON {
		return ""
	}
	return strings.ToLower(r.String())
}
