# Bug 29: only the oldest 2,048 queued orders were borrowed for

## How it showed
An order that was queued during a cut stayed queued after it, though a partner had the quota. Before it stood 2,100 orders that nobody could help.

## Cause
Each second the leader worked out a round of asks for up to 2,048 queued orders, and began at the oldest every time.

## Fix
It goes on where it left off, and begins again at the queue's end.

## Tests
`TestAQueuedOrderIsBorrowedForBehindOthersThatNobodyCanHelp`, with `BOREAL_LONG`.

## Cost
With more than 2,048 queued, the oldest are no longer asked for every second. A full queue of 50,000 takes 25 s or more to go round.

## Review
Nothing was found against the fix. The test allowed 45 s, and is back at the reproduction's 30. The case of 2,000 orders, which it leaves out, was a control that needs no fix.
