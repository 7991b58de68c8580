# Bug 221: a lender on a slow link was taken for one that can't hear

## How it showed
A reviewer saw `TestAnOrderWaitsForALenderThatIsSlowButHeard` fail, and then 2 of 160 runs of its case on busy cores. The order was refused for good after 4 s, with its loan on the way.
With a round trip of 1.6 s in place of 1.1 s, that happened in 10 tries of 10.
A tester found it too: at 1.5 s, 10 of 12 orders were refused for seconds that an idle partner held.

## Cause
After an ask has timed out, a lender counts as silent until it completes a new handshake, and a silent one is given up after 3 s. A handshake takes about three round trips.
So on a link of over a second, the order was granted only if the deed came first.

## Fix
The borrower also sends an empty survey on the connections that it has. An answer shows in one round trip that the lender hears (`node/deaf.go`).

## Tests
`TestALenderOnASlowLinkIsNotTakenForOneThatCannotHear`, on real processes.

## Cost
One small call to each of a lender's replicas after an ask has timed out, at most once a second. By the code, a round trip of about 3 s would still be too long.

## Review
The test fails without the fix. On real processes a one-way cut still brought the refusal in 4 s, and a lender with no majority in 4.4 s. Both lent again afterwards.
By the code, a liar gains nothing by answering only empty surveys, since a handshake did as much. They go outside the pace of asks, but cost a lender no commit.
- **Broke:** 6 of the tester's 12 orders were still refused, once the patience with the lender had run out. At 3.5 s all were. That is [bug 234](bug-234-patience-used-up-by-a-slow-link.md).
- **Not explained:** at 1.5 s, a cut once brought the refusal after 1.8 s, and the next time after 3.8 s. A check of the lender's hearing that is under way probably uses up part of the 4 s.
