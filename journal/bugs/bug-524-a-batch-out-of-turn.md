# Bug 524: a copy of a waiting order let the rest of its batch overtake

Fixed. Found by a model that tested a desk's commands.

## How it showed
B was waiting for a loan when the batch A, B, C came. A had to borrow too. C was decided before A.

## Cause
An order waits behind one other, the last of its batch that waits. B had come alone and was not behind A, so neither was C.

## The fix
When an order joins one that waits apart from the batch's earlier orders, the ledger admits no more of that batch. The replica waits for the answers so far, and then admits the rest,
as it does with the parts of any large batch. The desk sees nothing of that. Letting an order wait behind several would have changed the controller too, for a rare case.

## Cost
One more commit for such a batch.

## Test
`TestACopyOfAWaitingOrderLetsNoLaterOneOfItsBatchOvertake`.
