# Being there

## The problem
An idle replica of 36 nations took 0.2 to 0.5 cores and up to 1,278 files, and 36 nations were not ready after 150 s on 32 cores.
The targets are 0.05 cores, 300 files, and a start of `world` on one machine. **All three are missed.**

Unless it says otherwise, a figure is from a few cores of a machine that was busy with other work, where one write cost from 150 to 400 µs as that changed.
So trust the counts of writes and files more than the cores. `bench/idle/run` gives both.

## What grows with what
An idle profile has no peak: the scheduler is a fifth, gRPC's readers and writers with their sockets a third, and signatures 3%. The cost follows the messages.
Some 200 writes a second at each replica are among its siblings, at any size. The rest cross borders. By calculation, for `world`:

| messages a second | before | now |
|---|---|---|
| leaders and stations | 72,000 | 72,000 |
| pings and echoes | 30,200 | 15,100 |
| claims | 18,900 | 9,500 |
| authority | 6,300 | 6,300 |
| probes of idle connections | 5,000 | 1,400 |
| asking for certificates | 2,500 | 0 |
| asking for the time | 1,500 | 1,500 |

## Idle
| change | gain by itself, by calculation unless a test counts it | its price |
|---|---|---|
| **Claims go to a follower on every fourth beat** (`feed/rest.go`), idle or not | 12 or 13 chunks in 10 s where there were 50, each of them signed, sent and checked | A follower's mirror is up to 0.6 s older, and it leaves a frozen source after 1.2 s, not 0.6. A new leader has that mirror for a beat and a round trip |
| **A follower takes its leader's word** for who is up (`peers/rest.go`) | 10 or 11 echoes in 10 s where there were 40 | A follower finds a cut up to 0.35 s later, and a fault of its own link alone up to 1.25 s later. If only the leader's link fails, the detour is as quick at 80 ms, and 0.25 s slower at 290 |
| **The certificates' digest is in the echo** | No call a second to each partner, and no connections for that | |
| **Only a source and a spare stay connected,** and a follower has one connection for authority | 6 connections to a partner become 3 at a follower, and 5 at a leader | |
| An idle spare is probed after 30 s, not 10 | Probes were 3% of an idle profile | A dead spare is found later |
| No timer for each log, link, partner's clock or station's line. The throttle measures seldom while idle | In profiles, 1.7% for 64 stations' lines, and 2% for the throttle | |

A leader's detector, and all its heartbeats, are as they were.

| idle, at real speed | before | after the first three | after all but the last two pollers |
|---|---|---|---|
| 10 nations, one run: a replica's mean writes a second; the links' | 422; 7,223 | 341; 5,179 | |
| 7 nations, two runs in turn: the median replica's writes | 284, 266 | | 204, 193 |
| its cores | 0.057, 0.053 | | 0.040, 0.039 |
| the cores of all replicas | 1.49, 1.40 | | 1.11, 1.08 |
| its files | 183, 181 | | 151, 150 |

Those runs' starts took 13 and 9 s before, and 16 and 12 s after, on a machine whose load was falling. We did not measure a crisis.

## The start
14 nations on 3 cores, and 16 on 9, were not ready after two minutes. That was no mere load, but four loops that fed themselves.

| loop | mended by |
|---|---|
| A replica that had lost all owners tried a source every 10 ms for each log, connected or not. That was over 30% of its time | A line with no connection is passed over, and all logs share a budget. Among 12 nations that all refuse, 5,522 calls in 10 s became under 1,200 |
| The lab's relays waited for a core like the rest. So connections timed out in their queue, and were made again | The Accord's processes yield to them |
| Each lost route began a detour, and each late station a search, with handshakes of their own | Both are paced, but for a leader's detours and its first search for each station |
| With eight threads a replica, leaders waited for a core for longer than the election timeout | The launcher gives such a machine two threads a replica, and elections of 3 s. **That includes `world` on 32 cores,** where a frozen leader is thus replaced later than on separate machines |

With the first two, and followers' detours paced, 16 nations on 11 cores were ready after 29 s. 24 nations on 11 cores then still were not, which showed the last loop.

`world` also had 180,000 check-outs of satellites, each with a handshake, and 8 ms in all. Satellites of one process now share a connection, which leaves some 32,000 handshakes, by calculation.
The rest of a start is flat. Scaled up from 1,200 satellites it is some 3,000 processor seconds: indexing and checking timetables, the check-outs, reading the charter in 900 processes, and planning.

## With 36 nations
One run of each, at `06b8eec2`, with equal shares, on a machine of 32 cores that ran nothing else. It waited 472 and 1,160 processor seconds for its host, which is about a sixth of its time.
Neither was ready in the time allowed, so the cores and files are those of the next 8 s, **and not of an idle Accord.**

| stations; satellites | ready | terms | a replica's cores: median, most | its files | cores: replicas, relays, stations |
|---|---|---|---|---|---|
| 72; 300 | 70 of 108 replicas after 70 s | 42 | 0.13, 0.34 | 538, 718 | 19.8, 4.3, 1.3 |
| 500; 5,000 | **not after 215 s** | 183 | 0.13, 0.29 | 692, 1,514 | 14.8, 4.1, 3.0 |

The smaller was about to end its start. The larger had used 5,900 processor seconds, and was starved: its stations wrote 16 times a second, where 72 are due, and leaders went on changing.
Its replicas also wrote less than the smaller one's for the same time, so much of that went to something other than heartbeats. We have no profile of it. Take one first, with `BOREAL_CPU_PROFILES`.

## What stands in the way
**The stations' heartbeats** are now two thirds of what crosses borders, since every leader beats with every station twice a second. At about 0.2 ms from end to end, that is 14 cores for `world`, and over 0.1 at each leader.
We found no way to send fewer that leaves every fault as quickly found. The nearest is for a leader to take a station's own nation's word while no cutoff is near, as followers now take their leader's.
That finds a broken path to one station some 2 s later, and stations would have to know of it.

**Files.** Heartbeats need a connection each way with each of 105 replicas, so that a new leader can announce itself. That is 210 files, and the logs add some 230 at a follower.
A log could use the heartbeats' connection as its spare, which would leave about 340. But a backlog would then hold up answers on a thin link, unless the source refused one, which wire 13 can't.

## Wrong guesses, and not built
- We meant to slow only idle logs. But few logs are idle under load, where chunks cost most. And a leader must find a frozen source as soon as before.
- We meant the reader to ask for the slow beat. It would then have to begin a new stream whenever it began to lead or relay. The source knows both already, from its own routes and from the challenges that a relay passes on.
- A follower that took its leader's word kept a cut partner unknown for over 2 s, since an old echo of a third nation's still named it. No link rests now while a partner is in doubt.
- Leaving out ticks that change nothing would save about a tenth of an idle replica, at real speed only. But a tick also moves the queue's turn on, and under any load there is no such tick.
- We wrote no model. These changes move only timeouts, and what may be believed is as before.
