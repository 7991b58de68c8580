# Bug 266: an order larger than a satellite's whole budget was advised to queue

## How it showed
A tester saw it, for energy. P90 says that advice tells what would work.

## Cause
The advice went by the reason alone.

## Fix
An order that is short of quota, and needs more energy or storage than the charter gives its satellite for an hour, is told those limits and to order less (`adviseOnSize`).
An order for a place is held against the largest of the imagers' budgets. One that asked to queue is still queued, and is told the same.

## Tests
`TestAnOrderBeyondAWholeBudgetIsToldToAskForLess` fails without it.

## Cost
None. An order within the whole budget, but beyond what partners' floors let them lend, is still advised to queue, since a gift could serve it.

## Review
On real processes, orders too large for an imager, a relay or any imager were told the limits, refused or queued. One for a satellite that does not exist got 422. The test passed 20 times with the race detector.
