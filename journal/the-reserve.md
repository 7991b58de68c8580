# How much a lender keeps

## The problem
A nation that has lent and is then cut off can't have its quota back. A reserve protects it, but in a crisis a reserve is
capacity that the hungry nation can't use. In `crisis` one lender is cut off 50 minutes into the hunger. We counted how many
of its 163 orders for the hot satellites were granted in the next hour.

One run each of seed 11 on an 8-core virtual machine. The reserve is a setting (`boreal policy --reserve`), so the runs
differ only in its default.

| reserve | fill: overall, hot, worst nation | own p99 | granted while cut off |
|---|---|---|---|
| 0% | 99.3, 99.0, 98.4 | 89 ms | 66 |
| 4% | 98.7, 97.6, 96.7 | 47 ms | 70 |
| 25% | 93.0, 86.6, 83.6 | 23 ms | 138 |
| 50% | 83.9, 69.3, 68.4 | 17 ms | 145 |

## The choice: 4%
Hot fill falls about half a point for each point of reserve, so 95% allows at most 7 or so. That is too little to matter in
a cut. **We were wrong about what the reserve is for.** Its real use is speed: 4% of an imager's hour is about one order, and
without it more than 1% of the lenders' own grants wait to have their quota back.

What protects a nation in a cut is that lending is local. It has lent three or four hours of twelve satellites, and keeps
the other 228 and every later hour. A nation that fears a cut more than it minds waste should set 25%.

The ledger enforces the reserve as it debits. At first only the lending rules did, and two asks answered at once could each
leave just the reserve.

## Later: 0%, and a cushion
The reserve's job of saving round trips has gone to [a cushion](the-last-call.md), which a borrower may take last. The same drill
then filled 99.1, 98.4 and 98.0, and the cut-off nation was granted 71 of its 163 orders. That is as many as with 4%, for 0.8 points more
of hot fill. So the default reserve is 0, and 25% is still the advice for a nation that fears a cut.
