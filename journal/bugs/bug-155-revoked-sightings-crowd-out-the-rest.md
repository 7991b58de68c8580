# Bug 155: an order for a place was refused as revoked, though a later sighting only awaited a key

## How it showed
The review of [bug 143](bug-143-revoked-on-one-satellite-only.md) read it in the code, and a test showed it. It was not tried with real processes.

## Cause
An order brings the ledger the 16 earliest sightings that have the best prospect. Since bug 143 the ledger ranks `revoked` below `no_key` and `uncleared`, but the node still ranked them alike. So 16 sightings on revoked satellites hid all later ones, and the refusal was final even while the key was being looked for.

## Fix
The node ranks them as the ledger does (`node/sight.go`).

## Tests
`TestSightingsOnARevokedSatelliteDoNotCrowdOutOneThatAwaitsAKey` fails without it.

## Cost
None.

## Review
The test fails without the fix. The node's ranks were compared with the ledger's, reason by reason, and agree for refusals. Not tried with real processes.
