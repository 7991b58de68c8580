# Bug 144: a queued order for a place expired as revoked, though other imagers could have taken it

## How it showed
The reviewer of [bug 143](bug-143-revoked-on-one-satellite-only.md) read it in the code, and a test of the ledger showed it. It was not tried with real processes.

## Cause
The ledger knows only a few of an order's sightings, and ended the order once all of those were on revoked satellites.

## Fix
It stays queued while the nation has a live mandate on any imager. The leader then brings it other sightings, or it expires at the end of its range.

## Tests
`TestAQueuedOrderForAPlaceOutlivesTheRevocationOfItsSightings`.

## Cost
An order that only revoked satellites see waits until its range has passed. The ledger's version rose.

## Review
No order expired early, in tests of the ledger. But one that lacked energy on a live imager ends as `revoked` if its last sighting is on a revoked one. `TestAQueuedOrderThatLackedEnergyDoesNotExpireAsRevoked` showed that.

## The rest of the fix
The order keeps its earlier reason while any of its sightings, past ones too, is on a satellite where its nation has a live mandate (`obstacle` in `ledger/queue.go`). That test now passes.

## Second review
The test fails without the fix. By reading, a later choice of sightings can't lose the live ones for revoked ones, since it is made only for a better prospect. Nothing new was found. Not tried with real processes.
