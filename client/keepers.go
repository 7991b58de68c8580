package client

import (
	"context"
	"net/http"
)

// Keepers says which of the nation's stations must have flushed a change before it is confirmed, and how its leader last found each.
type Keepers struct {
	Stations []KeeperStation `json:"stations,omitempty" doc:"The keepers and the spares"`
	Chosen   []int           `json:"chosen,omitempty" doc:"The keepers that an administrator wants. Left out if the leader chooses"`
	Changing bool            `json:"changing,omitzero" doc:"The keepers are being changed, and most of both the old and the new ones must answer"`
	QuorumMs *int            `json:"quorum_ms,omitempty" doc:"The round trip to the quickest majority of the keepers. Left out while those that are level make none"`
	CanLose  int             `json:"can_lose" doc:"How many more keepers may fail at once without stopping the nation"`
	Logged   bool            `json:"logged" doc:"A majority of the keepers is level and has the log, so the ledger could be rebuilt from them"`
	// GoesAlone is AloneKeepers or AloneCentre.
	GoesAlone  string `json:"goes_alone,omitempty" enum:"keepers,centre" doc:"Which may go on without the other, and with no vote. The other needs the partners' vote"`
	AloneWaits string `json:"alone_waits,omitempty" doc:"What that choice waits for. Until then neither may go on alone"`
}

// A nation's centre is its replicas. When it and its keepers have lost each other, only one of them may go on with no vote.
const (
	AloneKeepers = "keepers"
	AloneCentre  = "centre"
)

// An AloneChoice says which that is.
type AloneChoice struct {
	GoesAlone string `json:"goes_alone" enum:"keepers,centre"`
}

// An Appeal asks the partners to let a centre go on with other keepers.
type Appeal struct {
	Stations []int  `json:"stations" minItems:"1" maxItems:"9" doc:"The keepers to go on with"`
	Key      []byte `json:"key" doc:"An Ed25519 public key that the nation has never had, and that most of its replicas hold"`
}

// A KeeperStation is one of the nation's stations, as a holder of its copy.
type KeeperStation struct {
	Station     int    `json:"station"`
	Name        string `json:"name"`
	Role        string `json:"role" enum:"keeper,spare" doc:"A spare is sent the copy too, but nothing waits for it"`
	State       string `json:"state" enum:"level,behind,down,unknown" doc:"A spare that is level can take a keeper's place"`
	RoundTripMs int    `json:"round_trip_ms" doc:"The shortest of the last minute, from the leader"`
	HasLog      bool   `json:"has_log,omitzero" doc:"It holds a base of the ledger, and the log since"`
	NoAntenna   bool   `json:"no_antenna,omitzero"`
}

// A KeeperChoice is the keepers that an administrator wants.
type KeeperChoice struct {
	Stations []int `json:"stations" maxItems:"9" doc:"An odd number is best. With none, the leader chooses"`
}

// A NewKeeper is a station with no antenna, which only keeps the nation's copy.
type NewKeeper struct {
	Name    string `json:"name"`
	Key     []byte `json:"key" doc:"An Ed25519 public key"`
	Address string `json:"address" doc:"host:port"`
}

// ChooseKeepers has the leader make some stations the nation's keepers, as soon as and whenever they are level. With none, it chooses.
func (c *Client) ChooseKeepers(ctx context.Context, stations ...int) (Keepers, error) {
	return fetch[Keepers](ctx, c, call{method: http.MethodPut, path: "/v1/keepers", body: KeeperChoice{Stations: append([]int{}, stations...)}})
}

// AddKeeper adds one to the nation's roster, which gives it a station's number.
func (c *Client) AddKeeper(ctx context.Context, keeper NewKeeper) (Roster, error) {
	return fetch[Roster](ctx, c, call{method: http.MethodPost, path: "/v1/roster/keepers", body: keeper})
}

// ChooseWhoGoesAlone needs a majority of the keepers. A change back from AloneCentre takes effect with the nation's next charter key.
func (c *Client) ChooseWhoGoesAlone(ctx context.Context, who string) (Keepers, error) {
	return fetch[Keepers](ctx, c, call{method: http.MethodPut, path: "/v1/keepers/alone", body: AloneChoice{GoesAlone: who}})
}

// AppealForKeepers returns the motion that the partners must propose, with the same key and reason.
func (c *Client) AppealForKeepers(ctx context.Context, appeal Appeal) (Motion, error) {
	return fetch[Motion](ctx, c, call{method: http.MethodPost, path: "/v1/keepers/appeal", body: appeal})
}
