# Waking less

**The problem.** In `crisis` the median wait was 2 to 3 ms on 32 cores, but on one 8-core machine the slowest 1% of
own grants missed their limit of 26.7 ms. The Accord used about 6 of the 8 cores, and about 3 when idle.

Unless it says otherwise, a run here is `--ends 5400` on an 8-core virtual machine. The hosts were shared, and one took up to 3 of the 8 cores
back, so single runs differ by more than most of these changes do. Waits are in ms.

## What the slow orders waited for

We expected long holders of the ledger: ticks, receipts, the turn of the hour. A build with timers around each of them
showed otherwise. Of the time spent in steps that took over 1 ms, in one run of 90 s:

| saving the Raft log | applying: partners' logs | ticks | orders | reports | waiting for the ledger's readers | finding sightings |
|---|---|---|---|---|---|---|
| 303 s | 11 s | 9 s | 7 s | 5 s | 1.6 s | 0.4 s |

A sync on the quiet machine takes 0.3 ms. The slow ones came at all 21 replicas at once, and most of them in the first half
minute of the crisis, when most deeds are made. Nothing stood out at the turn of the hour. So the orders were waiting for a
core. The machine switched threads 134,000 times a second, and a profile had no tall peak: the scheduler took 0.57 cores,
the runtime's monitor thread 0.30, the mirror 0.42 and the ledger 0.36. Checking signatures took 0.23 in the replicas, and
TLS handshakes about 0.04 in all. Mostly we paid for waking up.

## What we changed

| | why | measured |
|---|---|---|
| A calm replica has few threads (`threads`) | Each handover between goroutines woke a spare thread | two, not eight: replicas 4.7 → 3.8 cores, median 9.7 → 3.7 |
| Claims go with the next heartbeat, not every 50 ms | Each chunk is signed, sent and checked 18 times | with the next two: 3.8 → 3.1 cores, median 3.7 → 1.9, own p99 41 → 16; fill 98.6% before and after |
| Everyday reports share a commit each 50 ms | They were a quarter of all commits | 21,300 commits → 10,500 |
| Zeros are written ahead of the Raft log (`disk.ZeroFillLogs`) | A sync of a growing file also saves its length | a bare sync: 0.31 to 0.33 ms → 0.17 to 0.20, and half the processor time |
| Sockets are read and written as calls that can't block (`socket`) | Any other call wakes the monitor thread | with the next two, idle: the monitor 0.38 → 0.05 cores in the replicas, and 128,000 → 71,000 switches a second |
| A process sends its heartbeats together | They share a wakeup | |
| A follower doesn't acknowledge the news of a commit | That was a quarter of Raft's messages | |
| The server pings a spare connection before the client probes it | A probe is a whole call | not apart |
| The feed wakes only for a batch that published something | It read the disk after every batch | not apart |
| A hard target takes the ledger for one sighting at a time | It could hold it for 512 | not apart |

No time limit for noticing a failure moved. Partners' claims are up to 150 ms older in the mirror.

A fixed number of threads would have been simpler, but a burst needs them all. So a replica looks at its own processor
time every 50 ms. On a crowded machine a swamped replica may never get enough to look busy, so it also looks at its queue of
goroutines. That still cost `burst --pin 4` on 32 shared cores: its p99 was 151, 804 and 85, against 49, 66 and 81 with a
fixed four. So a batch of a dozen orders now brings all threads at once. With that it was 103, 68 and 109: within the
target of 250, but perhaps still worse than a fixed number. Unpinned on 8 cores a burst is too much either way: p99 was 12 s,
12 s and, once, unanswered, against 9, 14 and 15 s with fixed threads.

## Before and after

The same commit with and without these changes, but for the feed's wakeups, the API's sockets and the two later signs of load.
Each pair ran on one machine, one after the other. Every promise held. Cores are the whole Accord's and the drill's.

| | cores | own median | own p99 | worst p99 |
|---|---|---|---|---|
| `crisis`, seed 1021 | 6.1 → 4.8 | 11.8 → 2.8 | 66 → 19 | 107 → 20 |
| 1022 | 5.8 → 5.2 | 6.2 → 5.8 | 55 → 53 | 100 → 69 |
| 1023 | 6.0 → 5.6 | 7.9 → 5.6 | 100 → 41 | 158 → 72 |
| 1031 | 6.1 → 5.5 | 10.7 → 4.9 | 61 → 37 | 109 → 45 |
| 1033 | 5.6 → 4.6 | 3.5 → 2.8 | 21 → 19 | 29 → 33 |
| `crisis-turn` 1071 | 5.7 → 5.1 | 3.3 → 2.3 | 26 → 21 | 29 → 21 |
| `crisis-many` 1071 | 6.3 → 5.3 | 7.6 → 3.3 | 51 → 36 | 127 → 101 |
| 1041, with 0.5 and then 2.3 cores taken by the host | | 20 → 34 | 140 → 229 | 186 → 328 |
| `crisis-kill` 1032; longest wait 1,006 → 927 | 6.2 → 5.6 | 9.3 → 4.3 | 49 → 37 | 107 → 106 |
| 1071; 184 → 168 | | 5.7 → 3.7 | 41 → 27 | 57 → 35 |
| 1051, with nearly 3 cores taken in both; 1,115 → 615 | | 55 → 32 | 329 → 201 | 506 → 387 |
| idle, on 8 cores | 3.4 → 2.1 | | | |
| idle, held to 2 cores | 1.6 → 1.4 | | | |

**Own p99 on 8 cores still misses its limit in many runs.** Two whole runs afterwards had 38 (`crisis`) and 34
(`crisis-kill`). Three short ones of the last commit had 14, 17 and 24. What is left is as flat as before. About half of the Accord's time is gRPC, the kernel and the scheduler.

## What we tried and left

| | own p99, before → after | |
|---|---|---|
| one thread a replica | 85 → 58, in `crisis-many` | 4.5 cores, against 3.8 with two in `crisis` elsewhere; a sync then stops the whole replica |
| three or four threads a calm replica | 47 → 31; but 23 → 31 and 30, and 22 → 31 and 31 | two did better on two machines of three |
| satellites and stations at a lower priority | 116 → 83 | within the noise, and it only helps a trial |
| short time slices for replicas | 176 → 167 | the host was busy in both |
| few threads for the drill too | 16 → 93 | the host got busier too; the drill sent orders 37 ms late |
| few threads for the drill, short slices and the lower priority together | 93 → 9,000 | the drill, which also carries the links, fell 3 s behind on a busy host, and `partners_within_10s` failed 5 times |

**Fewer commits for an order that waits for a lender.** It still has five. Signing a deed before its debit is committed
would save one, but a wrong guess at the deed would leave two signed deeds with one number in the log. Checking for a
shortage before the first try would save another, at the price of a look at the ledger for every order. A commit takes about
1 ms when it gets a core, so we made commits cheaper and built neither.

**Telling followers of a commit only with the next entry** would save a third of the Raft messages that are left. But followers
serve reads and pass deeds on, and those would wait. We didn't build it.
