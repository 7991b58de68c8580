# Bug 183: a replica that held a disowned log was never filled by its siblings

## How it showed
A review of the feed suspected it, and a test of feeds showed it. A replica is down while a partner disowns a thief's claims, and comes back when that partner can't be reached. Its mirror was never filled, so it answered every list of all partners' orders with 503.

## Cause
A sibling's true log contradicts the replica's copy with `ErrDisowned`. `drawLevel` copied a sibling's whole mirror for every other kind of fork, but not for that.

## Fix
It does so for that too.

## Tests
`TestAReplicaThatHoldsADisownedLogIsFilledByItsSiblings`.

## Cost
None.

## Review
A tester read the fix, and saw its test fail without it. It was not tried on real processes.
