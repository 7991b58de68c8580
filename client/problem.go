package client

import "errors"

// A Problem is the API's error, in the form of RFC 9457. With a status below
// 500 it is final, and the request changed nothing. A write that is told no
// while another of its attempts may take effect returns an error that is no Problem.
type Problem struct {
	Type   string `json:"type" doc:"A URI for the code"`
	Title  string `json:"title"`
	Status int    `json:"status"`
	Code   string `json:"code" doc:"What a program should look at"`
	Detail string `json:"detail" doc:"What is wrong, and what to do about it"`
	Field  string `json:"field,omitempty" doc:"The field or parameter at fault"`

	ProvisionalSecret string `json:"provisional_secret,omitempty" doc:"The secret of a token that a halted nation has made, but can't confirm"`
}

// The codes of Problems.
const (
	CodeMalformed    = "malformed"    // 400: not the JSON that was expected
	CodeUnauthorized = "unauthorized" // 401: no token, or none of this nation's
	CodeForbidden    = "forbidden"    // 403: the token's role is too low
	CodeNotFound     = "not_found"    // 404
	CodeConflict     = "conflict"     // 409: well-formed, but the ledger's state does not allow it
	CodeUnknown      = "unknown"      // 409: the order is not in the ledger, which may have lost it
	CodeAlreadyDone  = "already_done" // 409: a request with this write id has taken effect, and its answer can't be given again
	CodeGone         = "gone"         // 410: a watch can't be resumed from there
	CodeTooLarge     = "too_large"    // 413
	CodeInvalid      = "invalid"      // 422: a value is out of range
	CodeIDReused     = "id_reused"    // 422: the id belongs to an order or a write with other contents
	CodeOverloaded   = "overloaded"   // 429: turned away before anything was done
	CodeUnavailable  = "unavailable"  // 503: no quorum just now; a write may yet take effect
	CodeRefilling    = "refilling"    // 503: the replica's mirror has yet to catch up
	CodeHalted       = "halted"       // 503: the nation has stopped granting
	CodeInternal     = "internal"     // 500
)

func (p *Problem) Error() string { return p.Detail }

// CodeOf returns the code of the Problem that err wraps, or "" if there is none.
func CodeOf(err error) string {
	if problem, ok := errors.AsType[*Problem](err); ok {
		return problem.Code
	}
	return ""
}
