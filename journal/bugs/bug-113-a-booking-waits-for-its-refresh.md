# Bug 113: an order waits to be sent to the only station that can take it up

The 429 below has since gone: see [patching segments](../patching-segments.md).

## How it showed
The reviewer of the documents found it, by a lead from [the work that did not land](../work-that-did-not-land.md). A nation books 4,000 orders at a partner's station, and grants one more. That is sent 8 s later.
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

## An attempt on the flood, which failed
Patches were built: a booking was compressed with the one before it as the dictionary, and rebuilt from that byte for byte. That would leave the stations' and satellites' rules as they are.
A real ledger and courier, of one nation among seven, wrote the segments for a contact of 600 s. Each row is for one more order. The times are the least of 30.

| orders booked | whole | patch | drafting, with the ledger held | left of the share |
|---|---|---|---|---|
| 4,000 | 76 kB | 118 B | 0.6 ms | 224 kB |
| 4,000 with targets | 176 kB | 101 kB | 0.8 ms | 124 kB |
| 20,000 | 683 kB | 414 B | 42 ms | 102 B |
| 20,000 with targets | 720 kB | 410 kB | 83 ms | 70 B |

Patches were not put on the line, since the figures show that they don't end the bug:
- With targets they save under half. Encrypting those in blocks would mend that, and change the uplink's format.
- Even then each patch needs a whole draft. One or two satellites with full shares would hold the ledger for all of every tick, so a budget would still be needed, and orders would wait for it.

The last column bears on separate pieces too. A full segment has filled the share with later orders, and a station can't take those out of what is signed. So a piece has no room that it is sure of, in just the case that waits longest.
What is left to try is to send the whole segment in signed pieces from the start, each for a span of windows, and have the station fill the share with the soonest. A new order then changes one small piece.
That changes the booking, the station's plan and log, and how deeds are shared between pieces.

## Tests
`TestAnOrderIsSentAtOnceToTheOnlyStationThatCanTakeItUp` has a real ledger and courier, and plays no cut. `TestAnOrderThatItsNationsOwnStationCanTakeUpIsNotRushed` and
`TestAFloodOfOrdersRushesOnlySoManyBytes` hold the load down.

## Cost
Up to 250 kB a second more from a leader to partners' stations, and the signing of it. The usual pace allows 360 kB a second for twelve busy satellites with three contacts each.

## Review
Read, and nothing found. A new leader sends every segment anyway, so the ledger needn't save which were rushed, and one that the budget turns away is tried at the next round. No cut was played with real processes.
The three passing tests each fail without their part of the fix. The changed one is as strict: it has the same 4,000 orders, wants three more sent in place of one, and the usual pace can no longer pass it.

## Holding the flood back
What can't be sent needn't be acknowledged. While the budget was spent, each tick named the satellites whose usual pace was over 2 s off, and the ledger gives 429 to a new order there that only a partner's station can take up.
- Feeding the throttle instead would have been a few lines. But it holds back every order, to 300 a second, for the sake of the few that are exposed.
- Holding back every exposed order while the budget is spent would hit small segments too, which the usual pace sends in a moment.
- Only the ledger knows an order's window, and any replica proposes orders. So the list goes through the log, and is a tick old.

`TestEveryOrderOfAFloodIsSentAtOnceToItsOnlyStation` now passes: each of 200 orders is sent in the round after its grant, and none is held for over a second.
What a tick lets in at once can still exceed the budget, and then waits its turn as before. Nor is an order held back once it is queued or borrowing. Signed pieces remain the full cure.

## The 429 struck an ordinary crisis
`boreal drill crisis --seed 9200` then had a p99 of 1,063 ms for borrowed grants, and waits of 6 s. We first blamed the controller's patience at the cut. But the slow orders came 45 s
before that, and none waited a second in the ledger: they had got 429, some several times. At 60 times real speed a crisis spends the budget with segments of 20 to 36 kB.
The usual pace was the wrong measure of their wait, since they take turns at the budget: of 351 rushes, 99% were put off for under 1.2 s, and the longest for 1.7.
So a satellite is now backlogged once a rush has really been put off for 2 s, or at once if its usual pace is over 5 s off (50 kB). The price is that a new order on a segment of 20 to 50 kB
may be taken in during those 2 s, and wait for up to 5. A larger budget would have avoided that, but 250 kB a second is already a fifth of a link of 10 Mbit/s.
