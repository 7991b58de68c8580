# Bug 113: an order waits to be sent to the only station that can take it up (open in a flood)

## How it showed
The reviewer of the documents found it, by a lead from [the work that did not land](work-that-did-not-land.md). A nation books 4,000 orders at a partner's station, and grants one more. That is sent 8 s later.
If a cut comes first, and no contact of the nation's own comes in time, the order expires. The report is true.

## Cause
A segment is sent whole, so one that keeps changing is paced at 10 kB a second until its cutoff is close (`node/line.go`). A full share and a larger segment take about a minute.
The pace doesn't ask whether a new order has another way up.

## Fix
The ledger notes when it seals an order that no contact of the nation's own can take up. The segment is then rushed to the open contacts of partners that end before it.
All that are rushed share one budget, of 1 MB at once and 250 kB a second, at which satellites take turns. Beyond that a segment waits for the budget or for its usual pace, whichever comes first.
In a crisis at the reference load a nation grants under two orders a second. If a quarter of those are rushed to two stations, the budget pays for segments of 250 kB. That is by calculation.

A greater flood still waits. These were weighed, and not built:
- **No budget.** Whole segments would go at every tick. On a thin link they would crowd out partners' news, which has a promise of 10 s.
- **Send the changed bytes.** Targets are encrypted as one block, which changes whole.
- **Send the new orders in a segment of their own.** That is the cure, but a station must then keep several signed pieces for one owner and contact, and count them against its share.

## Tests
`TestAnOrderIsSentAtOnceToTheOnlyStationThatCanTakeItUp` has a real ledger and courier, and plays no cut. `TestAnOrderThatItsNationsOwnStationCanTakeUpIsNotRushed` and
`TestAFloodOfOrdersRushesOnlySoManyBytes` hold the load down. `TestEveryOrderOfAFloodIsSentAtOnceToItsOnlyStation` is expected to fail.

## Cost
Up to 250 kB a second more from a leader to partners' stations, and the signing of it. The usual pace allows 360 kB a second for twelve busy satellites with three contacts each.

## Review
Read, and nothing found. A new leader sends every segment anyway, so the ledger needn't save which were rushed, and one that the budget turns away is tried at the next round. No cut was played with real processes.
The three passing tests each fail without their part of the fix. The changed one is as strict: it has the same 4,000 orders, wants three more sent in place of one, and the usual pace can no longer pass it.
