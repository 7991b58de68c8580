# Mirroring claims

**The problem.** After six hours away, each of a nation's three replicas must take in 240,000 orders, each published
four times, within 5 s. A month holds 25 million, and a restart must not read them.

**No reads.** A claim says what state it was in. So a chunk turns into writes and sums without looking anything up.
A nation that lies about that spoils only the picture of itself. The sums are on disk, and an hour of them is read when
it is first asked for.

**Packing.** `BenchmarkReturn` sends 960,000 log entries to three replicas at 80 ms, over real sockets, on a shared
32-core machine. Seconds to catch up, two runs each:

| | 100 Mbit/s to each partner | 100 Mbit/s for all six |
|---|---|---|
| plain | 2.1, 2.1 | 6.9, 6.8 |
| zstd, fastest | 2.1, 1.8 | 4.0, 4.1 |
| zstd, default (kept) | 2.0, 2.0 | 3.9, 4.0 |

Packing is worth nothing while each partner has its own link, and decides the matter when they share one. A deed sent
meanwhile took at most 67 to 94 ms with the default, against 40 ms for the link alone.

It all costs about 25 processor seconds, senders included, and no one step dominates. Once the mirror also kept claimed
seconds, and with 50 to 160 other threads waiting to run, we saw 2.4 to 4.1 s on 32 cores. On 12 of those busy cores
eight runs took 2.6 to 4.7 s, but for one of 11.3 s that we have not explained; a deed took up to 0.8 s. Catching up
uses at most half of a replica's processors. The benchmark has no Raft and no orders, so it can't show that live orders
are spared. The `return` drill must.

Our first figures were 3.5 to 3.9 s and up to 70 processor seconds. The benchmark had cut the partners off from each
other, and they were fetching each other's logs through the nation that had come back.

**Checkpoints instead of snapshots.** A partner that is further behind than a log reaches gets a signed head where the
log now starts, with the mission time of that point. Orders and deeds reach only 72 hours ahead, so if a log is kept for
longer, all that was skipped is about past hours. Certificates last, so they are published again each day. The price is
that such a partner loses old history: its mirror starts a horizon after the checkpoint, where its sums are whole.

That argument had two gaps, which we found by asking what a partner could miss. A charter may set a horizon of up to 30 days,
and the logs were kept for seven whatever it said; they are now kept for the horizon and four days. And a nation's terms, and its
word that a deed had arrived, were published only once; they now go out each day too. A comparison with a nation that stayed
[found two more](a-month-of-history.md#is-a-checkpoint-a-snapshot).

**A month** (`BenchmarkMonth`, 25 million claims, before claimed seconds were kept):

| | disk | heap | restart | 72 hours of sums | a page |
|---|---|---|---|---|---|
| the whole log kept for relaying | 2,925 MiB | 10 MiB | 0.35 s | 0.12 s | 5 ms |
| a day of it (kept) | 1,131 MiB | 11 MiB | 0.62 s | 0.09 s | 4 ms |

**Changed later.** Claims are now saved in bundles, with one read for each page of states that isn't in memory, and packed at the
fastest level. See [catching-up.md](catching-up.md).

**Bounded later.** A partner could sign endless claims, and they cost us disk. See [room-on-disk.md](room-on-disk.md).
