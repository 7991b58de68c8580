# Bug 235: on a very slow link, a lender's no uses up the patience with it (open)

## How it showed
A reviewer found it on real processes, after the fix of [bug 234](bug-234-patience-used-up-by-a-slow-link.md). At a round trip of 3.5 s, one order was refused at its lender's floor.
The next was refused too, though that lender would have covered it.

## Cause
An ask has 3 s in all. A no can't come in that time beyond a round trip of 3 s, nor a loan beyond 1.5 s. Only a loan in full makes up for that, so a no or a part uses up patience.
With none left, an order is refused when its ask runs out.

## What was tried
The fix of bug 234 restores patience after a late loan in full, and shares the 3 s out by the measured round trip. Two ways to go further were weighed, and not built:
- To restore it after any late deed would let a liar put a refusal off for ever, at a joule a time.
- So would asks that grow with the round trip, which the lender can fake. Once they outlast a desk's 5 s, no order gets its last try.

A whole fix might keep what a round has learnt from one sending of an order to the next.

## Tests
`TestASlowLendersNoCostsNoLaterOrderItsLoan` is expected to fail.
