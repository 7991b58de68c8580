# Bug 23, in part: a batch was not decided in turn

The other part, that an order is only held if `acknowledge` is left out, is still open. See the README.

## How it showed
Two orders for one satellite were both granted when sent one by one. In a batch the first was refused `behind_lane`, behind the second.

## Cause
All of a batch's first tries went in one commit, and an order that had to borrow came back afterwards. The fix of
[bug 7](bug-07-orders-for-a-place.md) did the same to an order that needed a further search.

## Fix
A batch's tries are marked `in_turn`. Once one is short, the ledger saves none of those behind it, but says which are short too.
These borrow together, and all are tried again (`node/batch.go`). An order that borrowed while others were undecided before it may
find its loan taken, or behind the lane's end, so it borrows again before it is refused. If an order can have no answer for now, those behind it get none.

## Tests
`TestABatchIsDecidedInTurn` and `TestReplicasAgreeOnOrdersForPlaces`. With `BOREAL_LONG`, `TestOrdersForOnePlaceThatComeTogetherAreGrantedIfQuotaIsFree`
and `TestABatchThatIsSentAgainIsAnsweredInTheEnd` check the turn of orders for places.

## Cost
`Submit` has a new field. Orders in a batch wait for those before them, whatever their satellite. At worst a batch needs a round of asks and a commit for each order, as if
they were sent one by one. If that takes over 5 s it gets 503, and goes on from there when it is sent again. A batch that fits at once takes the commits that it took before.
