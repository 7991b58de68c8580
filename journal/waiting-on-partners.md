# What partners' troubles cost a desk

Each figure is from one run, on ten cores of a busy host.

## During a split
`split --seed 5804` leaves the hungry nation among three, where nobody has enough witnesses to lend. Each order still asked, to be told so. For the whole split, 14% of all orders waited over 150 ms for a retryable refusal, and some for 7.7 s.
A nation now says in its heartbeats that it lacks its witnesses. That word is old when a cut ends, so it counts only while the borrower misses those witnesses too.

## As a split heals
In the same run the median wait went from 10 ms to over 250 for a second and a half. The cores were full, and we did not find out with what. **The target, at most twice the p99, is missed,** and nothing was changed for it.

## The start of a cut
`random --seed 9205` has a cut every 21 s, and its refusals' p99 is about the 1.6 s after which a partner is down. In its first four cuts the longest wait was 2.1 s, on a crowded disk. We did not see the 5.4 s of an earlier run again.

That p99 is the time to detect a cut, less about 0.2 s. To bring it to 300 ms, a partner would have to be down after half a second. On paper the least is 0.7 s: an echo is overdue, the partner's other replicas are tried, and third nations say that they don't hear it either.
We did not build that. Every stall of a second would then refuse orders that are granted today, and a needless refusal counts for more than a wait.

## A partner that is 3 s away
In `slow-partner --seed 5802` most of those who needed it waited two of its round trips. But 4% of the hungry nation's orders waited over a second too, since the far lender counted as much as any other.
It is now asked only if no nearer one will do. Two kinds of order still wait for it without using its quota: one that only it might cover, and which is then refused, and a `now` order that would close the lane on such a one.
On a crowded disk, most who needed it then waited one round trip. We have no run on quiet cores. On a starved host, the hungry nation's waits grew to 21 s, with 3,977 429s.
