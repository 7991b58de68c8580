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

## Review
The tester's case now holds, and the test fails without the fix. The auditor is stricter than it was, and the walk and the story only add a tick.
- **Queued orders still blamed the key.** A retry just after the grant gave them that reason, and they kept it if their range had no pass left. Over eight changes of key, 42 of 52 expired as `no_key`.
  Now an order keeps its reason while a key is looked for (`TestAQueuedOrderDoesNotBlameAKeyThatWasNotYetLookedFor`), and none does. The auditor does not judge that reason at an expiry.

A second review found that this test fails without its fix, and that such a retry could still end an order for a place: [bug 143](bug-143-revoked-on-one-satellite-only.md).
