# 844: a late receipt cancelled an order that nobody had cancelled

**Found by** a model that checked a record of requests against the promises. A blackout spoiled an order on board, and its receipt came after eight days.

**Cause.** Giving the order up after a week cleared why it was being withdrawn.

**Fix.** An order that is given up keeps that reason until its receipt comes. The API does not show it meanwhile. Orders that ledger 42 gave up are not mended.

**Test.** `TestALateReceiptCorrectsAnOrderThatWasGivenUp`, and `bench/bugs/844-late-receipt-cancels-unasked/run` on real processes.
