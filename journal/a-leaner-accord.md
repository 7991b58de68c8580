# A leaner Accord

## The problem
The reference Accord took 2.0 cores and 5.4 GiB with no orders, and 7 to 8 cores in a crisis. The targets are 1 core, 2.7 GiB, and half of `164d889`'s time in a drill.

A profile of all its processes had no peak. This is `crisis` at its height, on ten cores, at `3c30ab85`.

| cores | idle | crisis |
|---|---|---|
| all replicas | 1.49 | 4.10 |
| of those: Go's scheduler and its monitor thread | 0.35 | 0.75 |
| gRPC's readers and writers, with their sockets | 0.40 | 0.76 |
| applying the log | 0.05 | 0.54 |
| saving the log | 0.02 | 0.30 |
| checking heartbeats' signatures | 0.08 | 0.08 |
| HTTP, of which about half is the drill's polling | 0 | 0.25 |
| stations; satellites | 0.33; 0.21 | 0.50; 0.38 |

Idle, the replicas switched threads 30,000 times a second, for 8,000 writes. So we looked for wake-ups, messages and commits that need not exist. No heartbeat that detects a failure is slower.

## How we measured
The host often withheld a quarter of our time, and one program then idled at anything from 2 to 4 cores. Runs in turn said nothing.
What worked was to give each nation of one Accord another variant, and the same load. Those figures are for three nations with 300 orders a second each, in one run.

## What we kept
| change | gain by itself |
|---|---|
| No ballast, small heaps for satellites and stations, and no read buffer in gRPC | Idle memory from 5.98 to 3.16 GiB |
| No zstd encoders or heap profile until they are needed | 3.13 to 3.07 GiB. We had expected 0.4: the encoders' pages were never touched |
| A large trial's timers may be 3 ms late | A nation's cores from 1.39 to 1.07, and to 1.21 with 0.5 ms. Its median wait rose from 2.8 to 3.1 ms. This is the launcher's doing, and no deployed replica's |
| A follower hears of a commit with its next message, unless it has callers or news for partners | 1.05 to 0.96, at the same median and p99. A watch at a follower, and the claims that it serves, can be 60 ms later |
| Reports and [others' deeds](bystanders-hear-with-the-tick.md) share the tick's commit | Up to 20 commits a second of reports. A receipt is up to 100 ms later |
| An idle spare connection between nations is probed after 10 s, not 2 | The links' writes fell from 5,400 to 4,600 a second, together with a timer that they no longer set |
| Heartbeats are not compressed, and an idle log signs one in three | By the profile, at most 0.03 and 0.07 cores |
| Periodic work keeps to one beat | Not measured alone. With late timers, idle switches fell from 30,000 to 21,000 |
| A station's owners beat together, and a contact's outcome goes with the next message | Stations' switches from 3,650 to 3,070 a second |
| The silent satellites are listed only when one changes | By the profile, 0.02 cores |

## Built, and left out
- **Entries go at once only to as many followers as a majority needs** (`48032eb6`). The others get them merged with the next heartbeat, or after 3 ms without a commit.
  A nation's cores fell from 0.96 to 0.86, and its p99 rose from 11 to 13 ms. Three whole crises in turn took 5.02, 4.94 and 4.75 cores, against 5.47, 5.31 and 5.19 with every message sent at once.
  About half of that is the later announcements, which we kept. The rest would leave one follower always behind, and so unable to win the election when its leader dies. It gains nothing on a busy host, where commits outlast the 3 ms.
  In those crises the p99 of borrowed grants also rose, from 32, 19 and 15 ms to 43, 75 and 20. We suspect that followers published deeds later, so a leader now announces those at once.
- **One thread for a calm replica,** not two. It saved 3% idle and 8% under load, on a busy host. But one long task would then hold up every order.
- **Collecting harder while a satellite reads its charter** saved 0.1 of its 5.1 MiB.

## The misses
- **Memory.** A satellite has 1.3 MiB of live data, nearly all from packages' initialisation. The rest of its 5 to 6 MiB is the runtime's tables and half-empty pages. The 300 small processes take 1.9 GiB.
- **Processor time.** We have shown no gain in idle cores: 2.0 before, and 2.5 after on a busier host. Only the counts above fell. What is left when idle is staying in touch, at about 0.15 ms a message. By calculation each second has 1,680 messages with stations, 1,340 pings and echoes, 840 heartbeats of logs, 700 of Raft's and 550 about the time.
  That is also two fifths of a crisis. Halving it takes slower detection of failures, or one heartbeat between two nations in place of one for each line.
- **The p99 of own orders in `plans`.** A plan is some hundreds of single requests at one instant, which one thread must apply, and the drill itself sends some of them late. We did not improve that.
- **The same in `region`,** 92 ms. No batch is applied during a step of the controller, and steps took a fifth of the hungry leader's time, against 4% for applying.
  Over a third of a step was reviewing bookings, which reads partners' free seconds afresh, and an eighth was judging quotes anew for each order. A pass now judges each once; we have not timed that.
  The profile is from a starved host. Next, try keeping the supply between passes, and bounding a step by sightings, not orders.
