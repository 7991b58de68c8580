# A leaner Accord

**The problem.** The reference Accord, all 321 processes, should use 3 cores in a crisis, and 0.6 cores and 2.5 GiB when idle.
At `6fab657` it used 1.4 to 2.0 cores and 4.3 to 5.2 GiB idle. Memory here is the sum of the processes' proportional sets, so the
program's text counts once.

## What the profile showed
A profile of the whole machine had no peak. Idle, the replicas took three quarters of the time. A quarter of theirs was Go's scheduler,
and two fifths were in the kernel. We counted some 5,500 messages a second, and each costs several wake-ups. In a crisis the largest parts of a
replica's time were applying (16%), the scheduler (12%), the log's writer with its fsync (8%), and gRPC's readers and writers (16%). So we looked for
messages and commits that need not exist.

## What we changed
| | what it avoids |
|---|---|
| A follower hears of a commit with the next entry or heartbeat, unless it has lately forwarded a proposal or asked for a read. | A third of a commit's messages. [We had left this](waking-less.md#what-we-tried-and-left) for fear of slow reads; the exception keeps those as fast. A watch at a follower can be 60 ms later. |
| Everyday reports go in the next tick's batch. | Up to 20 of a nation's 30 idle commits a second, and a queue with a rule of its own. A receipt is up to 50 ms later. |
| A connection is watched closely only while it owes an answer. An idle one is probed every 10 s. | A ping every 2 s on each of about 1,000 spare connections. A dead spare is now found within 12.5 s, not 5, unless it is used first. |
| A follower skips a source whose connection is down. | Four reads of the disk for each try, hundreds of times a second in a cut-off nation. |
| A station and its owners beat at the same moments, as far as their clocks agree. | A wake-up for each line. |
| gRPC has no read buffer, since TLS has one. | 32 KiB for each end of each connection. |
| [No ballast](tuning-that-stays.md); satellites and stations collect at a quarter of their heap, and give back what reading the charter took. | 96 MiB of garbage a replica, and 2 MiB a satellite. |

## Measured
Five 8-core virtual machines each ran both versions. Their speeds drift by more than we gained in processor time, so compare within a column.

| | | | | | |
|---|---|---|---|---|---|
| idle cores, before | 2.03 | 1.70 | 1.87 | 1.83 | 1.60 |
| after | 1.87 | 1.49 | 1.80 | 1.71 | 1.44 |
| idle GiB, half a minute after the start, before | 4.66 | 4.26 | 4.24 | 4.24 | 4.37 |
| after | 2.59 | 2.58 | 2.59 | 2.60 | 2.59 |
| cores in a crisis's first 80 minutes, before | 5.40 | 4.44 | 5.51 | 5.25 | 4.28 |
| after | 5.04 | 4.24 | 5.22 | 4.65 | 4.18 |
| local p99 there, ms, before | 90 | 25 | 51 | 45 | 19 |
| after | 84 | 20 | 40 | 29 | 17 |

That is before deeds left Raft. Idle, the machine switches threads 28,000 times a second, from 34,000. After 100 s the memory was 2.74 GiB.

With deeds out of Raft, one run of a crisis's first 90 minutes on 32 cores used 5.2 cores, with a local p99 of 10.5 ms and a worst p99 of 93.
The first hour of `crisis-10x` used 13.7 cores against 15.7, and lenders' local p99 was 27 to 125 ms against 31 to 73, on a host that withheld about four cores.

On three 8-core machines, whole crises at `399442b` used 4.7 to 4.8 cores and kept every promise. But local p99 was 808, 174 and 451 ms, and the worst p99 1,347, 278 and 610.
That was far worse than we had seen. Their neighbours idled at 2.0 and 2.1 cores. Around a leader's kill, the longest wait was 146, 305 and 233 ms.

So six such machines each played a whole crisis with `6fab657` and with `0992813`, half of them in either order. The waits follow the time that the host withheld, and not the version.

| withheld, % of processor time | 0.2 | 0.4 | 10 | 10 | 13 | 22 |
|---|---|---|---|---|---|---|
| worst p99, ms, before | 134 | 157 | 534 | 582 | 518 | 1,559 |
| after | 118 | 162 | 309 | 628 | 538 | 1,486 |
| local p99, before | 60 | 79 | 395 | 345 | 409 | 1,251 |
| after | 36 | 86 | 182 | 466 | 366 | 1,157 |

## The misses
**Processor time fell by 2 to 12%, and the targets need a third to two thirds.** What is left when idle is mostly what notices a failure:
840 heartbeats a second between nations, each with a signature to check, 1,680 to and from stations, and Raft's. The rest is some twenty contacts a
second, which a clock at 60 times real speed brings. We didn't slow any heartbeat, since noticing a cut must be no slower.

Half of the memory is 240 satellites of 5.3 MiB each, of which a third is the runtime's own tables. `--satellites-per-process` would save most of that.

## Tried or weighed, and left
- **One thread for an idle replica.** We expected no wake-ups at all. It used 1.24 cores against 0.89 with two.
- **No Raft heartbeat after an append.** About 4% of the messages, for less slack before an election.
- **Sending entries at once to only one follower.** A third of the fsyncs, but a commit could no longer take the faster of two.
- **Our own framing in place of gRPC for Raft.** The profile bounds the gain at about 8%.
- **Slower heartbeats for followers' mirrors.** A new leader would begin with an older view of who is cut off.

## A leader's successor
When a leader's connections close, the others campaign in turn. The turns went by a replica's number, two ticks apart, so the first could come after 90 ms
and the second after 150. Worse, a member that has yet to notice ignores the request. If it then lacks the last entry, it can't win its own turn,
and the nation waits out the election timeout of 300 to 600 ms. A test shows that; we suspect it in the kills that took 430 to 720 ms, but did not catch one.
Turns are now one tick apart, counted from the dead leader, and the request is repeated.

Nothing else about noticing a failure was meant to move. Three runs each of the tests that time it:

| | before | after |
|---|---|---|
| longest wait, ms: the leader is killed | 27, 23, 25 | 41, 23, 26 |
| the leader is paused | 478, 360, 408 | 326, 474, 447 |
| a partner's news, s: its replica is killed | 0.37, 0.37, 0.37 | 0.37, 0.37, 0.37 |
| its replica is paused | 0.92, 0.92, 0.91 | 0.89, 0.91, 0.96 |
| two links are cut silently | 1.69, 1.74, 1.76 | 1.74, 1.70, 1.73 |
