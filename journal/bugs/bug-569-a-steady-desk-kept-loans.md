# Bug 569: orders with no deadline kept every loan on their satellite

A model that tested quota found it on real processes. One default order every quarter of an hour kept an unused loan, 30 hours ahead, from going back.

A loan stayed while a recent order's range touched its hour, and a default range is the whole horizon.
A first fix counted an order that may run over 12 hours ahead only for its window. Three orders of one second with a nearer deadline still kept 63,000 J away.

Now an order keeps a loan only if it needed one, or if the orders that the forecast expects in 30 minutes would not fit without it. The forecast borrows for 15 minutes, so a steady desk's loans don't go to and fro.

The cost is that a loan which has gone back takes a round trip to have again. A guess that no order used goes back as soon as the burst that caused it is over.
Tests: `TestOrdersWithNoDeadlineKeepNoLoanOfAnotherHour` and `TestOrdersThatFitTheOwnShareKeepNoLoanBeforeTheirDeadline`.
