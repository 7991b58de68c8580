package client

import (
	"context"
	"net/http"
	"time"
)

// A Change is what an amendment does to the charter. It has exactly one subject.
type Change struct {
	AddSatellite    *NewSatellite `json:"add_satellite,omitempty"`
	RetireSatellite *Retirement   `json:"retire_satellite,omitempty"`
	AdmitNation     *NewNation    `json:"admit_nation,omitempty"`
	ReplaceKey      *NewKey       `json:"replace_key,omitempty"`
	Uphold          *Upholding    `json:"uphold,omitzero"`
	GiveShare       *ShareGift    `json:"give_share,omitempty"`
	Reason          string        `json:"reason,omitempty"`
}

// A NewSatellite gets the next number. Its budgets never change afterwards, and its shares only by a ShareGift.
type NewSatellite struct {
	Name     string  `json:"name"`
	Elements string  `json:"elements" doc:"Its orbit: one TLE, or one OMM in JSON"`
	Address  string  `json:"address" doc:"host:port"`
	Key      []byte  `json:"key" doc:"Its Ed25519 public key"`
	SealKey  []byte  `json:"seal_key" doc:"The X25519 public key to which targets are encrypted"`
	Pilot    *int    `json:"pilot,omitempty" doc:"Left out: the proposer"`
	Shares   []int64 `json:"shares,omitempty" doc:"Each nation's weight, by its number. Left out: the founders' shares, unless a share has ever been given"`
	Like     *int    `json:"like,omitempty" doc:"A satellite whose model it has. Give this or model"`
	Model    *Model  `json:"model,omitempty"`
}

// A Model is a satellite's budgets and hardware, as in the charter file.
type Model struct {
	Kind       string `json:"kind" enum:"imaging,relay"`
	EnergyJ    int64  `json:"energy_j"`
	StorageMB  int64  `json:"storage_mb"`
	BatteryJ   int64  `json:"battery_j"`
	ChargeW    int64  `json:"charge_w"`
	RecorderMB int64  `json:"recorder_mb"`
	RetentionS int64  `json:"retention_s"`
	Sensor     Sensor `json:"sensor,omitempty" enum:"optical,radar"`
	SlewS      int64  `json:"slew_s,omitzero"`
	LeastJS    int64  `json:"least_j_s,omitzero"`
	LeastMBS   int64  `json:"least_mb_s,omitzero"`
	SceneKm    int64  `json:"scene_km,omitzero"`
}

// A Retirement ends all orders on a satellite, for good.
type Retirement struct {
	Satellite int `json:"satellite"`
}

// A NewNation gets the next number. It has no share of the satellites that are flying until it is given one, and no stations until it adds some.
type NewNation struct {
	Name     string       `json:"name"`
	Key      []byte       `json:"key" doc:"Its charter key"`
	Replicas []NewReplica `json:"replicas" doc:"1, 3 or 5"`
}

// A NewReplica is one process of a new nation's control node.
type NewReplica struct {
	Address string `json:"address" doc:"host:port for other processes"`
	API     string `json:"api" doc:"host:port for clients"`
	Key     []byte `json:"key"`
}

// A NewKey replaces a nation's charter key. The nation is then granted its next mandate under it.
type NewKey struct {
	Nation int    `json:"nation"`
	Key    []byte `json:"key"`
	// NewLife is for a nation that has lost its ledger, and has made this key with "boreal restore".
	NewLife bool `json:"new_life,omitzero" doc:"The ledger that was restored with this key takes over, and any other of the nation's ends for good"`
}

// An Upholding keeps some carried motions in force for good. It is needed only if they are too many
// for the amendment that admits a nation or replaces a key, which then says so. With nothing to uphold,
// it is the ruling that frees a nation from the pledge of a gift that can't carry.
type Upholding struct {
	Motions []string `json:"motions,omitempty" readOnly:"true" doc:"The proposer's replica picks them"`
}

// A ShareGift moves a part of the proposer's share to another nation, for good.
type ShareGift struct {
	Giver      *int      `json:"giver,omitempty" doc:"Only the giver may propose it, so this may be left out"`
	To         int       `json:"to"`
	Percent    int64     `json:"percent" doc:"1 to 100, of the time, energy, storage and uplink that are the giver's by the charter"`
	Satellites []int     `json:"satellites,omitempty" doc:"Left out: all that there are when it carries"`
	From       time.Time `json:"from,omitzero" doc:"On the hour. The giver must have granted and lent nothing from then on. Left out: a day beyond the horizon"`
}

// The states of an amendment.
const (
	AmendmentOpen     = "open"     // it lacks signatures
	AmendmentSigned   = "signed"   // it has enough, and the nations' leaders are agreeing on its place
	AmendmentCarried  = "carried"  // it has made an edition of the charter
	AmendmentConflict = "conflict" // another has carried, and this one no longer fits
)

// An Amendment changes the charter, once more than two thirds of the nations have signed it.
type Amendment struct {
	ID      string  `json:"id" doc:"The SHA-256 hash of its text, the same at every nation. A signature must give all of it"`
	Summary string  `json:"summary"`
	Change  Change  `json:"change"`
	Sequel  *Sequel `json:"sequel,omitempty"`

	State    string    `json:"state" enum:"open,signed,carried,conflict"`
	Conflict string    `json:"conflict,omitempty"`
	WaitsFor string    `json:"waits_for,omitempty" doc:"Why a gift that has its signatures is not being agreed on yet"`
	Signers  []int     `json:"signers" doc:"Once it has carried: those known here by then, which are none if this nation was cut off"`
	Needed   int       `json:"needed"`
	Lapses   time.Time `json:"lapses,omitzero" doc:"Unless it has carried by then"`

	Edition         int   `json:"edition,omitzero" doc:"The one that it made"`
	Heard           []int `json:"heard,omitempty" doc:"The nations that are known to have that edition"`
	SatellitesHeard int   `json:"satellites_heard,omitzero" doc:"How many satellites have reported having it"`
}

// A Sequel is the grant for which every nation votes by itself, once a charter key has been replaced.
type Sequel struct {
	Mandate       uint32 `json:"mandate" doc:"It is granted to the new key"`
	DebitsStandTo uint64 `json:"debits_stand_to"`
}

// Amend puts a change to the partners, with this nation's signature. If the same is open already, it signs that.
func (c *Client) Amend(ctx context.Context, change Change) (Amendment, error) {
	return fetch[Amendment](ctx, c, call{method: http.MethodPost, path: "/v1/amendments", body: change})
}

// Sign gives this nation's signature to an amendment that has reached it. It can't be taken back.
func (c *Client) Sign(ctx context.Context, amendmentID string) (Amendment, error) {
	return fetch[Amendment](ctx, c, call{method: http.MethodPost, path: pathOf("amendments", amendmentID, "signatures")})
}

// Amendment returns one that has reached the nation.
func (c *Client) Amendment(ctx context.Context, id string) (Amendment, error) {
	return get[Amendment](ctx, c, pathOf("amendments", id), nil)
}

// Amendments lists those that have carried, in order, and then the open ones.
func (c *Client) Amendments(ctx context.Context) ([]Amendment, error) {
	return list[Amendment](ctx, c, "/v1/amendments")
}
