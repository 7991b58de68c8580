# Bug 21: orders were refused for quota that an idle partner held

## How it showed
A third of the orders for exact windows were refused on a nearly empty fleet. With six nations asking one idle partner, 623 of 720 were.

## Cause
Several rules said no to save a message or a wait. An order didn't ask a lender whose allowance others had used up, or that had said in the last 20 minutes that it needed
the rest, or on a satellite that its nation had swamped. Lenders kept their forecasts and cushions from it. It had one round of asks, so it was also refused if the richest
lender gave too little, if another order took its loan, or if the round was full.

## Fix
Those rules now apply only to asks ahead of need.
- An order that waits may have all that a lender has free, above its reserve and its [floor](bug-51-a-lender-was-emptied.md).
- A round compares what came with what it asked for, and turns to other lenders for the rest (`lending/declined.go`). No later order goes by those answers.
- An order that is still short borrows again, until nobody could lend. After five seconds its desk is told to try again.
- Messages are bounded by merging. A replica starts at most 20 rounds a second, and an order that the mirror says nobody could cover still asks nobody.

## Tests
`TestOrdersAreNotRefusedForQuotaThatAnIdlePartnerHolds`, `TestOrdersThatRaceForLoansAllGetThem`, `TestAWaitingOrderOutranksALendersForecast`,
`TestARoundTurnsToOthersWhenALenderGivesTooLittle` and `TestAnOrderTurnsToAnotherLenderWhenOneIsAtItsFloor`. `TestAFloodOfOrdersThatMustAskMakesNoStorm` holds the pace,
and replaces the test of the allowance for waiting orders. Two tests required the refusals, and now require the opposite: `TestAnOrderWaitsForIdleQuotaEvenInAFlood` and
`TestAWaitingOrderTakesJustWhatItNeedsOfACushion`.

## Cost
One run each, on 16 cores of a busy machine. The earlier figures are those of [performance.md](../docs/performance.md), from a quiet one.

| | worst p99 | fill: overall, hot, worst nation | hot orders for each ask |
|---|---|---|---|
| `crisis`, before | 7 to 8 ms | 99.2 to 99.4, 98.3 to 98.8, 97.5 to 98.4 | 37 to 38 |
| `crisis` | 90 ms | 99.2, 98.6, 97.8 | 30 |
| exact windows | 145 ms | 100.0, 100.1, 99.6 | |

Those runs were made before bug 53's fix, which puts an order on its nation's own quota wherever its range has any. That moves lanes past the hours that were borrowed.
With both, `crisis` filled 81.1, 60.7 and 63.5%, with a worst p99 of 95 ms.

The storm did not come back. The first 40 minutes of `crisis-10x` were played on 48 of its satellites, with one replica a nation, at 30 times real speed on four cores.
Its 187,000 orders made 773 asks. Own p99 was 14 ms, and none of 224 cutoffs was missed.

A busy lender can lose what it expected to need, and must then ask for it back. A want now names its margins apart, and an answer says which wants met the floor.

Orders that ask together for one satellite and hour meet a floor together, so a small one can be refused with a large one. A lender that gives too little six times is passed
over for that round's orders, which bounds a liar. Both are in [guarantees.md](../docs/guarantees.md#8-sealing-waits-for-nobody-and-a-crisis-makes-no-storm).
