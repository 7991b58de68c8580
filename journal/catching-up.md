# Catching up without slowing live orders

**The problem.** In `return` a nation comes back after six hours. It must catch up within 5 s, and the p99 of live orders may at
most double meanwhile. On 32 cores it caught up in 1.3 s, and the p99 went from 11 ms to 33. Nobody had profiled it.

## What orders waited for
We ran the drill on an 8-core machine, with a profile of every replica for 4.5 s around the return, and execution traces of the
returning nation's. We had suspected locks, deeds in Raft and the rebuilding of the book after a ruling. It was the processor.
Goroutines that take milliseconds showed as running for 100 to 300 ms, because their threads had no core. Every nation's
orders were slow, and the returning nation's took up to 1.1 s.

| processor seconds in those 4.5 s | before | after |
|---|---|---|
| partners sending their own logs | 3.5 | 2.7 |
| partners relaying the same logs again | 1.6 | under 0.2 |
| (of both, packing) | 2.3 | 0.7 |
| the returning nation's mirrors, with flushes and compactions | 3.8 | 3.4 |
| its ledgers, all three | 0.5 | 0.5 |
| its leader checking deeds' signatures | 0.3 | 0.4 |

The columns are from two machines. The first catch-up was not over when its profile ended, so that column is too low. It all
began within a second, on cores that were already more than half busy.

## What we changed
1. **Relays wait a second before a backlog.** When a cut ends, the owner and a relay are reached at once, and both sent everything.
   The reader leaves the relay as soon as it hears the owner. The price is that second, when the relay really is the only way.
2. **The mirror writes bundles.** An order cost about seven records: one for each of its four states, two index entries and its
   hour's sums. Now what never changes is written once, many claims to a record, and states are bytes in pages of 64.
3. **Packing is zstd's fastest level.** [We had found](mirroring-claims.md) that it catches up as soon, and kept the slower one.
4. **The sender spreads a backlog over 2.5 s,** or less if it is small. Only the sender knows its size. The timetable is fixed
   when the stream opens, so a machine that can't keep to it loses nothing. Streams begin at random moments, or all 18 would
   keep in step. Authority is not spread, nor is what a sibling fetches.
5. **A ruling rebuilds only the slots in which its nation has given a deed,** and a certificate that is repeated isn't checked again.
   A deed no longer costs a scan of the store.
6. **At most 1,024 of partners' notices are on their way through Raft.** Before, 31 partners could each put 256 ahead of an order.

The benchmarks ran on a busy 32-core machine, once each:

| | before | with 2 | with 1 to 5 |
|---|---|---|---|
| `BenchmarkReturn`: processor seconds | 28.5 | 18.6 | 15.9 |
| seconds to catch up | 2.7 | 1.6 | 3.1 |
| the same, with 100 Mbit/s for all partners | | | 4.2 |
| 900,000 orders on 5,000 satellites, one replica, 6 threads: processor seconds | 28.2 | | 19.7 |
| seconds to catch up | 6.0 | | 3.8 |
| `BenchmarkHear`, 32 nations: µs a deed | 15.9 | | 12.8 |
| ms for a ruling, with 62,000 deeds | 263 | | 141 |
| `BenchmarkMonth`: seconds to fill the mirror | 381 | | 120 |
| MiB on disk | 1,918 | | 1,219 |
| ms for a page, and for an hour's retention | 5, 54 | | 8, 197 |

So reading and forgetting got slower. The layout's number changed, and a mirror of the old one is fetched again.

## The drill
`boreal drill return --ends 22800`, one run each. "Before" is `544cd36`, and "after" adds 1 to 5. Every promise held in all.

| machine | | catch-up, s | p99 before, ms | p99 meanwhile | ratio | at the returning nation |
|---|---|---|---|---|---|---|
| 32 cores | after, at `c43c409` | 3.1 | 9.1 | 11.3 | 1.2 | 19 |
| 8 cores, first | before | 6.5 | 254 | 617 | 2.4 | 2,299 |
| | after | 3.3 | 80 | 156 | 2.0 | 108 |
| | with 6, and other work up to `8fa0e8b` | 3.3 | 51 | 70 | 1.4 | 37 |
| 8 cores, second | before | 5.1 | 176 | 484 | 2.8 | 2,029 |
| | after | 3.3 | 70 | 104 | 1.5 | 115 |
| 8 cores, third, whose host took 4 to 7% | before | 7.2 | 377 | 631 | 1.7 | 2,326 |
| | after | 3.3 | 103 | 359 | **3.5** | 298 |

- Most 8-core runs were profiled, and all 321 processes shared the cores. There the ratio is not reliably met.
- The ratio flatters on 8 cores. The 10 s before the return begin with the revocation and the turn of an hour, and those set
  the p99 there. Change 5 made them cheaper, which makes the ratio harder to meet.
- On 32 cores, 14 of the 5,582 orders before the return took about a round trip, and none of the 1,096 meanwhile. If eleven
  had, the p99 would be a round trip, whatever the catch-up did.
- With the changes to the feed but before replicas kept to two threads, the first two machines gave 4.0 s with 222 and 407 ms,
  and 3.3 s with 35 and 73 ms.

## Larger and busier
[Claims before deeds](claims-before-deeds.md) takes this further.

**The large Accord was not run again.** In its place we ran 32 nations of one replica each on one 8-core machine, which swamps it:
`large --nations 32 --satellites 240 --stations 64 --per-hour 150000 --ends 2400`, with `replicas` set to 1 in the header.

| change 6 | catch-up, s | p99 before, ms | p99 meanwhile |
|---|---|---|---|
| second machine, without | 7.2 | 356 | 3,929 |
| with | 4.1 | 180 | 1,569 |
| third machine, without | 8.3 | 696 | 2,757 |
| with | 7.2 | 574 | 3,806 |

These are too noisy to show that it helps; the runs differ as much before the return. We keep it for the bound. The backlog is only
20 minutes' here, and orders were slow at every nation, so something else costs much when 32 nations meet again. We did not profile it.

**`crisis-10x` on 8 cores** had taken 82 s to catch up. Once [chunks were joined](following-feeds.md), and before any change here, it took
13.5 s. That is still a broken promise, on a machine that left 947,000 of 1.5 million orders unanswered. With all the changes, on
another machine and with `--ends 12600`, it took 19.7 s: 50 violations of `partners_within_10s`, and of no other check. So nothing here
has been shown to help a swamped machine.

## Not built
- **One replica fetching for its siblings.** It would save two thirds of the sending, about 1.8 of some 7 processor seconds, but a
  sibling's silence would need rules of its own.
- **Threads of low priority for the backlog.** A swamped machine would starve them, and the 10 s are a promise.
- **No write-ahead log for the mirror.** A nation whose replicas all restart during a cut would lose hours of its partners' claims.

## A shorter spread
The aim became 3 s, and handshakes are now spread too. We played `return` without its revocation both ways, each once on two machines of its own.

| a backlog is spread over | catch-up, s | first loan, s | local p99 meanwhile, and in the whole run, ms |
|---|---|---|---|
| 2.5 s | 3.4 | 0.7 | 30, 58 |
| 1.25 s | 2.1 | 0.8 | 42, 22 |

Neither keeps local orders under 25 ms, and the machines differed by more than the spreads did. Only the shorter one catches up in time. The spread is now 1.6 s, between the two.
