# Which tuning stays

A replica shipped with five tricks. Each had bought something once. We switched each off in turn, and meant to delete any that no longer buys 5%.

**Crisis** is the Accord's cores over a crisis's first 80 minutes, the mean of five 8-core machines that each ran every variant. With all the tuning it was 4.67.
**Idle** is three pairs that ran side by side on the same cores. **Flat out** is three runs of 6 s on 3 × 4 cores, in grants a second. With all the tuning
single orders made 57,700, 64,900 and 67,400.

| without | crisis | idle cores, with → without | elsewhere | |
|---|---|---|---|---|
| few threads when calm | 4.82 | 1.11 → 1.19, 1.19 → 1.28, 1.16 → 1.24 | | **stays:** 7% idle |
| raw socket calls | 4.80 | 1.23 → 1.49, 1.14 → 1.40, 1.20 → 1.46 | flat out 66,200, 61,700, 64,900 | **stays:** 21% idle |
| the ballast | | | idle replicas 2,415 MiB → 951 | **deleted** |
| pacing the collector | 4.56 | 1.20 → 1.18 | flat out 54,800, 61,300, 65,600 | **stays,** barely: 5% at the median |
| `mallopt` | 4.64 | | peak MiB in batches: 693, 705, 697 → 684, 681, 706 | **deleted** |
| holding the mirror's compactions back | | | `reunion`'s slowest replica, s: 9.0, 8.2, 7.4 → 9.0, 9.6, 8.0 | **stays:** 8%, against a promise of 10 s |

**Threads** now look at the load every 200 ms, on a beat that wakes the replica anyway, and not every 50. A fixed two did as well on 8 cores (4.58), and would be
simpler. But whoever starts the replica would have to know that no burst will come. On a machine of its own a replica gains nothing that matters from this trick,
or from the raw calls: both are for hundreds of processes on one machine.

**The ballast** let 96 MiB of garbage gather in every replica, however idle, and was most of an idle Accord's memory. A replica now allows the garbage
that it made in the last five seconds, within the old upper bound. That isn't free either. In a crisis the busiest replica peaks at 420 to 460 MiB with it and 230 to 250
with Go's default, for no less processor time. Local p99 was 17 to 84 ms with it and 29 to 61 without, and better in four pairs of five.

**`mallopt`** [once saved four fifths of the memory](raft-on-pebble.md) while a month's store was written. After 70 s of flood the three replicas now peaked at 2,726 MiB
together with it and 2,811 without; with 32 threads each, at 3,010 and 2,966. We could not run the month again, since that benchmark was broken. Look here first if it grows.

**A wrong guess:** we expected the file system that sleeps to go, now that deeds have left Raft.
