# Bug 195: an order was refused for quota, and the same order was then granted

## How it showed
A tester, with no fault, on a fleet of four satellites, where floors bind. Each refused order was sent again at once, and 8 of 70 were granted.
The fixes of [bug 153](bug-153-a-floor-that-withheld-too-much.md) had cured the lone orders that we ran again. In batches, 2 of 504 refusals were still false.
Random batches against the rules alone, with all lenders near their floors, had 38 false refusals in 3,013.

## Cause
A round merges its orders into one ask, and the borrower took a short answer to mean more than it did.
- A lender that withheld energy was not asked for storage. One that gave nothing was not asked for anything in that hour, not even for a loan that was still on its way to it.
- A lender gave only whole runs of seconds, only of the 31 shortest, and none after the first that its floor needed. But a run may be the windows of several orders.
- A survey tried an order's first seconds, even scraps that could hold no window. If the floor kept those, the rest of the hour was written off, with the borrower's own loans in it.

## Fix
Energy, storage and seconds are withheld each by itself, and only if the ledger shows that they didn't come. The lender's word that it is at its floor no longer counts in that.
A lender weighs each run by itself, and then gives the ends of those that it can't give whole (`leavingWindows` in `ledger/floor.go`). The count of the floor still has the last word.
A survey tries only seconds that could hold a window, and if they are cut, its answer names those that the floor allows in the rest of the hour.

## Tests
Those in `lending/withheld_test.go` fail without the fix. `TestNoRunOfPartLoansLeavesANationLessThanItsFloor` holds the floor against random asks for too much.
The random batches then had no false refusal in more than 4,000. With real processes, there was none in 727 refusals from batches, or in 52 of lone orders.

## Cost
The random batches took 8% more round trips, and 18% more asks. A survey of seconds makes two trials where it made one.
An order that is refused in the end may take a lender right down to its floor, by the ends of runs. The ledger's version rose.

## Still open
A survey's answer names one set of seconds that the floor allows, the shortest runs first. A longer run that could be spared in their place is not in it, so an order that only that run would hold
is refused (`TestAnOrderFindsItsWindowThoughAFloorCouldSpareAShorterOneInstead`). That was shown against the rules alone, with runs cut by hand. No random run met it.

We also built a rule that gave a short order another round if a longer one had been asked for with it. It took a fifth more round trips, and once the ends of runs
were given it saved no order, so it is gone. It would not help the longer order. A trial for each length would, at the cost of surveys that grow with the batch. That was not built.

## Review
- **Broke, and mended:** the fix caused [bug 206](bug-206-a-survey-that-began-too-late.md). Its fix also cured the case that was left open here, of a survey that tried a shorter order's seconds. The one above is new.
- **Held, with real processes and that fix:** the tester's case, and 270 refusals from random batches and 6 of lone orders, none of which was granted when sent again.
- **Read, and nothing found:** `leavingWindows` takes only runs that lie inside a kept one, and the count has the last word. Each trial of seconds is followed by exactly one for the rest of the hour, as `Limits` expects.
- `leavingWindows` kept its windows for 3,000 random sets of runs. The slowest took 3 ms, and a trial of a whole hour at a drained relay took 56 µs.
- Tests fail without each of: energy and storage apart, either end of a run, the survey's margin, and the floor on a part loan. None now fails without the skipping of scraps, since a second survey makes up for that.

## Fixed later
A lender now gives nothing of a want that its floor cuts, and sends the rule of the floor itself, so the borrower finds any window that it allows. See [one controller](../one-controller.md).
