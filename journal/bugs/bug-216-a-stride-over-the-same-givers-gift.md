# Bug 216: a gift whose proof was too large hid the same giver's next seconds

## How it showed
A reviewer read it in [bug 140](bug-140-a-stride-over-own-seconds.md), and a test of the ledger showed it. A partner gave one second, and after 80 other deeds a second one, just before the first. An order whose range held both was refused `no_pass`.

## Cause
A stride took all of one giver's seconds in an hour to be as hard to prove. But an earlier deed has a shorter proof.

## Fix
A search that has passed over a window and found none goes through the range again, deed by deed (`firstProvable` in `ledger/place.go`).
The strides still come first, or one giver's deeds could use up the 2 MiB of proofs before another's were tried. Both searches share that bound.

## Tests
`TestAGiftThatCannotBeProvedHidesNoEarlierGiftOfTheSameGiver` fails without it.

## Cost
An order that finds no window, and meets a full contact, is searched for twice. The bound on proofs is the same, but is reached more often. The ledger's version rose.

## Review
The test fails without the fix. By reading, the second search always moves on, and counts the same on every replica. Each of its short steps is paid for from the 2 MiB.
With a partner's one-second gifts all over four hours, a search that found nothing took 4.8 ms, against 1.2 ms before. No uplink was filled with real processes.
