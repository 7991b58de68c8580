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
One run each, on 16 cores of a busy machine. The earlier figures are those of [earlier-figures.md](../earlier-figures.md), from a quiet one.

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

## Review
Four things broke, and were mended. Each of their tests fails without the mending.
- **The loss of fill beside bug 53's fix.** The ledger now notes whom the nation has asked for which hour (`ledger/asked.go`), and a hungry nation's `now` orders use those loans
  up first. `crisis` fills 98.0, 96.7 and 96.0%, with a worst p99 of 163 ms on a very busy machine. It costs a command in the log beside the first ask for an hour, and
  [some exposure to a lender that lies](bug-53-a-partner-spoils-anothers-orders.md#review). `TestAHungryNationFillsEachHourBeforeItsLaneMovesOn`, `TestAnOrderUsesUpALoanBeforeItMovesTheLanePastIt`.
- **A storm after all:** 73 asks a second for each lender in the scenario `overload`. Rounds were paced, but each could ask every lender in turn, at every replica.
  A nation's replicas now share 33 asks a second, and no round starts while an ask waits its turn. In a flood, orders wait longer for a loan, and more are told to try again.
  `overload` now holds, at 33 asks a second. Exact windows still fill 100.0%, but their worst p99 was 1.2 s, on a very busy machine. The pace is the likely cause.
  `TestAFloodAtEveryReplicaMakesNoStormOfAllTheirAsks`.
- **The floor gave all or nothing.** A small order was refused with a large one, and so was one that several lenders could have covered together. A lender now gives what its floor allows,
  even if the order then fails. `TestASmallOrderIsNotRefusedWithALargeOneThatMeetsTheFloor`, `TestLendersNearTheirFloorsCoverAnOrderTogether`, `TestTheFloorWithholdsALongWindowAndNotAShortOneWithIt`.
- **A stale count of the floor** refused loans ([bug 51](bug-51-a-lender-was-emptied.md#review)).

**A wide order was still refused** if only a later hour was above the floor, since a lender is passed over after six short answers. Without that bound it would take a round trip for
each of 72 hours and each lender. Now a round that has fallen short three times sends a *survey* (`lending/survey.go`): it asks all lenders at once what their floors allow of each hour
that its orders could use. They try those gifts in their ledgers, and give nothing. The round then asks only where there is enough.
`TestAWideOrderGetsTheOneHourThatItsLenderCanSpare`, `TestAWideOrderPassesHoursOfWhichTooLittleCanBeSpared` and `TestManyLendersAtTheirFloorsTakeFewRoundTrips` fail without it,
as does `TestAWideOrderPassesTheHoursInWhichLendersAreAtTheirFloors`, with real processes. 31 lenders at their floors took 186 round trips, and now take at most six.
An ask, its answer and a gift each have one more field. A survey counts against the pace of asks, and costs its lender up to 160 commands and a count of the floor for each hour. That was not timed.
A survey covers 80 to 160 hours of satellites. An order that it had no room for is not refused, but waits for another round (`TestAnOrderThatASurveyLeftOutIsNotRefused`).

**So was an order for a place,** which asked only for its 16 earliest sightings. The review of the survey showed that with real processes. Sightings that nobody would lend for
now count as short, and the order asks for the next 64 (`node/sight.go`, `TestAnOrderForAPlacePassesTheSightingsInWhichLendersAreAtTheirFloors`). Each 64 take a round. So an order with
many hundreds of sightings, all at lenders' floors and none on its own quota, is told to try again after five seconds and is never refused. It needs a narrower range, or the queue.
That review also narrowed what a survey rules out to the seconds from the first that was tried, since earlier ones may be no part of the floor.

**Changed tests:** the two that were inverted required the bug, and the new ones are as exact. The deleted one tested the rationing that was the bug. What it guarded is now
held by the two tests of a storm, of which the first alone was too weak, with one replica and one lender.

**A second review of the survey** broke nothing, with real processes and two lenders at their floors for 50 hours. Twenty wide orders at once were refused within 2 s, and no deed was made for them.
Twelve whose ranges had later hours were all granted, six of them at once. Three tests of `lending` fail without the survey.
The helper `borrow` of those tests now surveys as a node does, and no assertion was loosened. Orders for a place were not tried again.
