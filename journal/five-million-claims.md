# Five million claims in ten seconds

**The problem.** In [the worldwide Accord](the-world-after-the-six-causes.md) a nation that returned showed its partners' orders after 32 s, where 10 are promised.
`bench reunion --booked 5000000` shows it on one machine: 55 s on two crowded cores a replica, and 18 s on four quiet ones.

## The limit
Half of the claims are one nation's. Its log is one hash chain, so a replica takes it in chunk by chunk, and three replicas fetch it over one link of 100 Mbit/s.

| for those 2.5 million | was | the least | now |
|---|---|---|---|
| bytes a claim, packed | 14.7 | 6.7, which is what the benchmark's random numbers hold | 6.9 |
| three copies on the link, s | 8.8 | 4.0 | 4.1 |
| records written for a claim | about 1.7 | | 0.14 |
| one replica's mirror, s | not timed alone | | 3.0 |

So the link alone nearly broke the promise, and no work on processors could have kept it.

## What we changed
| change | gain by itself |
|---|---|
| **Columns.** A chunk's numbers are dealt out by field and byte, and each column gets a zstd block, and so a code, of its own. Serials go as differences. gRPC's choice of compressor is the negotiation, so wire 13 gets rows | 14.7 bytes a claim become 6.9. Unpacking 2.5 million takes 0.47 s, and took 0.22 |
| **Deltas and shared lists.** Among 5,000 satellites and 72 hours, each claim of a chunk rewrote a record of sums, and began a bundle in its satellite's list. A long chunk now appends one record to each hour, and uses 256 lists | Not timed alone. With it the mirror took 5.6 s |
| **Cached hours apply their deltas later,** once no backlog is coming in, or when somebody asks. Applying them at once missed the processor's cache for every claim | 5.6 s become 3.0 |
| **A backlog waits for the keepers once.** A chunk waited if the log's end had moved, which in a busy nation it always has. The largest nation's backlog is 250 chunks | In virtual time, nine chunks with waits of 0.5 s took 4.5 s, and now take under 2. The reunion's partners have no keepers, so this is not in the figures below. We suspect it in the 32 s |

The mirror's figures are `BenchmarkLargestBacklog` on three crowded cores, once each.

## The result
`reunion --booked 5000000 --percent 1 --cores 4 --claims-only`, three runs each, alternately, on 32 quiet cores. "Before" is b96ac982. The host held processors back for 5.4 and 3.4 s in the first runs, and under 0.5 s in the others.

| | before | after |
|---|---|---|
| the last replica has all claims, s | 24.9, 18.5, 17.8 | **5.7, 5.6, 5.4** |
| processor seconds by then: the leader; a follower | 83, 59, 56; 57, 43, 41 | 17, 17, 16; 13, 12, 12 |
| a replica's memory, MiB | 1,346 to 1,430 | 679 to 697 |
| the returning nation's own orders meanwhile: p99, ms | 352, 181, 216 | 335, 322, 287 |

Its own orders' p99 was 9 ms before the return, so **they are slowed far more than twice,** for a third as long. Partners' orders are not measured here.
On two crowded cores a replica, with most of these changes, followers took 12 s and the leader 21.

## Not built, and what is left
- **The backlog is of bookings alone,** as in `world`. Three real days would add some 20 million changes of state, which no link of 100 Mbit/s carries in 10 s. That needs open orders first, and so a second signed form of the log.
- **Deeds** are no quicker. The 250,000 of this backlog took 70 s on crowded cores.
- **Records of sums for groups of satellites.** By calculation no gain: a chunk of 10,000 claims would still touch most of 18,000 groups.
- **Sums that are written only later.** A crash would then need the log replayed, which can't be done exactly, since a claim's former standing is overwritten.
- **Bugs 983 and 989** were not tried. For 989, gRPC could be shown the server's settings before they come. It would then take a connection for ready that the server is about to refuse.

A satellite's list now passes over up to 19 other satellites' claims, in a fleet of 5,000, for those that came in a backlog. We did not time that.
