# Second asks at the floor

**The problem.** A second ask doubles an order's wait. We noted why each order that took over 140 ms had asked again, in single runs of `bench/lending` to second 5,000.

In `crisis-many`, `crisis-unequal` and `region` 9880 there were 32, 6 and 5 such orders among 50,000, nearly all from races for seconds or energy. That is far below the p99. Where relays are crowded, floors cause nine in ten.

| p99 of borrowed grants in ms; fill | `random` 9882 | 9884 | 9888 | 9889 | 9895 |
|---|---|---|---|---|---|
| before | 290; 86.7 | 252; 111.4 | 301; 89.8 | 214; 86.4 | 235; 91.5 |
| the borrower counts exactly the floors that it was warned of | 261; 86.2 | | | | 216; 91.2 |
| it counts all floors, with its partners' lanes | 265; 85.7 | | | | 230; 92.0 |
| a quote always has the floor, and a merged want is lent in part | 278; 86.7 | | 330; 89.9 | | 211; 91.1 |
| those, and cushions come before what a floor probably keeps | 238; 86.8 | 252; 110.8 | 368; 90.0 | 208; 86.2 | 211; 91.1 |
| **the same, but nothing is lent in part** | 238; 86.5 | 224; 112.6 | 214; 90.2 | 214; 86.2 | 217; 91.5 |
| no floor at all | 134; 97.0 | | | | |

The last two rows but one differ in more: the kept one also [passes over long proofs](proofs-among-many.md), which bears on 9888. The quotes were not measured by themselves.

- **Exact counts were the wrong guess.** They took two to three times the model's processor time, and left as many second asks. The borrower knew enough, and did not act on it.
  Budget that a floor probably keeps was counted with the lender's cushion, which made that lender seem the richest.
- **A plan's wants are merged,** and a floor bars all of one or none. To lend the part that it allows ended two thirds of the second asks of 9895. But those orders then waited for each other's deeds, and parts that no order could use took room above the floor.
  It is the commit "Try lending the part of a merged want that the floor allows".

**What is left.** No seed with crowded relays came near one trip. An unwarned floor, met as time passes or by the lender's own orders, is now the commonest cause.
