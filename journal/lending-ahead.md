# Asking ahead, and waiting only when it can help

## The problem
The baseline borrowed only when an order was short. In `crisis` it filled 65% of the hot satellites, and its worst p99 was
301 ms. We had expected the wait. The stranded third was a surprise: a `now` order with a wide range is never short. It
takes the nation's own quota in a later hour, the lane's end moves with it, and the partners' quota in the hour that it
skipped can never be used. So quota has to be there before the order, for fill as much as for speed.

## The three designs
One run each of seed 11, the whole Accord on an 8-core virtual machine; the baseline's row is seed 1. Waits are p99 in ms.

| `crisis` | own | borrowed | refused | fill: overall, hot, worst nation | asks | code |
|---|---|---|---|---|---|---|
| only when short | 10 | 301 | 9 | 84.0, 65.0, 67.3 | 2,864 | cb3f8df |
| only ahead; no order ever waits | 15 | 17 | 9 | 96.5, 96.5, 95.4 | 427 | 9319291 |
| both | 47 | 97 | 22 | 98.7, 97.6, 96.7 | 1,118 | dc9f8e4 |

On `crisis-tight`, only ahead gave 6 ms and 98.6% overall, and both gave 10 ms and 99.5%.

**Only ahead has the best number, and we did not choose it.** It refuses a lone order that a partner would gladly have
covered in 90 ms, for a window that is hours away. No desk wants that trade. It would also improve the p99 by moving
orders out of the class that is measured. So we kept both, and went after the reasons why orders wait.

## How asking ahead works
The forecast is the nation's last orders on a satellite, repeated at their present rate. They are booked, on paper,
against what the nation and its partners have free, by the same code that plans for a waiting order. What they would need
from partners is the ask. That one device covers time, energy, storage, narrow ranges and orders that need several lenders.
A nation asks when it would run short within 450 mission seconds, and then for 900.

The forecast has been refined since, and lenders keep a cushion: see [the-last-call.md](the-last-call.md).

## Pulling, against pushing on published demand
We had first planned to publish demand and let lenders push, and built that later, as 19fa437. A nation tells every partner how much of
an hour it wants kept in hand. Lenders watch it spend in their mirrors, and all work out alike whose turn it is: the richest first, a
lot each. Seconds are still asked for by name. Orders that are short still borrow, but for "push only", which is that commit with
`borrow` returning at once.

One run each, in turn on the same 8-core machine. These machines were short of processor time, so the waits say little, and are
left out. Fill is overall, hot and worst nation.

| | pull: fill | asks | deeds | push: fill | asks | deeds |
|---|---|---|---|---|---|---|
| `crisis`, 701 | 99.0, 98.0, 97.2 | 1,638 | 6,840 | 98.9, 97.6, 97.8 | 1,290 | 11,932 |
| `crisis`, 702 | 99.1, 98.7, 97.9 | 1,803 | 6,995 | 98.7, 97.7, 97.8 | 1,223 | 11,356 |
| `crisis-many`, 701 | 98.7, 97.1, 95.7 | 2,215 | 7,059 | 98.6, 96.9, 97.2 | 2,330 | 12,572 |
| `crisis-energy`, 701 | 98.8, 98.4, 97.6 | 1,259 | 4,595 | 99.0, 98.3, 98.4 | 658 | 7,332 |
| `crisis-long`, 701, with a smaller store of asks | 94.2, 92.6, 88.2 | 1,610 | 4,218 | 97.2, 97.0, 93.9 | 1,146 | 6,853 |
| `crisis-long`, 701 | 97.3, 97.0, 95.5 | 1,581 | 3,947 | 95.5, 94.5, 92.1 | 1,304 | 7,747 |
| `crisis-long`, 702 | 94.8, 97.5, 89.1 | 1,765 | 4,098 | 93.9, 96.5, 91.0 | 1,180 | 7,155 |
| `crisis-long`, 703 | 97.2, 99.5, 93.9 | 1,684 | 3,960 | 96.7, 99.3, 94.7 | 1,213 | 8,976 |
| `crisis`, 701, push only | | | | 97.7, 97.0, 96.6 | 920 | 12,706 |

Pushing sends about a quarter fewer asks, and is a little fairer. We had expected it to strand less too, since it pays as the borrower
spends, and it doesn't. It makes two thirds more deeds, or worse, and a deed costs far more than an ask: every nation commits it, and
it goes up the uplink. It is also harder to get right. Six lenders act on views of different ages, and on a starved machine they and
the borrower's top-ups sent the same quota to and fro, which [found a bug](deeds-by-the-hour.md#two-limits-that-disagreed). We kept
pulling.

## What we tried on the way
These figures are from a throwaway model: the real ledger and lending rules, with no processes and no satellites. It gave
84.4% and 66.8% for the baseline's fill, against 84.4% and 67.1% in a drill.

| change | result | kept |
|---|---|---|
| ask whenever the forecast lacks anything | 7,654 asks, where 3,230 are allowed. Borrowers kept asking for what lenders keep back | no |
| a lender says when it has no more, and a round must be worth 2.5% of an hour | 1,025 to 1,490 asks | yes |
| a store of 40 asks | with unequal shares it ran dry at the onset: hot fill 90% | no |
| a store of 120 or more | 96% | yes |
| make a `now` order wait if it would skip an hour | hot fill 96.3%, from 96.5%. We were sure that this would help | no |
| notice a crisis after 4 orders, not 8 | no better, and a quarter more asks | no |
| borrow partners' earlier seconds even where own ones would do | starts 6 s earlier, 16% more deeds, same fill | no |
| ignore lenders who have only scraps | fewer own waits only at a cost of 1% of fill | no |
| the borrower keeps each lender at its reserve | own grants that wait: 0.8% to 0.6% | yes |
| no waiting on a satellite that the nation has swamped | borrowed grants that wait: 1.4% to 1.1%, for 0.2% of hot fill | yes |
| ask for 900 s ahead, not 1,800 | with three hungry nations the worst of them gets 92%, from 85%; a fifth more asks | yes |
| look less far only where a partner borrows too | 87%: by then the first to ask has it all | no |
| a lender with no budget left may still be asked for seconds | hot fill up 0.3 points | yes |
| an allowance of nine asks a second, not three | orders of 30 to 90 s: p99 from 1.9 s to 0.7 s | yes |
| relay blocks of 60 s (the-deal.md) | 1.1% to 0.6% | yes |

Below 1%, the p99 no longer sees the round trip. That is a cliff and not a slope: a crisis with more narrow orders on quiet
satellites, or with several hungry nations, has its p99 at one round trip and some commits, about 90 ms.

## Missed at first: ten times the orders should cost at most twice the asks
[pacing-asks.md](pacing-asks.md) tells how this was met later.

Asks are capped for each replica, whatever the load. But `crisis` uses a small part of that cap, and with ten times the
orders every nation is short on every satellite. With the cap at three a second, that was 1,118 asks against 6,798.

In the model, never waiting on a lane with 20 orders an hour brought the larger figure to 1,938, and a cap of two a second
to 3,551. Neither met the ratio, and they cost 3 and 4 points of hot fill. A fixed broadcast of demand would meet it, by
making the quiet case dearer. We would rather send few asks than have a good ratio.

## Missed at first: orders longer than any block
[the-last-call.md](the-last-call.md) tells what helped later.

When every hot order needs 30 to 90 s in a row, a narrow one needs several lenders' seconds at a place that no forecast can
know. A quarter to a third of the borrowed grants wait, the allowance runs out, and hot fill is about 90%. With no cap on
asks it was 94%, and with no reserve as well, 98%: six reserves hold most of one such order.

## A slow lender is not a no
An order used to wait one second for a lender. On a starved machine a test's order was refused after about that long, though
both lenders were up. A refusal is final, so the ask now goes on for up to three tries, each at the lender's next replica,
and stops as soon as the lender's feed falls silent. We inferred that cause and did not see it. A link of 1.1 s shows the
same refusal without the change, and a grant with it.

## An order that refused itself
The test failed twice more on a swamped machine. With 170 busy loops and five copies of it on four cores, it failed 10 times in 17,
and a trace showed another cause. A client that is kept waiting sends its order to the other replicas too, and each asked the lender. The first got
the loan. The others heard "nothing for you", and refused the order before the deed had come. A lender that gives nothing now names
its last deed to that borrower in those hours, and the asker waits for it. A test that sends one order to all three replicas fails
without this on an idle machine.

Reading that path gave a second way. A client that hung up during the borrowing had its order refused at once, and so when it sent
it again. Nothing is now saved for it.

Two ways are left. A lender that is silent for a second can't be told from one that is cut off, and the starved test still failed so
2 times in 28. And an order that comes between a lender's "no more" and the deed that it sent is refused; we have not seen that one.
