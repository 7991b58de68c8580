package client

import (
	"math"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// DefaultDurationS is how long an order lasts if its JSON doesn't say.
const DefaultDurationS = 4

// Exact returns a request in which an EnergyJ or StorageMB of 0 asks for none, and not for the default.
func (r Request) Exact() Request {
	r.ZeroEnergy, r.ZeroStorage = r.EnergyJ == 0, r.StorageMB == 0
	return r
}

// Inherits reports whether the request takes what it leaves out from the first order that it replaces.
func (r Request) Inherits() bool { return len(r.Replaces) > 0 && (r.Inherit == nil || *r.Inherit) }

// plainRequest is a Request without its methods.
type plainRequest Request

// requestJSON tells an amount that is left out from one that is 0.
type requestJSON struct {
	Plain     *plainRequest `json:",embed"`
	EnergyJ   *int64        `json:"energy_j,omitzero"`
	StorageMB *int64        `json:"storage_mb,omitzero"`
}

// MarshalJSON leaves out the amounts that are to take their defaults.
func (r Request) MarshalJSON() ([]byte, error) {
	return json.Marshal(&requestJSON{(*plainRequest)(&r), stated(r.EnergyJ, r.ZeroEnergy), stated(r.StorageMB, r.ZeroStorage)})
}

// UnmarshalJSONFrom notes which amounts are given as 0, and fills in a duration that is left out and not inherited.
func (r *Request) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	const leftOut = math.MinInt64
	*r = Request{DurationS: leftOut}
	given := requestJSON{Plain: (*plainRequest)(r)}
	err := json.UnmarshalDecode(in, &given)
	if r.DurationS == leftOut {
		if r.DurationS = DefaultDurationS; r.Inherits() {
			r.DurationS = 0
		}
	}
	if given.EnergyJ != nil {
		r.EnergyJ, r.ZeroEnergy = *given.EnergyJ, *given.EnergyJ == 0
	}
	if given.StorageMB != nil {
		r.StorageMB, r.ZeroStorage = *given.StorageMB, *given.StorageMB == 0
	}
	return err
}

// stated returns nil for an amount that is to take its default.
func stated(amount int64, evenZero bool) *int64 {
	if amount == 0 && !evenZero {
		return nil
	}
	return &amount
}
