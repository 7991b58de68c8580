# Lines that rest

## The problem
[Being there](being-there.md) left three targets missed: 0.05 cores and 300 files for an idle replica of 36 nations, and a start of `world` on 32 cores.
Every leader exchanged four messages a second with every station, which is 72,000 in `world`. [Its second run](the-world-after-the-six-causes.md) also showed a convoy at the timekeeper's lock.

**All three targets are still missed.** What follows lowers the cost, and names what is left.

## The options
| a line is lively | why not, or its price |
|---|---|
| only while the nation has a booking there | An order is placed on any station that is up, before it has a booking. A dead station would be found late for just those. And some 40% of `world`'s lines have a booking near, by estimate |
| only at the station's own nation, which tells the others | Nobody would find a fault of one path, and a station would lose its witnesses to the time |
| **unless its own nation vouches for the station, and nothing crosses it** (built) | A frozen station is found up to 0.6 s later. A fault of one idle path is found up to 10 s later, or as soon as ever after its next booking |

Only the third was built. [`spec/rest.pml`](../spec/rest.pml) models its agreement, and fails without each of four rules.
The rest is at most a mission minute, so it is 1 s in a crisis at speed 60, and gains little there.

## What each change gains
| change | by itself |
|---|---|
| Lines rest | By calculation, 72,000 messages a second become about 9,000: 2,000 at owners, 3,400 at rest, and the slow nation's. Measured below |
| A station that its own nation misses is dialled once in 10 s | Each leader made 4 dials and 3 knocks a second for each dead station: 25,000 a second for `world`'s 100, by calculation. A test counts 6 tries in a minute, of 240. Its return is found about 0.5 s later |
| No relay is asked for a log of which it says that it has no more | Each replica spent up to its whole budget of 150 calls a second on a nation that was away. Among four nations with one away, the others sent 63% of the bytes of all four, and a test now holds that under 60. Half of the links are left |
| Only keepers' clocks go with `Safe`, from a map that takes no lock | A follower takes the timekeeper's lock once for an answer, and not once for each station. The leader takes it not at all. Not measured |
| Over 128 lines with no word share 256 heartbeats a second | In a test, 33 heartbeats a minute on such a line, of 120 |
| Handshakes take turns to compute, and no search begins beside one | Not measured alone; see the start |

`bench/idle/run` with 12 nations, 160 stations and 1,200 satellites, once each, on 8 cores of a machine that was busy with other work. Trust the writes more than the cores.

| idle | before | with the first four changes |
|---|---|---|
| writes a second: the busiest replica; the median station; a relay | 647; 33; 5,884 | 445; 14; 3,033 |
| cores: the median replica; the busiest | 0.045; 0.130 | 0.042; 0.106 |
| cores: all replicas; relays; stations | 2.49; 0.72; 0.83 | 2.20; 0.49; 0.52 |
| files: the median replica; the most | 225; 402 | 224; 403 |

`boreal drill crisis --seed 9842 --ends 2400`, once each on the same cores, took 5.44 cores before and 5.18 with the first four changes. Every promise held in both.
Other changes came between those builds, and one run can't tell 5% from noise. The aim was to halve it.

A `smoke` drill held every promise with three of its six stations, and one of its three nations, at 39a8fefa.

## The start of `world`
`boreal workload world --seed 9840 --ends 120`, without its history, was played once with the first four changes, on 32 cores. **It was not ready after 370 s.**
The host withheld 4,855 processor seconds, so the machine had about 19 cores. Reading the charter in 870 processes took the first minute. Then nothing settled:

| from second 100 on | replicas | relays | stations | satellites | new terms |
|---|---|---|---|---|---|
| cores | 9 to 15 | 3.3 to 5.4 | 2.4 to 5.7 | 0.6 | one a second, 323 in all |

Our wrong guess was that a cheaper idle state would do. But a word counts only while it is on time, and on a starved machine none is. So every line was awake, as before, which is what the stations' cores suggest.
That run's profiles were lost, so this is inferred. The last two changes above were meant to answer it.

With those it was played once more, and the host withheld only 176 processor seconds. **It was not ready after 340 s either.** The machines differ, so the two runs measure no change.

| from second 75 on | replicas | relays | stations | satellites | new terms |
|---|---|---|---|---|---|
| cores | 15 to 20 | 5 | 4.7 to 5.7 | 0.8 | 0.6 a second, 199 in all |

Only about three replicas stopped in time to save their profiles, and those cover their whole lives:

| part of the profile | |
|---|---|
| replicas: gRPC's writers; the collector; following logs and asking relays | 16%; 13%; 11% |
| replicas: `Apply`; handshakes; encoding the charter at the start; **check-outs** | 5% each, and **0.7%** |
| stations: reading the charter; handshakes; `LastStart` | 29%; 8%; 6% |

So the start's own work hardly ran. `LastStart` is worked out only while a station's own nation is away, so starved leaders often lost even their own stations. The profile is still flat, and the cost still follows the messages.

## What stands in the way
- **A starved replica still sends more.** Followers' pings and claims rest only while their leader is on time, and a lost route has all three of a partner's replicas pinged.
- **About 34,000 messages a second pass between the nodes of `world`,** by the last entry's count. At 12 nations one cost some 0.1 ms in a relay alone. Pings, idle logs' heartbeats and asking the time could share one message.
- **A replica of 7 nations already takes 0.04 cores,** mostly with its siblings. That profile is flat: system calls 21%, the scheduler 18%, flushes 4%, signatures 2%. Failover in 150 ms and ten ticks a second set it.
- **The launcher starts all nations at once,** so the machine is saturated before any line rests. Starting a few at a time was not tried. It needs absent partners to be dialled seldom.
- **Files** are as they were.
