# What a hungry leader waits for

**The problem.** In [the large Accord](the-large-accord-again.md) the slow orders were the hungry nations', and on the growth plots one hungry nation's p99 reached 1 to 12 s. No processor was full.
We suspected the ledger's lock, from profiles alone. A leader reads partners' deeds from its mirror's disk while it holds that lock.

## Timing it
We built a replica with timers around each step of an order, and played half of `large-mixed` on 32 machines. These are all replicas together, and then one leader that was hungry for a while, in ms.

| step | p50 | p99 | hungry: p50 | p99 |
|---|---|---|---|---|
| an order's first commit | | | 14 | 120 |
| from its coming to its booking | 0 | 14 | 0 | 34 |
| from an ask to its answer, with 80 ms on the way | 90 | 188 | 96 | 174 |
| of that, the lender's part | 4 | 64 | | |
| checking the answer's signatures | 0.3 | 26 | 0.3 | 37 |
| the answer waits for the broker | 0 | 22 | 0.8 | 38 |
| the commit of the deeds and the grant | 6 | 64 | 13 | 122 |
| a batch waits for the ledger's readers | 0 | 2 | 0 | 12 |
| a batch holds the ledger | 0.3 | 8 | 0.3 | 17 |
| a goroutine waits for a thread | 0 | 2 | 0 | 6 |

**The guess was half wrong.** No single wait for the lock is long, and readers took only an eighth of that leader's time. But a borrowed order passes through three commits and dozens of hand-overs, and each of them can
meet a reader, a tick or a busy thread. The leader used 1.17 cores, just under the 1.2 at which it would have been given more than [two threads](waking-less.md). And an answer is usually one deed, but one in a hundred has 43 or more, with their grounds.

## What we changed
None of these changes a decision. The simulator gave the same fill, needless refusals, waits and numbers of deeds and asks with and without them, on seven workloads: `crisis`, two of `exact` and four of `random`.

1. **The coming hours' deeds stay in memory,** packed and without signatures, up to 8 MiB for each giver (`mirror/bodies.go`). Reading them from disk had been two fifths of the broker's time.
   We had meant to read a slot before taking the lock, but which slots an order needs is known only under it.
2. **A market reads partners' quota only when the nation's own won't do,** and unites their seconds in one pass.
3. **The broker takes steps for up to half a millisecond at a turn.** Go's lock lets a waiting writer in between any two reads, so with one step at a turn the broker got one step for each batch.
4. **An answer's signatures are checked without the lock,** against a copy of the mandates.
5. **A lane's contacts are searched from the front.** A tick asks every lane for its first few, and that search was 18% of all applying. It is still 16%, so the cost is in reaching each lane's memory at all.
6. **A replica gets all its threads from 0.6 cores on.**

## Threads
We played `large-mixed` with 10 nations, 3,000 satellites and 400,000 orders an hour both ways, side by side, each once on eight machines. Both had changes 1 to 5.

| | p99 of all orders, in each 10 s of the worst crisis | p99 of a settling commit | cores |
|---|---|---|---|
| two threads below 1.2 cores | 118, 124, 130, 123 | 32 | 14.8 |
| always eight | 107, 114, 115, 116 | 24 | 15.4 |

The bursts of those two runs can't be compared, since the drill itself fell up to 320 ms behind. Always having all threads [costs an idle Accord 7%](tuning-that-stays.md) on one machine, so we only lowered the mark.

At the reference size we played `crisis` and `crisis-turn` for 75 s, each on eight cores of one machine, three times before and after all six changes.

| | cores | local p99, ms | fill, % |
|---|---|---|---|
| before | 4.35 to 4.84 | 21 to 48 | 99.3 to 99.5 |
| after, the first two times | 4.49 to 4.69 | 24 to 28 | 99.3 to 99.4 |

**The third time after is unexplained.** Both drills, which shared only the machine and its disk, took 113 s where the others took 87, had a local p99 of about 200 ms, and reported about 4,000 violations each. That both suffered at once points to a stall of the
machine. But we had kept only the totals, so we can't say which checks failed, or rule out a fault of ours. Keep the record of a benchmark's drill.

## What it bought
The growth points, with one hungry nation among 16, each once. The runs before had the rule for fewer deeds, and so a lighter task.

| worst p99, ms | before | after |
|---|---|---|
| 200,000 orders an hour | 983 | 176 |
| 800,000 | 11,785 | 619 |
| 50,000 | 109 | 133 |
| 32 nations, on six machines | 423 | 564 |

So the collapse of a hungry leader is gone, and nothing else is better. An order took 7 to 43% more processor time. Own orders' medians rose to 12 to 22 ms at every point, even the lightest, where they had been 5 with 7 nations. One machine
drove all seven runs this time, and the machines were others, so we can't say how much of that is the code.

## The large Accord a third time
The same file on 32 machines, but never the same machines, and their speeds differ by up to two. Only the first and the last run have the same rules for lending.

| | `290b9f7` | `ccfb3ab`, with fewer deeds | `9edacdf` |
|---|---|---|---|
| violations; missed cutoffs | 0; 19 | 0; 0 | 0; 0 |
| deeds for each borrowed grant | 2.62 | 1.96 | 2.63 |
| worst p99 without the burst's orders, ms | 1,709 | 318 | 467 |
| local p99 without them | 210 | 96 | 151 |
| the burst's p99 | 1,350 | 3,128 | 6,884 |
| other nations' p99 during it | 5,254 | 384 | 577 |
| catch-up, s | 8.0 | 6.5 | 8.4 |
| largest replica, MiB | 1,766 | 1,479 | 1,889 |
| cores | 70 | 69 | 88 |

**We had hoped to beat the second run, and did not in any figure.** Against the first, the waits are much better, and the burst and the processor time are worse.

- **Deeds seem to cost more than the simulator shows,** since work takes no time there. The run with a quarter fewer had the shortest waits, the quickest catch-up and the least memory. If 32 nations become the main job, weigh [that rule](fewer-deeds.md) again, on real machines.
- **The burst has got slower with each run:** about 20,000, 18,000 and 12,000 orders a second. In the first the leader fell behind and missed cutoffs, and since then it holds its followers back. The timed half run, with none of the six changes, managed only 8,500, so they are probably
  not the cause. In its leader applying took 6.3 s of 15, a third of it in ticks, and readers took 3.5 s. We have not found the rest, nor tried the burst without admission.
- **The cores** may be partly the price of more threads, which cost 4% side by side.
- **Memory** peaked at 1,507 MiB until the traffic had ended. The rest came in the last 20 s of the run or while the drill read everything back.

## Fewer deeds, once more
A narrow range is forecast as some time in its hour, which among 32 nations borrows seconds that the next exact order won't want. We tried leaving such orders out of the forecast, in the simulator, on one seed with 32 nations and 80 satellites.

| leave out an order whose range is under | deeds for each borrowed grant | needless, % |
|---|---|---|
| (as it is) | 2.61 | 0.01 |
| twice its length | 2.52 | 0.05 |
| one turn of the deal, 320 s | 2.33 | 0.05 |

The first still misses 2.5. The second meets it with a rule that depends on the size of the Accord, and both refused more needlessly on that seed. As with [the earlier rules](fewer-deeds.md), we kept neither.
