# A starved leader

**The problem.** At full size there were 180 new terms that no fault caused. In 143 a follower gave up on a live leader, and in 31 a leader missed its quorum.
A follower's [patience](replacing-a-leader.md) already grew with its leader's lateness. But Raft's own timer still ran out after 300 to 600 ms, and the leader's check of its quorum did too.

## Comparing designs on traces
A build with elections switched off logged each tick and message of 21 replicas, in the first minutes of `leaders` with no faults. Each rule was then played over those logs, with Raft's timer taken as 450 ms.
A cell has how often a follower gave up; how often both did within 400 ms, which is an election; and the median patience in ms. The host was busy, and each trace is one run.

| patience | 3 cores, speed 30 | 3 cores, speed 8 | 3 cores, speed 12, fewer stalls | 11 cores, speed 60, 97% busy |
|---|---|---|---|---|
| as it was | 88; 34; 450 | 53; 23; 450 | 54; 21; 364 | 4; 1; 178 |
| a fixed second | 7; 2; 1,000 | 6; 2; 1,000 | 1; 0; 1,000 | 0; 0; 1,000 |
| by the longest gap, which halves in 5 s, up to 3 s | 2; 0; 1,456 | 2; 1; 1,049 | 11; 2; 362 | 5; 1; 151 |
| and by how late its own ticks are | 2; 0; 1,456 | 1; 0; 1,049 | 7; 1; 362 | 2; 0; 296 |
| by a gap that halves in 30 s | 0; 0; 3,000 | 0; 0; 3,000 | 0; 0; 1,598 | 1; 0; 643 |
| both memories, the longer buying up to 450 ms | 2; 0; 1,456 | 0; 0; 1,049 | 1; 0; 450 | 1; 0; 450 |
| **the same, up to 360 ms** | not played | not played | 2; 0; 362 | 1; 0; 360 |

A leader that declares its own lateness in every message was played over the first two traces too. It left one follower giving up, or none, as the gaps alone did in that pass, and it needs a new field.
A thread for heartbeats outside Go's scheduler was not built: it would also speak for a leader that is stuck.

**Chosen:** the last row. While its patience lasts and exceeds Raft's timeout, a replica holds back Raft's ticks, and a leader sends heartbeats by itself. A leader is as patient with its quorum.
Gaps are counted in ticks, so a follower that was frozen doesn't take its own pause for lateness. Only appends and heartbeats count, or a leader that had stepped down could keep its followers waiting with its pre-votes.

## On real processes
The same traffic at speed 15 for 40 s, on three cores of a busy host, with the launcher's longer timeout for crowded machines switched off. Two runs each, not all on the same commit.

| | new terms: while starting | under load | worst p99, ms |
|---|---|---|---|
| as it was | 8; 10 | 0; 0 | 353; 308 |
| the memory of 5 s alone | 1; 0 | 2; 6 | 1,148; 1,807 |
| both memories | 0; 0 | 0; 0 | 540; 678 |

The host's load differed much between runs, so the waits don't compare. **We had landed the second row on the evidence of the first two traces, and it was worse under load than what it replaced.** A machine that is nearly full stalls seldom, and five seconds forget each stall before the next.

`leaders --seed 5801 --ends 2500`, with two kills and two freezes, on half of a quiet machine of 32 cores: the longest wait was 495, 514 and 462 ms before, and 463, 470 and 472 with the second row.
So that drill doesn't reach the 925 ms that [a longer one](where-the-time-goes.md) had, and shows no gain.

## What it costs
A leader that is killed is replaced at once, as before. One that freezes or is cut off within a minute or two of a stall takes up to 210 ms longer than a punctual one, which may put the longest wait over 600 ms. That was not measured.
One that freezes while it is starved takes up to 3 s. A first stall of over 150 ms, on a machine that has been calm, still brings an election.
