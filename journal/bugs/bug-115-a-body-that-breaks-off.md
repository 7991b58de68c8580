# Bug 115: the Go client gave a final 400 for a batch that was granted

## How it showed
A tester of the clients found it. A desk's network stood still for 12 s while a batch went up. One replica answered 400, the client returned that, and another replica granted all 200 orders.

## Cause
A body that timed out was called `malformed`. The client takes that for a no that every replica would give, so it didn't wait for its other attempts. It was a hole in [bug 9](bug-09-a-no-after-an-unknown-outcome.md)'s fix.

## Fix
A body that doesn't arrive gets 503 `unavailable`, at every door.

## Tests
`TestABodyThatBreaksOffGetsNoFinalAnswer`. The tester's case now gets its 200 results.

## Cost
None.

## Review
Held. The tester's case passes, and seven routes of a real replica said 503 to a body that was cut off, with a length or in chunks. The test fails without the fix.
A header that breaks off can still get a bare 400 from `net/http`. By its code, the client waits for its other attempts before it believes that.
