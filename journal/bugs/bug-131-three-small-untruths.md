# Bug 131: three answers said less than was known

## How it showed
A tester of the clients found them. `boreal status` counted 471 deeds of 2,283 as if that were all. An order that a full queue had refused was advised to queue. `order cancel` exited with 0 for an order that had been cut short.

## Cause
The command dropped the answer's `partial`. The advice didn't look at what the order had asked for. Only `executed` counted as too late.

## Fix
The count says "at least", the advice says that the queue is full, and `order cancel` fails for an order that may have run.

## Tests
`TestACommandPassesOnWhatTheAnswerAdmits` and `TestAnOrderThatAFullQueueRefusedIsNotToldToQueue`.

## Cost
None.

## Review
Read, and nothing broke. The ledger refuses a short order that asked to queue only if the queue is full, so the advice is true. Both tests fail without the fix, in each of the three parts. None was run again with real processes.
