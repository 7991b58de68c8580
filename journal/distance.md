# Distance

Every figure so far had equal links. A lender an ocean away counted as much as a neighbour, witnesses were the next six wherever they lay, and a lender that had stopped answering held orders for 0.7 s.

`bench/lending` now has a delay for each link, slow links and the real failure detector. All figures here are from it, in virtual time, one seed each. No drill has timed these changes.
"In regions" means four nations in seven 24 ms apart, two at 96 ms from those, and one at 280. Most workloads were cut short.

## Witnesses
The charter may name them. A list has exactly six, since two quorums of four must share two witnesses for one liar to be harmless. A nation witnesses at most twelve, which bounds its records and a word's earmarks.
A greedy choice never gets stuck at that limit: at most half of the nations can be full.

## The nearest ring
We sort lenders into rings and not one by one. Measured round trips jitter, and borrowers that all asked the single nearest lender would race.

| in regions | before | budgets from the nearest ring | and windows too |
|---|---|---|---|
| `crisis` 34501: borrowed p99, ms | 144 | 114 | 114 |
| its fill | 98.6% | 98.5% | 98.5% |
| `crisis-many` 34502: borrowed p99; p99.9 of all; waits over 0.5 s | 285; 464; 46 | | 284; 438; 35 |
| `random` 34504: borrowed p99; mean of all | 295; 113 | | 294; 103 |

The gain is small. A crisis uses up every lender, and an exact window has only one.

The target is 1.3 round trips to the farthest of an order's lenders and their quorums, plus 20 ms, at p99. Of borrowed grants, 0.2%, 2.2% and 1.8% took longer, about as before. **So two of three miss it.**
The bench knows only the lenders of an order's own hour, so it also blames an order that waits behind another in its lane, or whose window reaches into the next hour.

## Asking a second lender
An answer is overdue after twice the lender's distance, plus 30 ms, and others are then asked too. In `random` 9205, which has many cuts, the borrowed p99 fell from 208 ms to 131, with no more asks. Its target is 124. In `split` nothing changed.
We did not simply plan such orders again, as for a silent lender. One with no other lender would lose its place, and a later order could close the lane on it. Nor do we ask two from the start, which would double the deeds.

## One partner 3 s away
`slow-partner` 34506, of 39,757 orders:

| design | waits over 1 s | over two round trips | mean, ms | fill |
|---|---|---|---|---|
| before | 1,378 | 38 | 103 | 98.4% |
| **rings, and a second lender** | 1,303 | 12 | 97 | 98.4% |
| only: the far lender gets guesses of its own, and others don't wait for those | 1,747 | 17 | 127 | 98.5% |
| only: it gets no guesses | 1,658 | 11 | 114 | 98.6% |
| rings, and later orders may pass one that waits for it | 621 | 22 | 55 | 98.4% |

We had guessed that slow guesses were the cause, and were wrong. It is the lane. One order needs the far lender for the last hour of its range. Some hundred later ones then wait, to be granted `now` in the next hour or to be refused behind those.
Passing it halves the long waits, and fill doesn't show the cost. But the order that is passed is refused, though it could have been granted, and so would be every such window of a plan that is sent singly.
A needless refusal counts for more than a wait, so **the target that only orders which need that partner wait is missed.** Commit ea08c36e has the three designs that we dropped.

## The start of a cut
In `random` 9205 the refusals' p99 stays at 1,515 ms. Only the silent nation could cover those orders, so no second lender helps.
With a partner down after 750 ms it was 667. But every stall of a second would then refuse orders, which `TestALenderThatIsSilentForAMomentStillLends` forbids. **It is unchanged.**

`random` 9405, whose longest wait was 14 s in a drill, has equal links and no fault. So its tail is not one of distance.
