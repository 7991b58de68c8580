# Bulk work goes last

**The problem.** In [the worldwide Accord](the-world-after-the-six-causes.md) orders waited up to 10 s in the largest nation, when a fifth of the stations died and when they returned.
`BenchmarkLargestNation` has that nation's ledger on a real store, with 2.5 million bookings and no Raft. Its figures below are from three crowded cores, one run each.

## What we found
- **A change of stations seals 195,000 orders.** A lane that is left with two or fewer of its nation's own contacts seals all its bookings, up to three days ahead. Each cost 43 µs, half of it to read the order.
  But ticks go one at a time, so an order waited for only one, of 21 ms. That explains no wait of seconds, though we had thought so.
- **Reports do.** Each of 500 lines may have a report of 256 receipts in the log. Their proposer took up to 512 *commands* to a batch, with four batches on their way. A hundred such reports are 25,600 orders, or about a second of `Apply`.
  Witnesses' signatures and partners' deeds went through the same proposer, so other nations' loans waited too. This is from the code and the benchmark's 37 µs a receipt. We did not see it in a drill.
- **The spell at second 90** is probably the same. The cutoff is 90 s, so the first contacts with plans begin then, and each satellite reports all its history's orders on board. That is a guess.

## What we changed
| change | gain by itself |
|---|---|
| **Reports have their own proposer,** whose batches are bounded by receipts. So are the reports that ride with a tick | With 100 stations' long reports, at most 1,024 receipts are ahead of an order, in place of 25,600 |
| **The leader names how many orders a tick may seal:** 128, where it was 512 | The typical tick went from 20.8 ms to 7.8, but all of them together from 8.4 s to 12.3. A lane's orders were also read at once by then |
| **A lane with nothing pressing is passed over** for the rest of that second, and one with nothing to do rests before its turn. Over half of a small tick was asking each lane again | 7.8 ms become 5.3, and 12.3 s become 9.1. A tick that hears of one station's return takes 10 ms, and took 20 |
| **A lane's orders are read at once,** and the index's cache holds four million orders' blocks. At two million it was emptied over and over | The ledger's thread spends 1.9 s on those reads, and spent 4.7 |
| **What an own contact needs is pressing** (bug 982). Smaller ticks would have made that bug worse | Its test passes |

Both bounds rise with the desks' load, to four times the orders of the last 100 ms. Fixed ones would let a flood of grants outrun sealing and receipts.

**Not chosen.**
- **A bound on time.** Replicas must decide alike, so the leader would have to turn time into a count anyway.
- **A bound on the lanes that a tick looks at.** Rests are not saved, so a replica that has just started would count otherwise.
- **Sealing such a lane only as its contacts come near.** It would spread the segments and reports too, and is the cure for the cause. But it gives up the slack that lets a nation be down for hours, and we had no time to weigh that.

**The price.** A mass sealing takes four times as many commits. After 3 s of it, desks are held to 300 orders a second at each replica, as before, but now for longer.

## Forecasts
Whenever any satellite ran short, the leader forecast every busy one again, up to ten times a second. At real speed that is 9,000 times in a forecast's span.
A forecast now holds for a sixteenth of its span, or for 5 mission seconds where orders borrow. The short one also ends once a sixteenth of its orders have come.

`bench/lending`, which is exact but for processor time:

| | `world` cut to 12 nations, seed 9867: processor seconds of forecasts | its fill | `crisis:9862`: borrowed orders that waited |
|---|---|---|---|
| before | 14.4 | 82.5 | 3.14% |
| 5 s only if the forecast itself, or an order since, lacked quota | not run | | **3.85%** |
| also if any expected order had needed a loan | 9.6 | 82.5 | 3.14% |
| and the long forecast ignores new orders (kept) | 8.7 | 82.5 | 3.18% |

That is 40% less, and no cure. What is left is reading every partner's stock for each slot, even where the nation's own quota will do.

## A restart
`Load` took 5 to 7 s on those cores. A third of its one thread went on inserting 1.4 million contacts one by one, and it now sorts each lane's once. The runs differ by more than that gains.
Larger parcels for the shards gained nothing in `BenchmarkLoad`: 3.0 and 3.1 s at 64 KiB, 2.7 and 2.9 at 256, and 3.5 and 2.9 at 1,024.

## On real processes
`reunion --own 2500000 --percent 1 --cores 8 --claims-only --restart` at a62bff12, **once,** on 32 cores that the host held back for 40 s in all. We did not run the earlier code.

| with 2.5 million bookings, and 100 orders a second | | target |
|---|---|---|
| p99 with all stations up; once a fifth had died, ms | 12; 19 | 25 |
| all three replicas are killed, and the nation grants again after, s | 4.0 | 5 |

Its stations bring no reports, and we did not count what was sealed. So this says nothing of the spell when they return, which only the full `world` can show.

A small world, with 7 nations, 280 satellites and seed 9869, is too small to gain. It lost nothing either, in three runs each on those 32 cores, and every promise held:

| p99, ms | before | after |
|---|---|---|
| on quota held | 22, 14, 17 | 17, 16, 18 |
| borrowed | 1,245, 1,302, 1,242 | 1,243, 1,270, 1,239 |
| refused | 1,902, 2,117, 2,077 | 2,015, 2,104, 2,200 |

A longer one, with seed 9868, was played on eight cores that other work shared. Its runs follow that work, so they show nothing of scarce cores. Every promise held in these three. A fourth, larger one was stopped at four minutes, before its audit.

| | the cores were idle for | on quota held, ms: typical; p99 | p99 in the calm first seconds |
|---|---|---|---|
| before | 28% | 17; 2,292 | 790 |
| after | 9% | 47; 1,834 | 2,342 |
| after | 52% | 9; 1,683 | 1,085 |

We did not trace why its first seconds are slow.
