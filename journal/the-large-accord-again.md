# The large Accord again, with mixed traffic and dying processes

`large` is one kind of crisis, and across machines only its cuts could be played. `large-mixed` has `random`'s kind of traffic, eight leaders and sixteen stations killed, and 20,000 orders a second at one nation.
[docs/scale.md](../docs/scale.md) has the results as they stand.

## Striking processes from afar
The drill could have told each machine what to kill. But that is a channel for commands, and a busy drill would strike late. So each machine reads the faults from the workload and does its own part, by its own clock.

A leader is the one target that no machine knows beforehand. Each asks its own replica 100 ms before the time, and strikes 100 ms after it, so that none can ask late enough to find the successor.
The record takes the machines' word for what they struck, and a fault that none injected fails the drill. All 24 were injected, in both runs.

## Two runs
Seed 3, on 32 virtual machines of 8 cores, with the drill on another: 1,389,635 orders in eight minutes. The audit took a minute and 12 GiB. Both runs kept every promise, answered every order, and filled 99.6%.

| | `290b9f7` | `ccfb3ab` | aim |
|---|---|---|---|
| missed cutoffs, of 41,480 | 19 | 0 | 0 |
| largest replica, MiB | 1,766 | 1,479 | 1,536 |
| deeds for each borrowed grant | 2.62 | 1.96 | 2.5 |
| worst p99 without the burst's orders, ms | 1,709 | **318** | 120 |
| local p99 without them | 210 | **96** | 25 |
| the burst's p99 | 1,350 | **3,128** | 1,000 |
| other nations' p99 during it | 5,254 | **384** | about 240, as just before |
| catch-up, s | 8.0 | **6.5** | 5 |
| needless refusals, % | 0.10 | 0.04 | |
| the latest that the drill sent an order during the burst, ms | 26 | 31 | |

The drill kept to its schedule, but it has at most 4,096 calls open at a nation. So nearly all of the burst queued there for a while, and the waits include that.

## What the first run showed
- **All 19 missed cutoffs were the bursting nation's,** for orders granted up to twelve seconds earlier. Its segments had changed on 4,000 satellites at once, and the leader went through them by number. A slow round now begins again with the soonest cutoffs.
  [Holding followers back](admitting-orders.md#the-leader-fell-behind-its-followers) came in at the same time, so we can't say which cured it.
- **The p99 grew as the run went on,** from 107 ms to over 500 before the burst, and the hungry nations waited seconds after it. One leader spent a ninth of its time asking, every five seconds, whether lenders had any budget in slots where
  it held idle seconds. That also pushed the busy slots out of memory. A no is now remembered for a minute. The second run also had fewer deeds, by a change to lending.

## What still misses
- **The waits still grow,** from about 130 ms to 250, and most of the slow orders are the hungry nations'. No replica averaged much over two cores, so we suspect the ledger's lock and not the processors. A leader reads partners' deeds from its mirror while it holds that lock.
  And a tick now takes about 4 ms on average, mostly to see how far each of 5,000 lanes' segments reach. We have only profiles for this, and did not time the waits for the lock.
- **The burst got slower.** The nation answered about 18,000 orders a second, where it had done 20,000, and the backlog grew for ten seconds. The leader no longer falls behind, which may be the price of missing no cutoff. But the second run's median was a third higher from its
  first seconds, so the machines may have been slower too. Nearly all of its 790 429s came from that nation's two followers during the burst. So admission was at work, and we haven't tried the burst without it.

## A mistake
The first start named a time that had passed when the command reached the machines, and all 33 stood idle for six minutes. Have them work the time out from their own clocks, rounded.
