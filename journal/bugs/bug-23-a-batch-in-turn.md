# Bug 23: a later order ran first, though the desk never asked for that

There were two ways: a batch that was not decided in turn, which comes first here, and [the default of `acknowledge`](#the-default).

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

## The default
- **How it showed.** With `acknowledge` left out, an order seven hours ahead was saved, and the next one for its satellite ran before it.
- **Cause.** The ledger held such an order if it was over six hours off, so that it would not close its lane by accident. STAPI and the console held every order.
- **Fix.** The rule is gone. Left out, `acknowledge` is `now` in the API, the command line, STAPI and the console. The API fills it in, so a retry may spell it out.
  The auditor and the outside check now reject any `held` order that didn't ask for `in_turn`.
- **Tests.** `TestALaterOrderRunsFirstOnlyIfTheDeskAskedForThat`, `TestOrdersAreAcknowledgedByTheNationsDefaultUnlessTheySayOtherwise` and the tour's order `far`.
  Tests that relied on the old default to get a held order now ask for `in_turn`, and expect what they did before.
- **Cost.** An order for days ahead closes its nation's lane on that satellite until then, unless it says `in_turn`. The refusal `behind_lane` names that order and says so.
- **Review.** The tests that now ask for `in_turn` send what the old default made of them, and expect the same. The tour, the auditor and the outside check became stricter.
