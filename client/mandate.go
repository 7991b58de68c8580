package client

import (
	"context"
	"net/http"
)

// The kinds of motion.
const (
	Revoke = "revoke"
	Grant  = "grant"
	Renew  = "renew" // nobody proposes one: the nations void lapsed votes to revoke by themselves
)

// A Proposal is a motion as one nation puts it. Nations that propose the same
// thing have voted for the same motion.
//
// Nil Satellites are left out, and so mean all. Build a list from []int{}, which
// is refused if nothing is added to it.
//
// Reinstates saves proposing a grant again once its revocation has carried; the time that saves
// was not measured. It is off so that no vote lifts a revocation unless its voter meant that.
// Turn it on to reinstate a nation whose revocation this one has voted for, but
// not yet seen carry, as across a cut, or one that still commands some of the grant's satellites.
// See journal/bugs/bug-43-old-votes.md.
type Proposal struct {
	Kind       string  `json:"kind" enum:"revoke,grant"`
	Nation     int     `json:"nation" doc:"Whose mandate"`
	Mandate    *uint32 `json:"mandate,omitempty" doc:"Left out: revoke the present one, or grant the next"`
	Satellites []int   `json:"satellites,omitzero" doc:"Left out: all. An empty list is refused"`
	Key        []byte  `json:"key,omitzero" doc:"For grant: the new mandate's Ed25519 public key, which most of the nation's replicas must hold already. Left out: the one that signs the nation's votes now"`
	Reinstates bool    `json:"reinstates,omitzero" doc:"For grant: lift every revocation on its satellites that this nation has seen carry or has voted for. Without it, a grant lifts those that have carried, and only if the nation commands none of its satellites"`
	Reason     string  `json:"reason,omitempty"`
	NewLife    string  `json:"new_life,omitempty" doc:"For grant, with a new key: the number that the halted nation asked for. That ledger goes on, every other of the nation halts, and its open orders expire"`
}

// A Motion revokes a mandate or grants one, once a majority has voted for it. Among four nations or more, a grant
// then carries as soon as the nodes of more than two thirds have signed it, which they do by themselves.
type Motion struct {
	ID            string   `json:"id" doc:"The same at every nation"`
	Kind          string   `json:"kind" enum:"revoke,grant,renew"`
	Nation        int      `json:"nation"`
	Mandate       uint32   `json:"mandate"`
	Satellites    []int    `json:"satellites,omitempty" doc:"Left out: all"`
	Key           []byte   `json:"key,omitempty"`
	Continues     []uint32 `json:"continues,omitempty" doc:"For a grant: the earliest mandate that its voters did not know to be revoked, on all its satellites or on each founding one, and then perhaps on the added ones. To revoke that one ends this one too. Left out: none"`
	Lifts         []int    `json:"lifts,omitempty" doc:"For a grant: the satellites on which it lifts a revocation. Left out: none"`
	Reason        string   `json:"reason,omitempty"`
	NewLife       string   `json:"new_life,omitempty" doc:"For a grant that begins a new life"`
	Voters        []int    `json:"voters"`
	Needed        int      `json:"needed"`
	Carried       bool     `json:"carried"`
	Follows       uint32   `json:"follows,omitzero" doc:"For a grant: the nation's newest mandate when it was put"`
	Failed        bool     `json:"failed,omitzero" doc:"It takes no more votes, since another ruling came first or its votes have lapsed. Propose it again if it is still wanted"`
	SignersNeeded int      `json:"signers_needed,omitzero" doc:"How many nations must be in touch to sign it, once it has its votes. Left out: votes alone carry it"`
	Signers       []int    `json:"signers,omitempty" doc:"The nations that signed it, once it has carried"`
	Place         uint64   `json:"place,omitzero" doc:"Its place in the Accord's sequence of rulings, once it has carried"`

	LiftsOnAdded   bool `json:"lifts_on_added,omitzero" doc:"For a grant: it lifts a revocation on the added satellites, present and future"`
	RevokesOnAdded bool `json:"revokes_on_added,omitzero" doc:"For a revocation: it covers every founding satellite, alone or with those that have carried, and so the added ones too, present and future"`
}

// A Mandate is a nation's right to command some satellites.
type Mandate struct {
	Nation     int    `json:"nation"`
	Mandate    uint32 `json:"mandate"`
	Revoked    bool   `json:"revoked"`
	Satellites []int  `json:"satellites,omitempty" doc:"Left out: all"`
	Key        []byte `json:"key,omitempty"`

	RevokedOnAdded bool `json:"revoked_on_added,omitzero" doc:"The nation is revoked on the added satellites, present and future. The same in all its rows"`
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
