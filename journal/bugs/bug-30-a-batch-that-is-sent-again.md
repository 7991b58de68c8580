# Bug 30: a batch of orders for places was never answered

## How it showed
A valid batch of 1,000 orders for places got 503 on two cores, however often it was sent again.

## Cause
Each try searched for sightings from the first order on, though those orders were saved already, and ran out of time before it came to the others.

## Fix
An order whose id is saved needs no search. The long search now comes after an order's first try ([bug 7](bug-07-orders-for-a-place.md)), and
a batch commits what it has after each tenth of a second of searching. So each try gets further.

## Tests
`TestOrdersThatAreSavedAreAnsweredWithoutASearch`, and with `BOREAL_LONG`, `TestABatchThatIsSentAgainIsAnsweredInTheEnd`.

## Cost
One more read of the disk for each order for a place. A batch that needs more than 5 s of searching still gets 503 first, and must be sent again; the Go client does that.

## Review
The test had asked only that each try save something, which one order in 5 s would meet. It is again the reproduction: real processes, the Go client, and an answer within 60 s.
That takes about 22 s on two cores. It now runs by itself, so that it starves no other trial.
