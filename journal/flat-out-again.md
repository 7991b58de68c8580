# Flat out again: the copy, the ticks, and a leader with four cores

## The problem
The target is five times PostgreSQL, or 70,000 durable grants a second. [We had 24,000 to 30,000](figures-after-the-six-causes.md#flat-out). **The target is not met.**

All runs are `go -C bench run . flat-out boreal-spread --for 8s` on an idle AMD EPYC virtual machine with 32 cores, and every grant was read back.
It has one nation, so no partner's mirror takes part. Single runs of one program differ by a tenth.

## Where the time went
Counters in the replicas gave each second's figures. These are of a steady second at 41,000 grants, after the first four changes below.

| | the leader | a follower |
|---|---|---|
| cores in use, of 4 | 3.4 | 2.4 |
| the applying thread: looking up ids | 13% | 11% |
| waiting for the ledger's readers | 17 to 27% | 4% |
| the rules | 43 to 50% | 48% |
| the commit to Pebble | 11% | 12% |
| an order's wait for its commit, and for the stations | 79 and 7 ms | 58 and 35 ms |
| allocated, MB | 470 | 190 |

So the leader's applying thread was full, with its cores close behind. We did not profile the load generator, which has 20 cores.

**Every run also stood still for over a second.** The first 130,000 orders or so are all near enough to need sealing. A tick sealed 512 for each trip through the log, which took 80 ms.
After 3 s of that the throttle closed. Admission took the wait for a slow commit, cut its limit to under 100, and turned away 150,000 requests. Those cost as much to read as orders do.

## The roofline
From the leader's last profile, of 299,000 grants. Its start and the reading back are left out.

| | µs for each of the nation's grants |
|---|---|
| HTTP, for the third that it takes in itself (about 100 µs a request, where the echo needs 43) | 37 |
| the applying thread: 9.4 to admit, 2.4 to seal, 3.3 to commit, 3 else | 18 |
| the copy and the log for 60 stations, with all of gRPC's sending | 16 |
| the collector, the scheduler and Pebble's flushes | 12 |
| the controller, timetables and segments | 8 |
| in all | 91 |

Four cores at 91 µs give 44,000, and one thread at 18 µs gives 55,000. The target needs 57 and 14. No one part is large enough to get there: it takes a cheaper intake, or none at the leader,
and spares that are fed by someone else, and the commit off the applying thread. None of those was built.

## What each change gained
Few were timed alone, so most have only their part of the profile, in µs a grant at the leader. The second to fourth rows are rough: they are of a follower, and "after" is from a busy machine.

| change | before | after |
|---|---|---|
| Spares share the copy's pieces, and fall into step after a backlog | `Archive.Piece` 15 | 7.9 |
| The time is worked out once a millisecond. At 60 times real speed the old test for that never held | 3 to 4 | about 1 |
| A batch's orders share one wait for the stations | 2 | under 1 |
| The write buffer allocates nothing | 1 | no gain that we could see |
| A Bloom filter of all ids, in memory | `ReadAhead` 2.7 | 0.8, which now has sealing's reads too |
| A piece's orders are read through one iterator | `Archive.Piece` 7.9 | 5.5 |
| Large messages reuse their buffers; a lane's end is found with no search; the read-ahead waits for no helper | | not told apart from noise |

| grants a second | |
|---|---|
| `b96ac982`, while profiled | 23,900, 25,200, 24,600 |
| the same, with spares sent nothing, as a trial | 28,800, 33,400, 29,900 |
| the first four changes | 29,200 |
| and no limit in admission, as a trial | 32,500, with no look ahead for loans either |
| all the changes, now with the keepers' log on the stream, and the new ticks and forecast | 32,700 |
| and ticks of up to 4,096 orders in a flood | 38,600, and 36,900 while profiled. None was turned away |

## What lost
These are single runs. The switches are in "Try larger ticks, a shorter queue and readers first, with counters".

| trial | with | without | |
|---|---|---|---|
| no look ahead for loans | 29,400 | 29,200 | The readers held the ledger for 3% of the time, not 22%, yet the thread waited almost as long. It waits for readers that have the lock and no core |
| letting readers in before the answers wake their handlers | 34,900 | 38,600 | |
| the leader takes only 192 orders at a time | 33,200 | 32,500 | Its cores fell to 2.9, but its applying thread was still full, and its own desks waited 300 ms |
| two batches in flight | 33,800 | 32,500 | |
| batches of 160 | 31,200 | 34,900 | |
| admission aims at 20 ms, not 100 | 23,300 | 34,900 | |

Wrong guesses: that the forecast and the order index were the regression, and that ending spares' pieces on the beat would be enough. Once two spares stood apart they never met again.
We thought of moving the throttle out of admission, but a modest desk would then compete with thousands of waiting orders for the floor of 300 a second.

## At twice the rate
`go -C bench run . overload --rate 85000 --for 6s` floods the nation from three tokens, while a fourth sends 200 orders a second. Waits count from when an order was due.
No order was refused, none got 503, and none that got 429 was saved. **The rest is missed.**

| with larger ticks | grants a second | a 429, median and p99 | the modest desk's p99 | its 429s, of 1,200 |
|---|---|---|---|---|
| at first | 11,800 | 129 and 1,422 ms | 1,056 ms | 219 |

When the limit fell below the orders in progress, no line moved, so the modest desk's line seemed endless too. A token that has under half an equal share in progress now waits in no line.
Its wait remains. To read a request and turn it away costs about as much as to take it, so we take it that such a flood fills the cores whatever admission does. We did not profile that run.
