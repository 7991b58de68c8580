# A return on crowded cores

**The problem.** In [the third run of `world`](the-world-a-third-time.md) the nation that had been away for 72 hours showed its partners' orders after 29 s, and another return took 13.9 s.
`bench reunion` took the same five million claims in under 6 s. That run's record was not kept, so we had only its journal.

That entry misreads the report twice. The slow nation is never cut off in `world`, and the auditor allows a slow link nothing: "slow links 13" is how long the same return took between the returning nation and the slow one.

## Where the seconds are not
We played a return in virtual time, where computing is free: real feeds and TLS, three replicas a nation, the round trips of `world`, and a nation at 600 ms and 10 Mbit/s.

| nations; claims; seconds away | the returning nation has all, s | all have its claims, s | the slowest but for the slow nation, s |
|---|---|---|---|
| 9; 400,000; 75 | 1.3 | 2.9 | 1.3 |
| 12; 600,000; 40 | 1.1 | 2.9 | 1.1 |
| 24; 1,000,000; 40 | 1.6 | 2.8 | 1.6 |

So the failure detector, redialling, handshakes, windows and the thin link come to 3 s, which is four round trips of 600 ms and a wait for the stream's turn. Bug 989 would save 0.6 s of that, and was not tried.
The lab caps each pair of nations, so 35 feeds don't share one thin link there.

## Where they are
**In the leader's processor.** `bench reunion` had been timed with four cores a replica. With two it shows the fault, and a cliff. Claims have the way for 10.7 s. After that, deeds, compactions and `Warm` start, and what is left takes twice as long.

| a leader on one crowded core, 33.6 s | processor seconds |
|---|---|
| the mirror: taking claims in; unpacking them; flushing | 4.2; 1.8; 1.5 |
| what starts once the way has run out: compactions; deeds in `Apply`, in their followers and in the inspector; `Warm` | 2.1; at most 4; 1 |
| the collector, some of it within the rows above | 4.8 |
| handshakes; gRPC's readers and writers; stations' streams | 1.4; 3; 2.2 |

A drill of 7 nations with 800,000 bookings, on four cores that other work swamped, took 24 s for its return, and its leader was the last there too. It was too starved to show more.

## What we changed
| change | gain by itself |
|---|---|
| **Less work for a claim.** Its satellite's limits come from a table that fits the processor's cache, a long chunk's lists are sorted by counting, and buffers are sized once | `BenchmarkLargestBacklog`, three runs each on crowded cores: 3.4 to 3.6 processor seconds become 2.9 to 3.0, and 1,340 MB of garbage become 680 |
| **A backlog gets all of the replica's threads.** They were raised only once it had used 1.2 cores, which a crowded machine may never give it | Not timed alone |
| **A relay waits for the owner when a chunk is large.** It went by the count of entries, and a desk's batch is one entry. So the nearest relay sent nearly all of `world`'s smaller logs at once, and their owners sent them again. `bench reunion` can't show it, since its partners don't relay | The 12 nations above send 21 MB across borders, and sent 36. The claims alone need 13. A far nation's come up to 1 s later |

`reunion --booked 5000000 --percent 1 --cores 2 --claims-only`, alternately, on a quiet machine of 32 cores, with the first two changes (7cbac362 against e01315c4, which landed as 78661465). The host held processors back for 28 to 62 s in a run.

| | before | after |
|---|---|---|
| the last replica has all claims, s | 19.8, 13.9, 15.3 | **10.7, 9.9, 8.2** |
| the others, s | 8.0 to 11.1 | 6.3 to 7.1 |
| the last one's processor seconds | 37, 26, 28 | 19, 18, 15 |
| the nation's own orders meanwhile: p99, ms | 627, 925, 580 | 931, 859, 701 |

So two cores are now at the edge, and **the promise still rests on spare cores.** The nation's own orders are no quicker.

## Not built
- **A longer right of way.** It would flatten the cliff, but only for a return that is late already.
- **The longest backlog first.** It would gain at most a fifth with four slots, by calculation, and a reader isn't told a backlog's size.
- **No log in the mirror during a backlog.** Five million claims write 370 MB of log and 310 MB of tables, and both are flushed as they go. But a power cut could then cost a mirror whose older history no partner can send again.
