package client

import (
	"context"
	"errors"
	"net/http"
	"time"
)

// A Role is what a token may do. Each may do all that the one before may.
type Role string

const (
	Read       Role = "read"       // see everything of the nation's, but for tokens and backups
	Task       Role = "task"       // submit orders, and cancel its own
	Administer Role = "administer" // lend, vote, make tokens and take backups
)

// A TokenRequest asks for a new token.
type TokenRequest struct {
	Name string `json:"name" doc:"Whom the audit trail will name. It is never used again, even after revocation"`
	Role Role   `json:"role" enum:"read,task,administer"`

	CancelAny bool `json:"cancel_any,omitzero" doc:"Lets a task token cancel what other tokens sent"`
	Urgent    bool `json:"urgent,omitzero" doc:"Lets a task token send urgent orders and campaigns"`
}

// A Token lets its bearer act for one nation.
type Token struct {
	Name      string    `json:"name"`
	Role      Role      `json:"role"`
	Created   time.Time `json:"created,omitzero"`
	Revoked   bool      `json:"revoked,omitzero"`
	CancelAny bool      `json:"cancel_any,omitzero" doc:"It may cancel what other tokens sent"`
	Urgent    bool      `json:"urgent,omitzero" doc:"It may send urgent orders and campaigns"`
	Secret    string    `json:"secret,omitempty" doc:"Shown once, when the token is made. The node keeps only its hash"`
}

// An Act is one line of the audit trail.
type Act struct {
	At     time.Time `json:"at"`
	By     string    `json:"by"`
	Action string    `json:"action"`
	Detail string    `json:"detail,omitempty"`
}

// CreateToken makes a token, and returns it with its secret. A halted nation can't confirm a token, so then
// both are returned with an error whose code is [CodeHalted]. That token works unless newer disks end the halt.
func (c *Client) CreateToken(ctx context.Context, name string, role Role) (Token, error) {
	return c.CreateTokenWith(ctx, TokenRequest{Name: name, Role: role})
}

// CreateTokenWith is CreateToken with all that can be asked for.
func (c *Client) CreateTokenWith(ctx context.Context, request TokenRequest) (Token, error) {
	token, err := fetch[Token](ctx, c, call{method: http.MethodPost, path: "/v1/tokens", body: request, once: true})
	if secret := provisionalSecret(err); secret != "" {
		token = Token{Name: request.Name, Role: request.Role, CancelAny: request.CancelAny, Urgent: request.Urgent, Secret: secret}
	}
	return token, err
}

func provisionalSecret(err error) string {
	if problem := new(Problem); errors.As(err, &problem) {
		return problem.ProvisionalSecret
	}
	return ""
}

// Tokens lists the nation's tokens, without their secrets.
func (c *Client) Tokens(ctx context.Context) ([]Token, error) {
	return list[Token](ctx, c, "/v1/tokens")
}

// RevokeToken ends a token for good.
func (c *Client) RevokeToken(ctx context.Context, name string) (Token, error) {
	return fetch[Token](ctx, c, call{method: http.MethodDelete, path: pathOf("tokens", name)})
}

// Whoami describes the client's own token.
func (c *Client) Whoami(ctx context.Context) (Token, error) {
	return get[Token](ctx, c, "/v1/whoami", nil)
}

// Audit returns one page of who ordered, cancelled, lent and voted, newest first.
func (c *Client) Audit(ctx context.Context, paging Paging) (Page[Act], error) {
	return page[Act](ctx, c, "/v1/audit", query{}, paging)
}

// A TimeSetting says what the time really is.
type TimeSetting struct {
	Now    time.Time `json:"now" doc:"By a clock that you trust. The replicas' clocks must be within five minutes of it"`
	Reason string    `json:"reason" doc:"For the audit trail: 1 to 128 bytes"`
}

// SetTime makes the nation go by its replicas' clocks, which must show about the given time. It
// does nothing if the nation goes by them already.
func (c *Client) SetTime(ctx context.Context, now time.Time, reason string) (Status, error) {
	return fetch[Status](ctx, c, call{method: http.MethodPost, path: "/v1/time", body: TimeSetting{now, reason}})
}
