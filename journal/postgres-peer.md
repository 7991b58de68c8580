# Making PostgreSQL a fair peer

Beating a badly used PostgreSQL would prove nothing. The first version was one stored function that locked the
satellite's row, booked and committed. That holds the lock through the flush, so a hot satellite gets one order a flush.

Flat out on 12 cores, 48 connections, two alternating 5 s runs each, on a machine that was busy with other work:

| version | grants a second |
|---|---|
| lock held through the flush | 6,817 and 7,320 |
| commit without waiting, then wait on an empty commit behind it | 12,646 and 12,018 |
| the same, with SP-GiST on one packed range instead of GiST on two columns | 12,077 and 11,987 |

We keep the second. It is still one round trip, and the answer is still durable. An advisory lock in place of the
row lock made no difference that showed above the noise. These figures only rank the versions; later runs of the
chosen one, on a busier machine, gave 7,200 to 7,400.

In `crisis` (seed 1, the same busy machine) nations that were never cut off waited 83.9 ms at the median and 103.6 ms
at p99. The nation that was cut off waited up to 120 s, which makes the p99 of all grants 92 s.
