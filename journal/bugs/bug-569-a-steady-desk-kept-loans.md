# Bug 569: orders with no deadline kept every loan on their satellite

A model that tested quota found it on real processes. One default order every quarter of an hour kept an unused loan, 30 hours ahead, from going back.

A loan stayed while a recent order's range touched its hour, and a default range is the whole horizon.
The forecast already expects no repeat of an order that fits and may run over 12 hours ahead. Returns now use the same test, and count such an order only for its window.

An order with a nearer deadline, or one that was short, still counts for its whole range, since the forecast borrows ahead for those. Their loans would otherwise go to and fro.
The cost is that a loan which has gone back takes a round trip to have again. Test: `TestOrdersWithNoDeadlineKeepNoLoanOfAnotherHour`.

So the bug is open for deadlines within 12 hours: three orders of one second and no energy keep 63,000 J from going back.
`TestOrdersThatFitTheOwnShareKeepNoLoanBeforeTheirDeadline` is expected to fail. Returns could keep only what the forecast would borrow again; that has not been tried.
