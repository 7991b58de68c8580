package control

import (
	"crypto/ed25519"
	"slices"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/placement"
	"accord.example/boreal/internal/world/msg"
)

// An ID ties an action to the event that ends it. The driver must end every action that has one: with
// the event that the action names, or else with Failed. An event that comes twice or too late is ignored.
type ID uint64

// An Event is something that has happened to a replica.
type Event interface{ event() }

type (
	// Tick says that the time of the last Wake has come. It may come sooner.
	Tick struct{}
	// Applied tells of a batch that the ledger has applied. It is needed only if it Concerns the controller.
	Applied struct{ Outcome *ledger.Outcome }
	// Asked brings a partner's ask, which may be hostile. Call is the driver's own name for it, which the Answer repeats.
	Asked struct {
		Call     uint64
		Borrower int
		Ask      *msg.Ask
	}
	// HungUp says that nobody waits for the Answer to an Asked any more, so there may be none.
	HungUp struct{ Call uint64 }
	// Committed ends a Propose or a Publish.
	Committed struct {
		ID      ID
		Results []ledger.Result
	}
	// Answered ends an Ask. See Ask.Open.
	Answered struct {
		ID       ID
		Answer   *msg.Answer
		Deeds    []*escrow.Deed // those of the answer that are new and well signed
		Promised []*escrow.Deed // those that the lender has signed, and that don't count yet
	}
	// Delivered brings one witness's good countersignatures of a partner's deeds. See OpenDelivery.
	Delivered struct {
		Witness int
		Panel   *escrow.Panel
		Deeds   []*msg.Signed // as in msg.Delivery
	}
	// Pleaded ends a Plead. See Plead.Open.
	Pleaded struct {
		ID         ID
		Signatures [][]byte // by deed of the plea; nil if there is no good one
	}
	// Sighted ends a Sight.
	Sighted struct {
		ID        ID
		Sightings []*ledger.Sighting
		Darkness  *ledger.Darkness // if there is none for want of light
	}
	// Failed ends any action. It may have taken effect all the same.
	Failed struct{ ID ID }
)

// An Action is something for the driver to do. It must not wait for one before it starts the next.
type Action interface{ action() }

type (
	// Wake asks for a Tick by some time. It replaces the last Wake.
	Wake struct{ At time.Duration }
	// Propose commits some commands as one batch, with one try.
	Propose struct {
		ID       ID
		Commands []*ledger.Command
	}
	// Ask calls a lender.
	Ask struct {
		ID      ID
		Lender  int
		Ask     *msg.Ask
		Timeout time.Duration
	}
	// Answer replies to an Asked. See Answer.Sign.
	Answer struct {
		Call     uint64
		Answer   *msg.Answer
		Promised []ledger.Unsigned
		// OnlyRead says that the ask led to no proposal, so the answer is only as new as the view. The borrower refuses orders
		// on a no. So unless the view had all that the nation had committed when the ask came, the driver must catch up and ask again.
		OnlyRead bool
	}
	// Plead signs a plea with a key, and brings it to a witness. Pleads that follow each other may share a Plea.
	Plead struct {
		ID      ID
		Witness int
		Plea    *msg.Plea
		Key     ed25519.PublicKey
		Panel   *escrow.Panel
		Timeout time.Duration
	}
	// Publish signs some deeds, and commits that. See Publish.Sign.
	Publish struct {
		ID      ID
		Deeds   []Countersigned
		Stalled []uint64
	}
	// Sight finds the first sightings of a request's target within a range. See Sight.Find.
	Sight struct {
		ID      ID
		Request *ledger.Request
		Within  escrow.Run
		Limit   int
		Horizon int64 // how far to look for the next light; 0 if darkness is of no interest
		// DividesAll asks for every pass in parts, and not only for the firstParts, if the request is for the best angle.
		DividesAll bool
		Full       []*ledger.Sighting // whole passes that it then leaves out
		Shut       []bool             // by satellite, if set: the imagers that may be left out
		Sieve      *placement.Sieve   // if set, the sightings that it stops may be left out
	}
)

// Countersigned is a pending deed that has a quorum of countersignatures.
type Countersigned struct {
	ledger.Unsigned
	Countersignatures []byte
}

// Concerns reports whether a controller has any use for an outcome.
func Concerns(o *ledger.Outcome) bool {
	return len(o.Demand)+len(o.Credited)+len(o.Freed)+len(o.Released) > 0 || o.Published ||
		slices.ContainsFunc(o.Results, func(r ledger.Result) bool { return r.Waits != 0 || r.Deed != nil })
}

func (HungUp) event()    {}
func (Tick) event()      {}
func (Applied) event()   {}
func (Asked) event()     {}
func (Committed) event() {}
func (Answered) event()  {}
func (Delivered) event() {}
func (Pleaded) event()   {}
func (Sighted) event()   {}
func (Failed) event()    {}

func (Wake) action()    {}
func (Propose) action() {}
func (Ask) action()     {}
func (Answer) action()  {}
func (Plead) action()   {}
func (Publish) action() {}
func (Sight) action()   {}
