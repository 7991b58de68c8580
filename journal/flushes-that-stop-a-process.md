# Flushes that stop a process

**The problem.** Since keepers hold the log, [each wait for them](figures-after-the-log.md) was 1.2 ms longer, and 10 ms in service. The least is one round trip to the quorum's farthest keeper and one flush: 94.5 ms in service. It took 110.

## The cause

We traced a crisis of three nations in service, on six cores. A keeper makes two flushes for a piece, as designed, in two goroutines. They came in turn.

| a keeper's flush: median ms from its start | before | after |
|---|---|---|
| the copy is flushed | 4.9 | 4.9 |
| the log's flush begins | **4.8** | 0.1 |
| both are done | 9.9 | 5.3 |

Go leaves a goroutine its processor during a system call, until the runtime's monitor has seen it there twice. That may look only every 10 ms. A trial's station has one processor, so nothing else ran during an fsync.
By the same rule an answer, which another goroutine writes to the socket, can wait out the next flush. We did not time that by itself.
We had made this guess before, and dropped it after a small test. Presumably the monitor was still looking every 20 µs there, as it does in a young process.

**Wrong guesses:** the log's bytes don't fill the window (a piece has 1 kB of 64, and its wait for room is 7 µs at p99), and few pieces share a flush (one at p90, two at p99).

A replica has the same fault with Pebble's flushes. On one processor, as in a crowded trial, the median commit at the peak took 88 and 101 ms with only the keepers mended, and 53 with Pebble's flushes too. That machine was busy.

| option | verdict |
|---|---|
| Three threads for a trial's stations | It would mend the drill, and not a keeper on a small machine. Not built |
| Begin a flush while the last is under way | [It could leave a hole](streamed-rounds.md#the-rules-that-it-took) |
| Write zeros ahead, as for Pebble's log | A spool reads those as a torn end, so that is another format |
| Every flush gives its processor up first | `7cbac362`. It seems to cost a fifth of the rate flat out: see below |
| **The same, only with one processor or two** | Kept. A replica has two until it is busy |

A station's bookings still keep the processor, since bbolt makes its own flushes.

## Light batches

A replica had four batches in flight. In service a follower's commit takes 38 ms, so at the peak orders waited for one to come back. Now a batch of at most an eighth of the full weight gives up its place after 10 ms, and eight such may be in flight.

| an order each ms, in virtual time: its wait to leave, p50/p99 | commits of 3 ms | 22 | 38 | 60 |
|---|---|---|---|---|
| four batches | 0/0 | 8/18 | 16/34 | 27/56 |
| and light ones | 0/0 | 2/6 | 3/14 | 5/28 |

## In service

`crisis --seed 9963 --in-service --ends 2100`, 19,095 orders, in turn on 32 quiet cores. "Before" is `7debaee6`, and the others also have ten minutes of unrelated commits. Every flush yielded. Every promise held, and fill was 97.6 to 98.1%. Waits are ms.

| | the limit | before | flushes yield | and light batches |
|---|---|---|---|---|
| on quota held: typical | 94.5 | 142, 141, 141 | 128, 128, 127 | **126, 126, 126** |
| of that, the keepers | 94.5 | 111, 110, 110 | **99, 99, 99** | 99, 99, 99 |
| and the commit | 19, beside them | 30, 30, 29 | 28, 28, 28 | 26, 26, 26 |
| 90% | | 191, 187, 187 | 176, 176, 174 | 170, 169, 172 |
| p99 | | 274, 273, 271 | 263, 264, 262 | 262, 264, 263 |
| p99 at the peak | | 249, 244, 247 | 241, 241, 250 | 235, 255, 221 |
| p99 of grants that met no lender, after the first 7 s | | 232, 228, 228 | 224, 221, 217 | **203, 199, 201** |
| refused: 90% | 94.5 | 179, 175, 176 | 165, 164, 164 | 147, 146, 147 |
| lacked quota: typical | 403 | 502, 510, 482 | 456, 455, 439 | 456, 463, 459 |
| worst p99 | | 626, 610, 585 | 573, 571, 566 | **552, 559, 562** |
| the last order | | 2,229, 1,190, 1,595 | 1,985, 1,283, 2,127 | 2,094, 1,650, 2,523 |
| p99 of wait over limit, all orders | 2 is the target | 3.1, 3.2, 3.1 | 3.0, 2.9, 2.8 | 2.8, 3.0, 2.9 |
| cores | | 6.5, 6.1, 5.9 | 7.2, 6.9, 6.7 | 6.9, 6.7, 7.0 |

The machine computed for 14% of the time, was in the kernel for 13% and on disk for 1%, and idle for 71%. Orders wait for distance. The longest waits got no shorter, and the processor time rose by an eighth.

**The target of twice the limit is missed.** The slowest 1% on quota held spend 116 to 141 ms in the search, 54 to 66 in commits and 129 to 146 with the keepers. Of the 132 slowest that met no lender:

- **52 to 69 came in the first 7 s.** So that guess was half right. A new nation counts nine stations, whose majority is 160 ms away, until it has chosen five. That happens once in its life.
  We let a founding nation shrink before its stations had settled. In one run of three nations, 48 of the slowest 55 still came early, so we dropped it without finding out why.
- **63 to 81 waited for the leader's decision.** In the three nations such orders mostly waited for other orders in their lane, and so for a loan's 400 ms. No quicker keeper helps them.

A loan's three waits for keepers can't overlap. A witness signs only a debit that is safe, and the borrower commits only what is signed. The ask waits for no keeper. The typical loan is now 1.2 times its limit.
An order's answer waits once, for the log's end as it is just after its commit. A read waits for the log's end too, whatever it has read. To wait for less it would have to know which entries it rests on, which we did not build.

## At no distance

`7c396a6c`, in turn with the same commit less both changes. Every promise held. **The host was busy:** starred runs were stalled, and the old ones waited 3, 57 and 8 processor seconds for it, the new 132, 14 and 169.

| | before | both changes | and up to nine keepers |
|---|---|---|---|
| `crisis` 9965 to 1,200 s, on quota held: typical | 6.3, 9.1*, 6.4 | **5.4, 5.4,** 6.6* | 29*, 6.2, 14* |
| of that, the keepers | 2.6, 3.7*, 2.7 | 2.0, 2.0, 2.5* | 12*, 2.4, 5.7* |
| p99 | 18, 26*, 17 | 15, 15, 27* | 86*, 20, 81* |
| cores | 5.8, 6.4*, 5.7 | 5.7, 5.7, 6.2* | 7.8*, 6.4, 8.2* |
| `plan-uploads` 9966 to 960 s, on quota held: typical | 10.5, 15.5*, 10.0 | 8.9, 12.3, 26* | |
| of that, the keepers | 4.7, 7.8*, 4.5 | 3.4, 4.7, 11* | |
| p99 | 44, 66*, 38 | 31, 41, 112* | |
| worst p99 | 238, 290*, 232 | 226, 226, 343* | |
| `flat-out boreal-spread --for 5s`, grants a second | 37,600, 35,800, 39,900 | **30,700, 32,100, 28,600** | |

The typical 5 ms is missed by 0.4 in `crisis`, where the commit and the keepers take 2 ms each, in turn. `plan-uploads` misses both targets and shows no sure gain: its slowest wait 20 to 33 ms for commits, and 9 for keepers.

**Nine keepers lose.** In their one run without a stall they took 0.8 ms more, 5 at p99, and 0.7 cores. So five stay.

**Flat out fell by a fifth.** We take it that a flush which has given up its processor queues for another behind thousands of requests. So flushes now keep it where there are more than two, as in a busy replica.
**That last change (`9af208dd`) was not timed on a quiet machine,** and no run sets it apart from light batches.
With `--replica-cores 1` on a busy machine, where flushes still yield, both changes gave 7,600, 8,600 and 11,100 a second, in turn with 6,400, 4,800 and 5,400 for neither.

## The drills that grew

In service a drill took 81 to 92 s, of which 31 to 40 went to reading the final state. Since `ff7d4166` the drill reads some open orders again, and it did so one at a time, each waiting for the keepers: 131 took 4.4 s.
It now reads 64 at once. The reading takes 5 s, and the drill 55 to 58. The rebuild from keepers was the wrong guess: it takes 6 s in service and 2 at no distance, with the stop.
