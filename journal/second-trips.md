# Making the first ask succeed

**The problem.** A loan takes one round trip, so the p99 is one only while under 1% of borrowed grants are *slow*: they ask twice, or wait for the pace of asks.
All figures are simulated, one run each, with witnesses that take no time unless it says otherwise.

## Most slow grants never asked twice
We expected lost races. But with no pace at all, the slow part fell from 4.0% to none in `plans`, from 5.2 to 0.15% in `region`, and from 3.6 to 0.24% in `crisis-long`.

The pace lets each nation send 40 asks a second, in case all flood at once. Now an ask that brings its loan gets three quarters of its token back, and each ask that the nation hears cancels one such refund.
A flood in vain gets no refund, and nor does an Accord in which all borrow.

| slow | the pace alone | with refunds | no pace |
|---|---|---|---|
| `random` 113: plans, one order at a time | 8.6% | 0.04% | 0.04% |
| `crisis-long` | 3.6% | 2.1% | 0.24% |

## Floors
With no floor, the slow part of `random` seeds 102, 103, 104, 109 and 114 fell from 1.0 to 2.9% to under 0.5%. A floor is counted across the fleet, but a quote told of it for one satellite only.

| slow, and p99 in ms; 103 and 114 end at 4,000 s | 103 | 114 | 115 |
|---|---|---|---|
| before, with no pace | 2.6%, 166 | 1.7%, 166 | 7.9%, 321 |
| a refusal says how much room the fleet has, and the borrower steers by that | 1.9%, 166 | 1.4%, 164 | 5.2%, 246 |
| that, with the pace | 4.1%, 166 | 1.4%, 164 | 5.2%, 246 |
| and a loan says so too, once little is left | 3.5%, 161 | 1.2%, 142 | 4.9%, 232 |

If no window looks likely, the order asks all the same, with a survey in the same trip. The gain is less than we hoped, and no seed came under 1%.
The present hour's floor is met as time passes, with no loan to warn of it.

## Races
With real witnesses and earmarks:

| `random` 115; 105 | fill | p99 of own grants in 115 |
|---|---|---|
| the earliest hour that could be had | 86.3; 92.4 | 208 ms |
| **an order that moves no lane leaves an hour's cushions, if a later hour has plenty** | 87.7; 92.9 | 126 ms |
| each nation starts long windows at its own blocks, so that nations differ | 87.8; 91.8 | 208 ms, and twice as many wait |

The longest wait of a `crisis`, 810 ms, looked like a timer. It was ten trips of one order after the earliest seconds of a hungry lender, whose own desk took them each time.
Now such an order turns to idle lenders first, and jumps up to two minutes ahead after a lost race. And a slot's borrowers share out its idle lenders, where all used to ask the richest.
`crisis-many` 21 went from 1.19% slow and a p99 of 145 ms to 0.96% and 91 ms. That includes passing over lenders at which another nation has an earmark, and we did not measure the parts alone.

## Tries that ran out too soon
About 20 orders of a `physical` run were refused `search_incomplete` within 40 ms. The ledger had turned down eight windows in a row, which seem to have lain on a margin that was promised for another order.
An order now pauses 15 ms longer after each, so that the deed can come. In the first 4,500 s of seed 21 that took such refusals from five to none. The cause was found afterwards: the supply counted promised seconds that had been granted already.

## Still open
With real witnesses and earmarks:

- `crisis-many` is on the edge. Seed 41, which was new, has 1.02% slow, a p99 of 110 ms and a longest wait of 1.6 s.
- In its first 2,400 s, `crisis-10x` 24 makes 4,618 asks where `crisis` makes 506, and fills 89% of the hot satellites. The target was twice the asks. We have no figure for a whole run.
- The first 3,000 s of `crisis` with orders ten times as large has a longest wait of 828 ms, and 14% of borrowed grants are slow. With ten times as many as well, the model did not finish in 75 s.

In `random` 108, ten nations want the same two imagers. The last crumbs of each hour go round and round, and the ledger turns down more and more of the windows that were borrowed, we think because their proofs no longer fit a contact.
Over a third of borrowed grants are slow in its first ten minutes, we saw an order 3.4 s old, and the model needs minutes for the next ten. Parked orders are planned again at each change, and each plan works out proofs.

## One partner
`TestAFloodOfOrdersThatMustAskMakesNoStorm` saw 121 asks in 1.9 s between two nations, where it allows 107. That is just what the one pace for all lenders lets through. An ask now costs two tokens if the nation has one partner.
