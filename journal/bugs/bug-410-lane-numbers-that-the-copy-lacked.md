# Bug 410: the copy lacked the new lane numbers of sealed orders

## How it showed
[Old backups were restored](../breaking-ledger-43.md) after urgent orders, on real processes. In both of two runs, the new life listed orders that had run with lane numbers which fell as their windows rose.
The satellites had run them in the right order. Only the record was wrong, and it contradicted what desks had been told.

## Cause
The copy leaves out an order's way to its satellite. Of a sealed order it took only a cancellation, or the step that gave it its first lane number.
Being passed is another kind of step. So an order that was sealed when it was passed, and still open at the loss, came back with its former number.
[We had written](../urgent-orders.md) that the copy needed nothing new.

## Fix
The copy takes that step too. An urgent order now adds each sealed order that it passes to the next piece, as it already did the unsealed ones.

`TestTheCopyHasTheNewLaneNumberOfASealedOrderThatWasPassed` fails without the fix. Both runs then held.
