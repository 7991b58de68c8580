package client

import (
	"context"
	"net/http"
)

// The kinds of motion.
const (
	Revoke  = "revoke"
	Grant   = "grant"
	Appoint = "appoint" // the nation becomes the satellites' pilot, and the motion's Mandate numbers the appointment
)

// A Proposal is a motion as one nation puts it. Nations that propose the same
// thing have voted for the same motion.
type Proposal struct {
	Kind          string  `json:"kind" enum:"revoke,grant,appoint"`
	Nation        int     `json:"nation" doc:"Whose mandate, or who is to be the pilot"`
	Mandate       *uint32 `json:"mandate,omitempty" doc:"Left out: revoke the present one, or grant the next. For appoint: the appointment's number, by default the next"`
	Satellites    []int   `json:"satellites,omitempty" doc:"Left out: all"`
	Key           []byte  `json:"key,omitempty" doc:"For grant: the new mandate's Ed25519 public key. Left out: the charter's"`
	DebitsStandTo *uint64 `json:"debits_stand_to,omitempty" doc:"For grant: the last old deed whose debit stands. Left out: the last one seen here"`
	Reason        string  `json:"reason,omitempty"`
}

// A Motion revokes a mandate, grants one or appoints a pilot, once a majority has voted for it.
type Motion struct {
	ID              string `json:"id" doc:"The SHA-256 hash of its text, the same at every nation. A vote must give all of it"`
	Kind            string `json:"kind" enum:"revoke,grant,appoint"`
	Nation          int    `json:"nation"`
	Mandate         uint32 `json:"mandate"`
	Satellites      []int  `json:"satellites,omitempty" doc:"Left out: all"`
	Key             []byte `json:"key,omitempty"`
	DebitsStandTo   uint64 `json:"debits_stand_to,omitzero"`
	Reason          string `json:"reason,omitempty"`
	Voters          []int  `json:"voters"`
	Needed          int    `json:"needed"`
	Carried         bool   `json:"carried"`
	Heard           []int  `json:"heard,omitempty" doc:"In a list: the nations that are known to have heard that it has carried"`
	SatellitesHeard int    `json:"satellites_heard,omitzero" doc:"In a list: how many satellites have reported having it, with every vote"`
	HonoursTo       uint64 `json:"honours_to,omitzero" doc:"For a carried motion: the nation's deeds up to this number still credit their receivers, if the voters saw those very deeds"`
	HonoursSomeTo   uint64 `json:"honours_some_to,omitzero" doc:"Later ones up to this number do too, if voters had them ahead of the nation's log. None beyond it does"`
}

// A Mandate is a nation's right to command some satellites.
type Mandate struct {
	Nation     int    `json:"nation"`
	Mandate    uint32 `json:"mandate"`
	Revoked    bool   `json:"revoked"`
	Satellites []int  `json:"satellites,omitempty" doc:"Left out: all"`
	Key        []byte `json:"key,omitempty"`
}

// Propose puts a motion to the partners, with this nation's vote for it.
func (c *Client) Propose(ctx context.Context, proposal Proposal) (Motion, error) {
	return fetch[Motion](ctx, c, call{method: http.MethodPost, path: "/v1/motions", body: proposal, once: true})
}

// Vote gives this nation's yes to a motion that has reached it. There is no
// vote against, and a vote can't be taken back.
func (c *Client) Vote(ctx context.Context, motionID string) (Motion, error) {
	return fetch[Motion](ctx, c, call{method: http.MethodPost, path: pathOf("motions", motionID, "votes")})
}

// Motions lists the motions that the nation knows of, open and carried.
func (c *Client) Motions(ctx context.Context) ([]Motion, error) {
	return list[Motion](ctx, c, "/v1/motions")
}

// Mandates lists each nation's newest mandates.
func (c *Client) Mandates(ctx context.Context) ([]Mandate, error) {
	return list[Mandate](ctx, c, "/v1/mandates")
}
