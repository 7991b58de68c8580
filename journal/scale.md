# Scale, as measured before deeds had witnesses

These runs had 32 nations, 5,000 satellites, 500 stations and a million orders an hour. At that size 99% of own grants were answered
within 22 ms, and a returning nation saw its partners' orders in 3.5 s. **One borrowed grant in ten still waited a round trip,** and the run's
audit found one violation, which we attribute to the machines' clocks. [drills.md](../docs/drills.md) defines the figures, and [the journal](large-accord.md) tells what went wrong on the way.

**Nothing here was measured again after the [bug fixes](README.md#bugs).** Those figures are of `071908d`, and each section names its commit. Deeds have since been
[countersigned](countersigning.md#what-it-costs): each is over three times as large, has five signatures to check, and takes another round trip. So expect worse wherever deeds count.

The machines are virtual, with 8 AMD EPYC cores and 32 GiB. Their network is a tunnel that uses the same cores, their disks sync in
under a millisecond, and their speeds can differ by a factor of two. Nations are 80 ms apart. The mission clock runs at 10 times real
speed, so each nation carries ten times its real load.

## The large Accord

The workload `large` is six mission hours of crisis. Three nations are hungry for 250 satellites, and then three others for
another 250. Three more are cut off for three hours. It ran on 32 machines, with the drill on another. Each had three replicas of
different nations, 16 stations and about 160 satellites. This is commit `071908d`, seed 41, once. The brief's size played 100 minutes of the same kind of crisis
just before, on three of those machines, at `9b08e48`. The last column is the run before this one, of `95ddc89` with seed 21.

| | brief's size | large | aim | | large, earlier |
|---|---|---|---|---|---|
| orders | 62,407 | 5,870,035 | | | 5,833,732 |
| granted; unanswered | 34,134; 0 | 1,824,643; 0 | | | 1,805,665; 0 |
| violations | 0 | 1, of `within_quota` | 0 | **see below** | 81, of `partners_within_10s` |
| missed cutoffs | 0 of 2,500 | 0 of 186,745 | 0 | met | 0 |
| `own`: p50, p99, ms | 5.2, 43.8 | 3.8, 22.1 | twice the brief's p99 | **see below** | 9.0, 108 |
| `borrowed`: p50, p99 | 4.9, 30.6 | 4.3, 109 | | | 15.9, 231 |
| `refused`: p50, p99 | 6.0, 32.1 | 4.0, 15.7 | | | 12.6, 107 |
| fill: overall, hot, worst nation, % | 100.5, 100.3, 98.8 | 98.9, 97.3, 97.5 | 95 overall | met | 98.4, 95.9, 84.1 |
| grants that expired | 1 | 36 | | | 31 |
| catch-up after the cut, s | 1.6 | 3.5 | 10 | met | 16.4 |
| largest replica, MiB | 410 | 2,286 | 8,192 | met | 3,321 |
| cores a replica: mean, busiest for 20 s | | 0.44, 2.5 | | | 0.74, 3.1 |
| deeds | 5,918 | 596,092 | | | 923,144 |

Seen from outside at four moments, the median machine used 47 to 53% of its cores, and the busiest 62 to 75%. Other tenants took 1.5% of the
median machine's time, and 8% of the worst one's.

- **The violation** was a grant that used quota 7 ms before the cancellation that freed it, as dated by another machine's clock. The nation had
  held that quota back for nearly three minutes until then, and its sums close exactly. The auditor now allows the 100 ms by which the machines'
  clocks may differ, and the same record then has no violation. We did not measure the clocks, so that is an inference.
  [The journal](large-accord.md#the-third-run) has the evidence.
- **`own` p99 is at the limit.** It is well within twice the 43.8 ms that the brief's size got that day, but two of that run's three machines
  lost 6 and 10% of their time to other tenants. On an earlier day the brief's size got 11.0 ms, and by that figure this misses by 0.1 ms.
- **The gains are not all the code's.** These machines were quicker than the earlier run's, and had their memory touched beforehand.
- **Catch-up** means some 900,000 partners' grants, where the brief has 200,000. [They now come before deeds](claims-before-deeds.md),
  which took 40 to 86 s in a benchmark at `97baa81`. A returning nation can't borrow until then. The p99 of all live orders went from 14 ms to 137 while the grants came in.

## Growth

![Processor time, bytes and memory against nations, satellites and load](images/growth.png)

These are of `321dab6`, before cushions and the [cheaper heartbeats](waking-less.md). Each point is one mission hour of the same crisis, with 100 stations, on three to eight machines. The middle one has 16
nations, 1,000 satellites and 200,000 orders an hour, and each column varies one of those. No run had a violation or missed a
cutoff. Costs are totals over all orders sent, so they include what an idle Accord spends.

| nations | satellites | orders an hour | ms an order: all replicas, one nation's | bytes an order: between nodes, with stations | MiB | deeds | `own` p99 | fill |
|---|---|---|---|---|---|---|---|---|
| 16 | 1,000 | 200,000 | 24.0, 1.50 | 6,163, 3,317 | 598 | 33,399 | 106 | 95.6% |
| **7** | | | 10.1, 1.45 | 1,454, 1,854 | 585 | 12,376 | 16 | 98.7% |
| **32** | | | 57.7, 1.80 | 21,091, 7,231 | 756 | 76,031 | 163 | 95.0% |
| | **240** | | 20.1, 1.26 | 4,981, 1,614 | 468 | 10,403 | 101 | 97.6% |
| | **5,000** | | 25.2, 1.57 | 7,618, 8,000 | 1,025 | 132,057 | 137 | 98.3% |
| | | **50,000** | 68.0, 4.25 | 15,652, 8,575 | 491 | 24,788 | 97 | 98.0% |
| | | **800,000** | 7.7, 0.48 | 2,448, 1,138 | 922 | 45,476 | 102 | 97.3% |

A nation's cost should grow with what it must mirror, and no faster.

- **Processor time and memory do.** From 7 nations to 32, a nation mirrors 13% more orders and six times the deeds, for 24% more
  time and 29% more memory. Twenty times the satellites cost a quarter more time, and twice the memory.
- **Bytes grow with the number of partners too.** A nation receives 208, 385 and 659 bytes an order. Every replica follows each
  partner by itself, and every heartbeat and small chunk has its own signature.
- **Load is cheap.** Sixteen times the orders take 1.8 times the processor. Much of a replica's time goes on being there.

## The next bottleneck: deeds

No processor was full. What gives first is the size of a share. To use a whole satellite, a hungry nation must borrow from every
partner, for every hour, and each of those deeds is signed, heard by every nation through Raft, and kept in every replica's
memory. There was one deed for 11 grants at the brief's size, and one for 2 in the large Accord, which was one for 3 at `071908d`.

It shows in three places. A grant whose deeds would outgrow its owner's share of the uplink gets a later window, or none. Taking in
partners' deeds was over 40% of the ledger's one thread as the first large run's crisis began. And a returning nation must check and commit
every deed that it missed.

## On paper: 100 nations and 50,000 satellites

The first column is the first large run, of `321dab6`. Take 5,000 stations and ten million orders an hour, at real speed. That is 2,800 orders a second, which is just what the large
Accord carried at ten times real speed. These are estimates.

| | large, as run | on paper | how |
|---|---|---|---|
| deeds a second | 410 | 1,300 | the same hot satellite-hours a second, with 3.2 times the lenders |
| feeds that a replica follows | 31 | 99 | |
| cores a replica | 0.7 to 1.2 | 2 to 4 | deeds and feeds triple; a leader also holds 5,000 lines to stations, not 500 |
| Mbit/s from partners' nodes | 5 | 16 | likewise |
| memory a replica | 3.5 GiB | 30 to 90 GiB | all but about 0.5 GiB goes with satellites (ten times) or deeds in force (30 times) |
| share of an imager's hour | 8 orders | 2.5 orders | 252,000 J among 100 |
| wait for a nation's own seconds | 5 min | 17 min | blocks of 10 s; on a relay, 100 min |
| share of an 8-minute uplink | 60 kB | 19 kB | a hot hour's proof would be about 250 deeds, or 40 kB |
| catch-up after six hours | | 4 min | twenty times the grants that took 11.6 s |

Processors and links would do. Memory, the uplink and catch-up would not, and a share would be too small to work from. The design
would have to change in three ways, none of which is built:

1. **Deal each satellite-hour among about eight nations,** in rotation, and not among all. Shares, proofs and rounds of asks
   would be the size that they are in the brief. A cut-off nation would have fewer satellites at a time, and more of each.
2. **Keep other nations' deeds on disk,** outside Raft, as their claims are. A ledger needs only those that its own quota rests on.
3. **Catch up the coming hours first,** and have one replica fetch each feed for its siblings.

## Repeating it

[Drills](../docs/drills.md#an-accord-that-is-too-large-for-one-machine) has the recipe. The brief's size and the growth points are the same workload at other sizes. Add each `--json` report to
[growth.jsonl](../bench/plots/growth.jsonl), and plot them:

    boreal workload large --nations 7 --satellites 240 --stations 60 --per-hour 40000
    boreal workload large --nations 16 --satellites 1000 --stations 100 --per-hour 200000 --ends 3600
    go -C bench run ./plots growth plots/growth.jsonl ../journal/images/growth.png
