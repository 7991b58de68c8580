package main

// Holds are not built. This file works out from a run's asks how often they would fail to save a trip (journal/holds-review.md).

import (
	"fmt"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// mostHeld is how many slots of one lender's a borrower may hold.
const mostHeld = 8

// An obstacle keeps a grant from taking one round trip.
type obstacle int

const (
	none        obstacle = iota
	otherHolder          // another borrower holds the slot
	ownTicket            // the borrower has just lost a race there, or may have only one ticket in a slot
	tooMany              // it holds mostHeld slots
	slowAnyway           // it waited in the gap between asks, or asked twice
	obstacles
)

type sentWant struct {
	escrow.Slot
	atMs             int64
	borrower, lender int
	obstacle
}

// A waitedGrant is a borrowed grant that waited for its loan.
type waitedGrant struct {
	nation, satellite int
	window            escrow.Run
	fromMs, toMs      int64
}

type races struct {
	wants  []sentWant // that orders waited for, oldest first
	grants []waitedGrant
}

func (r *races) noteAsk(atMs int64, borrower, lender int, ask *msg.Ask) {
	for _, want := range ask.Wants {
		if !want.Ahead && !want.Survey {
			r.wants = append(r.wants, sentWant{escrow.Slot{Satellite: int(want.Satellite), Hour: want.Hour}, atMs, borrower, lender, none})
		}
	}
}

// placeHolds finds each want's obstacle. A witness keeps a hold for keptMs, and its borrower for loanMs.
func (r *races) placeHolds(keptMs, loanMs int64, oneTicket bool) {
	for i := range r.wants {
		want, held := &r.wants[i], map[escrow.Slot]bool{}
		want.obstacle = none
		for _, earlier := range slices.Backward(r.wants[:i]) {
			ageMs := want.atMs - earlier.atMs
			if ageMs >= loanMs {
				break
			}
			own, holds, same := earlier.borrower == want.borrower, earlier.obstacle == none, earlier.Slot == want.Slot
			switch {
			case earlier.lender != want.lender:
			case same && !own && holds && ageMs < keptMs:
				want.obstacle = otherHolder
			case same && own && want.obstacle == none && (earlier.obstacle == otherHolder || holds && oneTicket):
				want.obstacle = ownTicket
			case !same && own && holds:
				held[earlier.Slot] = true
			}
		}
		if want.obstacle == none && len(held) >= mostHeld {
			want.obstacle = tooMany
		}
	}
}

// report counts a grant under each obstacle of any want that its nation sent for its hours while it waited. So it errs on the high side.
func (r *races) report(roundTripMs int64, borrowed int, oneTicket bool) {
	keptMs, loanMs := roundTripMs+3*commitMs, 2*roundTripMs+5*commitMs
	r.placeHolds(keptMs, loanMs, oneTicket)
	var met [obstacles]int
	for _, g := range r.grants {
		var meets [obstacles]bool
		meets[slowAnyway] = g.toMs-g.fromMs > loanMs+5*commitMs
		for _, want := range r.wants {
			if want.borrower == g.nation && want.Satellite == g.satellite && g.window.Clip(escrow.Hour(want.Hour)).Len() > 0 &&
				want.atMs+2*roundTripMs > g.fromMs && want.atMs+roundTripMs <= g.toMs {
				meets[want.obstacle] = true
			}
		}
		meets[none] = !slices.Contains(meets[otherHolder:], true)
		for o, is := range meets {
			if is {
				met[o]++
			}
		}
	}
	percent := func(n int) float64 { return 100 * float64(n) / float64(max(borrowed, 1)) }
	if oneTicket {
		fmt.Printf("with only one ticket in a slot: %.2f%% in all\n", percent(len(r.grants)-met[none]))
		return
	}
	fmt.Printf("with holds, of %d borrowed grants: %.2f%% meet another holder, %.2f%% their own ticket and %.2f%% the limit; %.2f%% are slow anyway; %.2f%% in all\n",
		borrowed, percent(met[otherHolder]), percent(met[ownTicket]), percent(met[tooMany]), percent(met[slowAnyway]), percent(len(r.grants)-met[none]))
}
