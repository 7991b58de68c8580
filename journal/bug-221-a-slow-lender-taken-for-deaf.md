# Bug 221: a lender on a slow link was taken for one that can't hear

## How it showed
A reviewer saw `TestAnOrderWaitsForALenderThatIsSlowButHeard` fail, and then 2 of 160 runs of its case on busy cores. The order was refused for good after 4 s, with its loan on the way.
With a round trip of 1.6 s in place of 1.1 s, that happened in 10 tries of 10.

## Cause
After an ask has timed out, a lender counts as silent until it completes a new handshake, and a silent one is given up after 3 s. A handshake takes about three round trips.
So on a link of over a second, the order was granted only if the deed came first.

## Fix
The borrower also sends an empty survey on the connections that it has. An answer shows in one round trip that the lender hears (`node/deaf.go`).

## Tests
`TestALenderOnASlowLinkIsNotTakenForOneThatCannotHear`, on real processes. The fix has had no review of its own.

## Cost
One small call to each of a lender's replicas after an ask has timed out, at most once a second. By the code, a round trip of about 3 s would still be too long.
