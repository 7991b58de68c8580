# Bug 104: days of large doubt make all of a nation's orders miss

Fixed for a nation that hears a majority. It came with the fix of bug 12, which stays: an order that runs late and is logged as on time is worse than one that is truly reported `missed`.

## How it showed
A ledger had the right time, and a doubt of a year. From the fifth day on, every order was `missed`.

## Cause
A satellite starts no command later than its owner's [ceiling](bug-12-late-runs.md) allows. The ceiling includes the doubt, so a nation in doubt
can't renew it, and the old one gains 8.6 s a day for the oscillator's drift. After about three days that has used up the leeway. The doubt is large while
most of the machines' clocks are ahead, while one is ahead and another replica is dead, while the time is guessed, or while a majority of the nations lies.

## Fix
A ceiling without the doubt would let orders run late when the nation really is behind, as after its machines were frozen. So the doubt is narrowed instead.
Each nation tells its partners the latest that its own clocks allow. Machines' clocks that are ahead count only up to what a majority of the nations has said since they leapt (`timekeeping/keeper.go`).

## What is left
A nation that is cut off for three days, with most of its clocks ahead all that time, still misses its orders. So does one in an Accord of two, where the partner alone is no majority.
By itself it can't tell a leap of its clocks from a freeze of its machines, and after a freeze its orders would run late. We know of no fix. The reports are true,
`boreal status` says `CLOCK`, and mending the clocks ends the doubt.

## Tests
`TestAMajorityOfTheNationsEndsTheDoubtThatALeapBrings` and `TestWhatPartnersSaidBeforeAFreezeEndsNoDoubt`. `TestOrdersStillRunAfterDaysOfDoubt`, in which nothing narrows the doubt, is still expected to fail.

## Cost
A partner's answer about the time has one more number. A lying majority of the nations could hide a real freeze.

## Review
Nothing broke, and `time-server` held on seed 7731. No test failed if the doubt went by the lowest bound of any partner, so `TestAMinorityOfLiarsHidesNoFreeze` was added.
A partner whose own clocks are all behind counts as a liar here.
