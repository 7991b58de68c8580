package client

import (
	"context"
	"net/http"
	"time"
)

// Copy says how far the copy of the nation's records at its stations and partners lags.
type Copy struct {
	Keepers int    `json:"keepers" doc:"How many stations and partners are sent it"`
	Reached int    `json:"reached" doc:"How many of them are taking it"`
	Unsent  uint64 `json:"unsent" doc:"How many commits most of the keepers lack. Nobody is told of those yet"`
	LagS    int64  `json:"lag_s" doc:"Mission time since the first of those"`
	Unread  int    `json:"unread,omitzero" doc:"How many keepers may hold orders of a former life that the new one has yet to read"`
	Missing []int  `json:"missing,omitempty" doc:"The nation's keepers that don't take it, if the others are no majority. The nation then confirms nothing"`

	ArrivingBytes int64 `json:"arriving_bytes,omitzero" doc:"At the leader, how much of the copy it has read back from all keepers. Left out if nothing has come for 30 s"`
}

// Life says how a nation stands that has halted, or has come back from a halt.
type Life struct {
	ReadingCopy bool   `json:"reading_copy,omitzero" doc:"The nation has halted, and is reading its copy back"`
	ReadFrom    int    `json:"read_from,omitzero" doc:"From how many keepers it has read the copy"`
	Asked       string `json:"asked,omitempty" doc:"The number of the new life that it has asked for"`

	AwaitsStations bool `json:"awaits_stations,omitzero" doc:"That life has been voted, and begins once a majority of the nation's keepers has been read to the end"`

	Mandate           uint32    `json:"mandate,omitzero" doc:"Under which its present life began. Left out for its first"`
	Began             time.Time `json:"began,omitzero"`
	UnawareSatellites int       `json:"unaware_satellites,omitzero" doc:"How many have yet to report the new life. Orders there are refused as uncleared"`
	WitnessFrom       time.Time `json:"witness_from,omitzero" doc:"It countersigns no partner's deed for an earlier hour"`

	UnclearedUntil time.Time `json:"uncleared_until,omitzero" doc:"It grants no window before this, on at least one satellite, since too many of its witnesses have begun new lives too"`
	LostWitnesses  []int     `json:"lost_witnesses,omitempty" doc:"Those witnesses"`
}

// Recover has a halted or revoked nation ask for a new life. A partner then proposes a grant with a new key, and with
// the answer's Life.Asked as NewLife. Asking again gives the same number.
func (c *Client) Recover(ctx context.Context) (Status, error) {
	return fetch[Status](ctx, c, call{method: http.MethodPost, path: "/v1/recover"})
}

// RecoverAcceptingLoss is Recover for a nation that has lost most of its stations for good. The new life does not wait for
// them, and lacks the orders that only they have.
func (c *Client) RecoverAcceptingLoss(ctx context.Context) (Status, error) {
	return fetch[Status](ctx, c, call{method: http.MethodPost, path: "/v1/recover?accept_loss=true"})
}
