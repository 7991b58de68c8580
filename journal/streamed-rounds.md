# Streamed rounds

**The problem.** No answer leaves a nation before a majority of its stations has flushed the change ([bug 502](bugs/bug-502-the-last-second.md)). At `39a8fefa` the leader sent the copy in rounds: one at a time, to the quickest majority, and at most 50 a second.
A trace of `crisis` put 9.5 ms of a typical refusal's 15.6 in that limit. With far stations an answer also waited out the round before its own, which is half a round trip more.
The least that the gate can take is one round trip to the quickest majority, and one flush.

## The designs

| name | sends | to |
|---|---|---|
| rounds | one round at a time, 50 a second: `39a8fefa` | the quickest majority, and the others once a round is overdue |
| no limit | the same, with no limit | likewise |
| quickest | a stream, when something waits | the quickest majority, and the others once the gate has been stuck for 20 ms |
| on demand | a stream, when something waits | all |
| **all**, which was kept | a stream, as each change is applied | all |

"Quickest" and "on demand" are in commit `51e9b464`, as `BOREAL_STREAM=demand-quickest` and `demand`.

## With the distances of service

This is the gate alone, in virtual time, on the rig of `node/offsite` with nine real keepers. Orders come at 200 a second for 10 s. A flush takes 4 ms, and 20 at p99 (log-normal). Each cell is one run, as p50/p99 in ms.

| round trips | rounds | no limit | quickest | all | the median trip and flush |
|---|---|---|---|---|---|
| 0 | 19/38 | 14/36 | 12/30 | **6/12** | 4 |
| 20 | 45/78 | 44/73 | 28/41 | **26/32** | 24 |
| 300 | 465/624 | 463/616 | 307/315 | **306/312** | 304 |
| 20 to 300, and one at 600 | 278/372 | 278/370 | 186/205 | **186/209** | 184 |
| 20, and four fall silent in turn | 46/92 | 45/99 | 30/51 | **28/48** | 24 |
| flushes a second, at 20 | 175 | 179 | 1,060 | 1,500 | |

A bare majority waits for the slowest of five flushes, and all nine for the fifth quickest of nine. That is the whole difference in the p99, and it is gone where distance alone picks the fifth station.
The 2 ms that are left are the flush that is under way when a piece arrives.

## On real processes

Stations are on loopback, and all processes share one real disk and eleven cores. **The machine was busy with other work,** at a load of 70 to 220, which changed from run to run. Trust the counts, and only large differences in time.
No audit found a violation. Waits are p50/p99 in ms. Flushes are those of all keepers, counted by a patch to the spool.

| `boreal drill crisis --ends 2400`, in the order run | own grant | refusal | borrowed | cores | flushes |
|---|---|---|---|---|---|
| rounds | 12.4/84 | 20.3/63 | 26.0/164 | 5.8 | 56,000 |
| no limit | 7.8/31 | 11.9/44 | 9.7/155 | 5.9 | 82,000 |
| all | 6.1/30 | 5.7/21 | 6.3/142 | 5.7 | 158,000 |
| on demand | 5.0/25 | 5.0/17 | 5.4/141 | 5.6 | 165,000 |
| quickest | 4.3/20 | 4.3/19 | 4.5/138 | 4.9 | 106,000 |
| quickest | 5.0/21 | 5.7/21 | 5.4/140 | 5.3 | 101,000 |
| on demand | 5.4/31 | 4.9/25 | 6.8/142 | 5.5 | 159,000 |
| all | 5.3/29 | 4.9/20 | 6.3/140 | 5.7 | 163,000 |
| no limit | 7.0/33 | 7.1/28 | 9.9/148 | 5.9 | 87,000 |
| rounds | 7.0/37 | 16.6/35 | 18.0/143 | 5.4 | 58,000 |

| `boreal drill exact --ends 1800` | own grant | borrowed | cores | flushes |
|---|---|---|---|---|
| rounds | 8.9/37 | 158/214 | 5.5 | 59,000 |
| no limit | 8.6/36 | 158/214 | 5.1 | 60,000 |
| all | 6.7/30 | 150/185 | 5.2 | 100,000 |
| on demand | 5.5/20 | 143/175 | 5.5 | 103,000 |
| quickest | 6.4/20 | 146/176 | 5.1 | 62,000 |

Another drill shared three of the cores during the first three runs of `exact`.

`go -C bench run . flat-out boreal` needs 16 cores, so it ran with two for each replica, and five for the rest. The machine's speed tripled after the second run. All grants were read back.

| in the order run | rounds | all | quickest | rounds | all |
|---|---|---|---|---|---|
| grants a second | 2,941 | 3,273 | 9,237 | 9,841 | 11,982 |
| flushes | 1,472 | 3,418 | 4,817 | 2,242 | 7,149 |

## The choice

**All.** It has the shortest tail wherever a flush takes time, a station that fails costs it nothing, and it needs no overdue rounds and no quickest set.
It pays with half as many flushes again as "quickest", and nearly three times those of rounds. Where a whole Accord shares one machine and a flush takes 0.3 ms, "quickest" did better in `crisis`: about 0.6 cores fewer, and a p99 of 21 ms for own grants, against 29. In service each station has its own disk and processor, and the wait ranks above the cost.

"On demand" saves no flush, since a desk, a feed or a booking waits for nearly every change. Sending at once also spares a wake-up, and helps an order that was sent to a follower: its question to the leader now crosses while the piece does.
So followers still ask. To have the leader push the safe position would gain only where siblings are further apart than the stations are.

## The rules that it took

`spec/stream.pml` was written first. It takes apart the one step in which `quorum.pml` has a station take and confirm a piece, for two leaders and a seal, and fails with each of six planted mistakes. It is a model of its own because that one step is all that `quorum.pml` needs to know.

| rule | why | test |
|---|---|---|
| A flush is one record on the disk. | A disk writes blocks in any order. With a record for each piece, a loss of power could leave a hole, and a hole counts as damage in every later recovery. An earlier release would read only such a record's last piece, hence `station 4`. | `TestAFlushThatLostPowerLeavesNoHole` |
| No piece leaves while an answer is twice as late as on an idle link. | See below. | `TestOnThinLinksPiecesAreMergedAndDoNotQueue` |
| Stations share a piece that was made when the log was shorter, but it is then marked partial. | Otherwise nine senders drift apart, and each seals its own. Unmarked, it would tell an emptied station that it is whole. | `TestAPieceThatIsSharedDoesNotEndARefillTooSoon` |
| A station that shows another head is asked again at once, up to 20 times. | A former leader's pieces may still be arriving. With three tries and then the usual pause, the new leader's first answers took 310 ms. | `TestANewLeaderGoesOnFromPiecesThatTheOldOneLeftInFlight` |
| A station that is behind rests, unless the gate has been stuck for 100 ms. | This is all that is left of hedging. A refill must leave a thin link to the bookings. | `TestABacklogTakesAThirdOfAThinLinkUnlessItsStationIsNeeded` |

The gate now wakes only those whose position has become safe, and a backlog's piece is made outside the lock that live pieces take. The gate also says when the store has a change, where the sender had polled every millisecond. These were not timed by themselves.

## What failed

- **A window of bytes alone.** On links of 1 Mbit/s and 20 ms, at 500 orders a second, a piece for each order is twice what the link carries. The window grew until its queue was half a second, and the longest wait was 603 ms, where rounds took 55.
  Holding pieces back behind a late answer makes that 93 ms. At 1.5 and 1.25 times the idle time it was 74 and 65, but a piece that merely waits out one flush then counts as late, and slow disks cost up to 2.7 flushes in place of 2. **So on a link that is full, the stream is still slower than rounds were.**
- **Judging "behind" after sending.** A station of wire 13 had by then made its own piece safe, so it rested in a flood: 260 ms for a thousand orders, in place of 160 at most.

## What is left

- A window begins at 8 KiB and doubles with each round trip, so a stream's first large burst takes up to five more, as it did before. At 256 KiB it stops growing.
- A busy nation's stations store more pieces, each with its own head and signature. What that adds to their disks at real speed was not measured.
- No test had noticed a plea that left before its debit was safe. `TestNoPleaLeavesBeforeItsDebitIsSafe` does.

`boreal drill smoke` held every promise with nations and stations of `39a8fefa` and of this change, mixed in all four ways.

## On a quiet machine

`39a8fefa` and `e99a9b08` ran in turn, three times each, on 32 AMD EPYC cores that did nothing else, with real fsync and seeds that nothing was tuned to.
The later commit also has the desk and the timing of orders. With equal links those change no decision, and `bench/lending` gives both commits the same figures, so the waits' gain is the stream's. Cells are in the order run.

| `crisis --seed 9501 --ends 4800`, ms | `39a8fefa` | `e99a9b08` |
|---|---|---|
| worst p99 | 159, 146, 145 | 142, 140, 141 |
| p99 on quota already held | 118, 31, 31 | 30, 14, 15 |
| a refusal, p50 | 18.3, 17.7, 17.6 | 6.8, 5.4, 5.7 |
| a refusal, p99 | 57, 32, 31 | 41, 14, 14 |
| cores | 6.1, 6.0, 5.9 | 7.1, 6.5, 6.9 |
| **`exact --seed 9502 --ends 1800`** | | |
| worst p99 | 336, 186, 185 | 154, 154, 150 |
| p99 on quota already held | 78, 26, 25 | 11, 10, 10 |
| cores | 7.1, 6.2, 6.2 | 6.4, 6.2, 6.2 |
| **`flat-out --for 8s`, grants a second** | | |
| `boreal-spread` | 25,100, 32,300, 32,900 | 34,000, 36,300, 39,900 |
| `postgres`, in the same run | 11,900, 13,600, 13,100 | 12,800, 13,100, 14,100 |
| processor seconds that the machine waited for its host | 353, 9, 13 | 122, 4, 4 |

Fill was the same on both, 98.9% and 100%, and no promise broke. The wait fell, and `crisis` costs 9 to 16% more processor time, which is the wrong way for the target of half.
Flat out, the commit also has 567762f6's quicker writes, so that gain is not the stream's alone.
