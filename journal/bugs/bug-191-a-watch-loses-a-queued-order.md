# Bug 191: a watch of one satellite showed an order as queued, and never its grant or its ending

## How it showed
A tester queued orders for places during a cut, and watched the satellite that each named. After the cut, 11 of 12 were granted on another imager. Their watches stayed open, and said no more of them.

## Cause
A watch went by an order's present satellite, which a grant can change.

## Fix
Such an order remembers where it was queued, and that satellite's watch follows it to its end.

## Tests
`TestAWatchOfASatelliteFollowsAnOrderThatWasQueuedThere` fails without it.

## Cost
An order has one more field, so the ledger's version rose.

## Review
Its test fails without it. In the tester's case, none of 23 orders for places is now left as queued. By reading, only a grant changes an order's satellite, so one remembered satellite is enough.
