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

## Review
- **Broke:** orders that borrowed together were booked in their round in any order, mostly the last first. With enough for only one of two, the loan was sized for the
  second, and the first was refused for good, though alone it is granted. A round now books its orders as they came. `TestALoanIsSoughtFirstForTheOrderThatComesFirstInItsBatch` shows it.
- **Held,** with real processes: 1,000 orders that all borrow; 1,000 with one id; and a cut-off nation's 1,000, every other one beyond its quota, sent again after four hang-ups.
  Of 1,000 that contend for energy, 308 were granted in a batch and 308 one by one. A halted nation and a revoked token were only read through.
- **Cost:** 500 pairs that each contend for the same seconds took 4 s, since each refusal takes a commit.
