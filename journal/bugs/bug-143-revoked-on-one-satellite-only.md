# Bug 143: a queued order for a place expired as revoked, though one of its satellites only awaited a key

## How it showed
The review of [bug 122](bug-122-no-key-just-after-a-grant.md). An order waited for two satellites, and its nation was revoked on the first. A change of key on the second ended it as `revoked`.

## Cause
An order for a place takes the reason of the sighting that came nearest to a grant. `revoked`, `no_key` and `uncleared` ranked alike, so the earliest won, and `revoked` ends a queued order.

## Fix
`revoked` now ranks below the other two (`ledger/place.go`), so it is given only if it holds of every sighting that the order has brought.

## Tests
`TestAQueuedOrderIsNotRevokedWhileOneOfItsSatellitesAwaitsAKey`.

## Cost
The ledger's version rose.

## Review
The fix held, but its test passed without it once [bug 144](bug-144-revoked-in-its-sightings-only.md) was fixed. It now also looks at which sighting's reason is given.
