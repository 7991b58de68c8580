# Distance

Every figure so far had equal links. A lender an ocean away counted as much as a neighbour, witnesses were the next six wherever they lay, and a lender that had stopped answering held orders for 0.7 s.

`bench/lending` now has a delay for each link, slow links and the real failure detector. All figures here are from it, in virtual time, one seed each. No drill has timed these changes.
"In regions" means four nations in seven 24 ms apart, two at 96 ms from those, and one at 280. Most workloads were cut short.

## Witnesses
The charter may name them. A list has exactly six, since two quorums of four must share two witnesses for one liar to be harmless. A nation witnesses at most twelve, which bounds its records and a word's earmarks.
A greedy choice never gets stuck at that limit: at most half of the nations can be full.

The first half hour of `crisis` 34501, among 21 nations in three regions of seven: with near witnesses the mean wait fell from 12.2 ms to 10.6, and the longest from 928 to 566. Fill rose from 91.7% to 93.7%. The borrowed p99 stayed at 284.

## The nearest ring
We sort lenders into rings and not one by one. Measured round trips jitter, and borrowers that all asked the single nearest lender would race.

| in regions | before | budgets from the nearest ring | **and windows of `in_turn` orders** | and of `now` orders, within their hour |
|---|---|---|---|---|
| `crisis` 34501: borrowed p99, ms; fill | 144; 98.6% | 114; 98.5% | 114; 98.5% | 114; 98.5% |
| `crisis-many` 34502: borrowed p99; p99.9 of all | 285; 464 | 288; 438 | 284; 444 | 284; 438 |
| `random` 34504: borrowed p99; mean of all | 295; 113 | 295; 112 | 294; 103 | 294; 103 |
| the 21 nations: the same, and asks | 284; 10.6; 1,317 | 284; 10.5; 1,658 | 284; 9.6; 1,605 | 310; 10.6; 1,651 |

It has a cost among the 21: more asks, and the p99 of grants within a nation's share rose from 3 ms to 28.
We also tried a ring only if it had plenty, without cushions or floors. That saved the extra asks, but gave back most of the gain of a second lender.

The gain is small. A crisis uses up every lender, and an exact window has only one.

The target is 1.3 round trips to the farthest of an order's lenders and their quorums, plus 20 ms, at p99. Of borrowed grants, 0.2%, 2.2% and 1.8% took longer, about as before. Among the 21 it was 0.8%. **So two of four miss it.**
The bench knows only the lenders of an order's own hour, so it also blames an order that waits behind another in its lane, or whose window reaches into the next hour.

## Asking a second lender
An answer is overdue after twice the lender's distance, plus 30 ms, and others are then asked too. In `random` 9205, which has many cuts, the borrowed p99 fell from 208 ms to 131, with no more asks. Its target is 124. In `split` nothing changed.
With every lender silent, one order then asked five in turn, which under load would only add to it. So the rule now holds only while at most two are overdue, and that p99 is 178.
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
