# Bug 130: a queued order could get a window beyond its 72 hours

## How it showed
A tester of the clients found it, with no fault: 74 of 12,558 orders. They had left `not_after` out.

## Cause
The queue expired such an order one horizon after its saving, but placed it within one horizon of the present.

## Fix
`Ledger.Awaiting` fills in the deadline, and all that tries a queued order, or borrows or searches for it, goes by that.

## Tests
`TestAQueuedOrderGetsNoWindowBeyondTheHorizonOfItsSaving`. In the tester's case the order now stays queued.

## Cost
None.

## Review
Held. The tester's case was run again with real processes, and the order stayed queued. The test fails without the fix. A queued order for a place was read, and not run.
