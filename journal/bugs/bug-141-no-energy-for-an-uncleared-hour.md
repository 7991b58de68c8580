# Bug 141: an order that fitted an uncleared hour was told that its nation lacked energy

## How it showed
A sweep of the simulator: seed 8001718 broke `working_nations_grant`. A reinstated nation had the energy for an order in one hour, which was uncleared, and had lent all of the next.
The order was refused `no_energy`. That was untrue, and its advice hid that a later try might do.

## Cause
The fix of [bug 48](bug-48-backdated-deeds.md) said `uncleared` only if every hour of the range was.

## Fix
A refused or queued order is told `uncleared` if the book shows its energy and storage in such an hour (`reasonToTell` in `ledger/testimony.go`). It borrows and waits for its other hours as before.
An order for a place is judged by the sighting that came nearest to a grant, and not by its others.

## Tests
`TestAnOrderThatFitsOnlyAnUnclearedHourIsToldSo`.

## Cost
One look at each hour of the range, for an order that is short. Not measured.

## Review
The test fails without the fix, and only the reason changes: what is granted, borrowed or queued does not. Seconds are not looked at, so an order that also lacks them in the uncleared hour is told `uncleared` too.
That is true of the hour, where nothing can be borrowed either.
