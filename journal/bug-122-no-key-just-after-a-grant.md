# Bug 122: just after a grant, orders were refused for a key that was there

## How it showed
A tester of the operator's tools followed the runbook's steps for a stolen key while desks sent orders. In three grants, 19 orders were refused for good as `no_key`,
though every replica had had the key for seconds. The auditor excused any `no_key` after a vote to revoke.

## Cause
The ledger took a key for missing unless the last tick had named it, and a tick names only the keys of grants that have carried.

## Fix
A tick now also names the keys that are missing. An order or gift that needs a key which is in neither list gets 503, and nothing is saved (`ledger/signing.go`).
The auditor excuses `no_key` only while the record shows that a key was away, which only the simulator arranges.

## Tests
`TestNothingIsRefusedForAKeyUntilTheLeaderHasLookedForIt` and `TestOnlyAKeyThatWasAwayExcusesARefusalForIt`.

## Cost
Those orders must be sent again, which clients do by themselves. That lasts until the next tick, or if the key is missing, until the siblings have been asked ([bug 124](bug-124-a-leader-without-the-key.md)).
