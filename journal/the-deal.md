# Dealing seconds by share

**The problem.** Every nation and satellite must work out who holds a second, from the charter alone and for any time.
The question is asked for every order. A block must fit a typical order (up to 8 s on an imager, 60 s on a relay), and a
nation's turn should come within an overflight, which lasts at most about four minutes.

**Options.** We weighed the first two on paper and built the third.

1. One block a nation in a round of fixed length. With shares 100, 100 and 1 and a 60 s round, the smallest gets no
   whole second.
2. One block a nation, with the round stretched until the smallest block is 10 s. The same shares give blocks of
   1,000 s, so the two large nations would shut each other out of whole overflights.
3. Stretch the round, but cut a large share into many short blocks and spread them evenly through it.

Measured on an imager, with option 3:

| shares | round | blocks | longest wait for a turn |
|---|---|---|---|
| seven equal | 140 s | 20 s | 120 s |
| 8, 4, 4, 1, 1, 1, 1 | 200 s | 10 to 40 s | 40 s, 100 s and 190 s, by share |
| 100, 100, 1 | 2,010 s | 20, 20 and 10 s | 30, 30 and 2,000 s |
| 333, 333, 334 | 1,000 s | 20 or 21 s | 42 s |

The round is worked out once. Finding a nation's next block is a binary search in its own list, with no allocation.
Satellites are offset by multiples of the golden ratio, so at any second each of seven nations holds between 26 and 31
of 200 imagers.

**What it costs.** Blocks stop shrinking at 10 s, so with 32 nations a round is 320 s. That is longer than an overflight.
Such a nation must use another satellite, or borrow.

## A relay's blocks are 60 s, not 120
With blocks of 120 s a nation's turn on a relay came every 14 minutes, so an order with a range of a few minutes often
missed it, and waited a round trip for a partner's seconds. No forecast can know where such a range will fall. In a model
of `crisis` these were half of all the borrowed grants that waited: 174, against 99 with blocks of 80 s and 69 with 60 s.
Fill was the same. Shorter blocks on imagers did no good (82 waits at 20 s, 77 at 16 s, 85 at 12 s).

The price, which we have not measured: a nation that is cut off can't place a relay order longer than 60 s, and packs
long ones less tightly.
