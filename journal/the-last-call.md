# A cushion, and a last call for it

## The problem
A lender's 4% reserve did two jobs badly. It was never lent, so it cost one to two points of hot fill, and crises bound by
energy or storage fell short of 95%. It was also too small to save the lender's next order a round trip: 1.9% of own grants
waited in `crisis-energy`, and 2.1% with 32 nations, where 4% of a share is less than one order. More reserve cured the waits
only by wrecking fill ([the-reserve.md](the-reserve.md)).

All figures here are from a model with the real ledgers and rules, seed 1. `bench/lending` is its tidied form.

## What the waiting orders were waiting for
We had assumed a hungry nation that sat on unused loans. We printed who held what at each wait, and that was about a quarter of
them. Most were lenders hunting scraps in hours that were sold out, freed by a cancellation. Whoever holds a scrap is as likely to
use it as whoever asks for it, so those waits bought nothing.

## The choice
Each nation keeps a cushion of each hour, 2.5% of the satellite's whole budget or a third of its share if that is less. Lenders
leave each other's cushions alone. A borrower takes them only on a last call, when its next two orders would find nothing else.
It fills them again from loans that it is not about to use.

| `crisis` | hot fill | own grants that wait | asks |
|---|---|---|---|
| reserve of 4% | 96.7 | 0.7% | 1,162 |
| no reserve | 98.6 | 1.6% | 1,558 |
| a cushion of 1%, never given up | 97.6 | 0.23% | 831 |
| that cushion, with a last call | 98.9 | 0.31% | 2,029 |
| 2.5%, and the rest of this page | 98.9 | 0.18% | 1,611 |

A last call costs asks, and we had them to spare. With 32 nations, hot fill went from 95.3 to 98.8 and the worst nation's from 87
to 96, while own waits fell from 2.1% to 0.5%. Where energy binds, own waits fell only from 1.9% to between 0.7 and 1.0%, which is
the edge of the cliff: there an order can be most of a cushion.

The reserve is still a setting, and no last call takes it. Its default is now 0.

## A forecast that moves with the clock
Expected orders used to keep the very ranges of the orders that they were copied from, so a new hour was seen only once an order
had been short in it. They now move on with the time at which they are expected. That saved a sixth of the asks and added 0.4 points.

- **Moving both ends of a wide range was a bad mistake.** In `calm` it made 65,000 deeds where there had been 6,000. A copy that
  began in an hour's last minute found none of its nation's seconds there, and borrowed some. Now a wide range keeps its start, such
  a copy goes on to the next hour, and seconds alone are asked for only if four orders would lack them. `calm` makes 5,000.
- Orders that share a deadline don't move, since an overflight doesn't.

## Orders longer than a block
In `crisis-long` an hour holds 21 orders, and a forecast needed eight before it believed in a rate. By then the crisis was half
over. Two orders now suffice if they want 6% of an hour, and one that spans three nations' seconds asks for the whole hour's.

| | hot fill | borrowed grants that wait |
|---|---|---|
| before | 91.3 | 30% |
| the whole hour's seconds | 93.3 | 27% |
| an earlier rate | 95.3 | 13% |
| both | 96.5 | 9% |

Other seeds give 8 to 10%, and 82 to 93% for the worst nation, so this is still the hardest crisis.

## What failed: a cushion of seconds
The borrowed grants that still wait in `crisis`, 0.8%, are nearly all for seconds. Half are a lender's narrow orders, in an hour
whose seconds it has lent. So we let lenders keep the last 8 s of each block.

| | `crisis`: borrowed that wait, hot fill | `crisis-narrow` |
|---|---|---|
| no cushion of seconds | 0.84%, 98.9 | 4%, 99.1 |
| 8 s of each block | 0.65%, 96.5 | 33%, 89.2 |
| given up on a last call | 0.69%, 97.7 | 10%, 96.7 |
| every other block | 0.72%, 98.0 | 18%, 95.0 |

The hungry nation then waited instead. A wider margin around each window saved a quarter of the deeds, but put the waits over 1%.

## What a review found
- **A partner that never lends got every borrowing order refused.** It stayed the richest, so it alone was asked. A halted nation
  answers the same way. An order now has another round without the lenders that failed it.
- **A plan typed in at one order a minute, each for another hour, passed for a flood.** 9 of 20 orders were refused beside idle
  partners. Only orders for the same hours now show that a rate is steady. `crisis` is unchanged on seed 1.
- **We left one case.** A desk that fills one hour with 228 narrow windows, 5 s apart, has 12 refused. Letting narrow orders wait in a
  flood cures it, but 1.3 to 1.5% of borrowed grants in `crisis` then wait, for 0.85%.
