# Bug 161: a nation that could make no deed went on borrowing ahead

## How it showed
The review of [bug 112](bug-112-loans-that-nobody-will-sign.md) found it. Open votes left a nation no quorum of witnesses. In one hour it came to hold 80% of a satellite's energy, and a partner's order was refused.
The refusal was true, but the quota lay idle.

## Cause
Borrowing ahead is a guess, which does no harm since what is left over is lent again or given back. Both take a deed, and such a nation makes none.

## Fix
A nation asks nothing ahead on a satellite where its deeds are stalled or would be (`lending/ahead.go`). It still borrows for orders that wait.

## Tests
`TestANationThatCanGiveNothingBackBorrowsNothingAhead`. Without the fix the nation is left with 62 kJ that no order has asked for.

## Cost
Meanwhile each of its orders beyond its quota there waits for a loan, which takes two round trips. What it had borrowed before stays with it, and so does whatever a lender adds to a loan for an order that waits.

## Review
The rule was read, and the test fails without it. It was not tried on real processes.
