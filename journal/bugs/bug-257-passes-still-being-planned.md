# Bug 257: orders were refused `no_pass` while their passes were still being planned

## How it showed
A tester founded an Accord with one antenna a nation. For five seconds after it was ready, up to 223 of 240 orders with no deadline were refused `no_pass`.

## Cause
A nation is ready with two hours of timetables, and plans most of the 48 at four a second. The ledger took a contact that it didn't know of for none.

## Fix
While the nation is catching up on its timetables, an order that lacks a pass, and whose range goes on beyond them, gets 503 in place of a refusal.
So does an order for a place with such a sighting. A nation that has caught up is 49 hours ahead, so the turn of an hour holds up nothing.
Nor do the plans of a nation whose stations are all lost.

## Tests
`TestNoOrderIsRefusedForWantOfAPassThatIsStillBeingPlanned` fails without the fix. The tester's case now passes.

## Cost
For up to ten seconds after a founding or a long outage, such an order is told to try again, even if it is refused in the end.
Nobody waits for a partner's timetables.

## Review
The tester's case fails with the old program and passes with the new, as real processes.

**Mended:** an order whose first known pass was a partner's, beyond the nation's own plans, was refused for want of quota after that pass, though an earlier one might be about to be planned.
It now gets 503 too, unless it can be queued (`TestNoOrderIsRefusedForWantOfQuotaWhileAnEarlierPassIsBeingPlanned`, which fails without that). This was shown only in a test.

**Open:** nobody waits for a partner's timetables (`TestNoOrderIsRefusedForWantOfAPassThatAPartnerIsStillPlanning`). When three nations were founded together, none of 1,273 refusals
in the first seconds was untrue. Nor did two runs with a paused partner show it, so only the test does.
No mend was built: a partner that is about to publish can't be told from one that never will,
so a wait needs a limit, and the wrong answer comes back beyond it.
A second reader found nothing wrong in the review's mend, by the code.

## Since then
What was left open here is fixed: see [a no says only what is known](../a-no-says-what-is-known.md).
