# The lender sets the pace

## The problem
Each replica could send nine asks a second, whatever the load. That bounds a borrower and not a storm: one hungry nation used a
seventh of what the Accord allowed, and with ten times the orders all seven used theirs. Asks rose 5.8 times, and 9 times once
[last calls](the-last-call.md) were added. The aim is 2.

## Options
From the model, seed 1. The last column is at ten times the load.

| | asks: `crisis`, ten times | fill: overall, hot, worst nation; waits |
|---|---|---|
| each borrower has its own allowance | 1,453, 13,564 | 98.4, 98.0, 95.5; a round trip |
| borrowers split one, by the deeds that they see each other get | 1,934, 3,821 | 96.1, 94.1, 88.5; p99 of 3 s |
| each lender has one for all its borrowers, in two halves | 1,635, 3,161 | 97.5, 97.5, 94.8; a round trip |

The second row is of slightly earlier rules. We had thought that the ratio could be met only by padding the quiet case or by
starving the busy one, and the second row seemed to prove it. What starved it was sharing one allowance between orders that wait and
asks ahead. Waiting orders drained it, forecasts went unsent, and so more orders waited.

## The choice
A lender hears 1.2 asks ahead and 0.35 for waiting orders in a second, from everyone together, with stores of 40 and 90. We began
with 1 and 0.6, as in the table. But orders wait in a rush at the start of a crisis, which a small store can't take, and the ratio had
no margin. It is now 1,765 to 3,275, on seed 4. So these numbers were chosen with that aim in view. The rates grow
with the number of partners beyond six. It answers every ask and says how much is left, and borrowers hold back by that. They all
ask its leader, so that one replica keeps the count.

- A lone hungry nation has the whole of every lender's allowance, so `crisis` lost nothing. `crisis-many` needs half the asks that it
  did, with the same fill.
- A small need may use only the top half of the store, which keeps the rest for the start of a crisis.
- A borrower that ignores the count can't leave another with less than an equal part.

On real processes, with seed 801 on 32 cores, `crisis` took 1,802 to 1,842 asks and `crisis-10x` 3,335 in one run: 1.84 times.

## The price
When others have used up a lender's allowance, an order does not wait for that lender, and may be refused though the lender had
quota. With the first rates that was 1,400 of 1.5 million orders at ten times the load, and 500 of 150,000 in `crisis-turn`, where six nations are hungry
at once. Fill in `crisis-turn` didn't move, since another order took the quota. An order that asks to be queued is not refused.

When a nation has used the allowance up by itself, its orders wait for it instead, up to a second. A desk that is alone should be slowed,
not told no.

The allowance goes by the wall clock. These drills run 60 times as fast as life, so in real use it is seldom felt.
