# A month of history: filters needed indexes by day

## How we measure
`go -C bench run . month` drives the real ledger and mirror through 36 days, and books 72 hours ahead. (It was 30 days
when we chose the indexes.) It runs that nation beside one that is a day old, and asks both the same things in turn,
so that a busy machine slows both alike. A listing follows its cursor until it has 100 items. Otherwise an empty page
would count as a quick answer.

## What grew with history
Memory and restarts didn't, since a start reads only the live orders. Lists go by serial, so a filter on time or on open
states walked through everything older. For own orders we saw that in the code. For claims we measured it.

| claims, median ms | day 1 | day 30 | day 1, with indexes | day 30, with indexes |
|---|---|---|---|---|
| of a recent hour | 33 | 76 | 11 | 8 |
| of one satellite, lately | 10 | 38 | 6 | 6 |
| on board | 33 | 1,527 | 28 | 31 |

## Options
1. **The first and last serial of each hour.** The mirror had this. We had guessed that one hour's serials lie close
   together. They don't: the few orders that are sent days ahead stretch the range over days.
2. **An index by hour.** Exact, but a refused order's range can touch 72 hours, and a search must merge a list for each.
3. **An index by day.** An order touches four at most, and reading one day's list costs the same on any day.

We built the third. The ledger files an order when it ends, which keeps the write off the way to a grant. The mirror
also counts each hour's open claims. Its disk grew from 600 to 1,130 MiB.

## What expires
Orders, ids, deeds, timetables and gifts go with the retention, and logs after a week. The audit trail stays for at
least a year, or an administrator could erase it by shortening the retention. Votes stay: a signed vote can't be taken
back, and each nation may have 1,024 open ones. An order that is still open when its turn to be swept comes is kept.

## Past the retention
The benchmark had broken without a word. Receipts had begun to echo their commands, and its stand-in satellites' didn't. So
the ledger halted after 47 orders, and the halt passed for a desk's stray error. It now fails on a halt.

It also lends, and weighs the ledger's records every third day. An order goes a horizon after the retention, so on day 33.

| MiB | day 3 | 9 | 15 | 30 | 33 | 36 |
|---|---|---|---|---|---|---|
| orders | 85 | 255 | 428 | 866 | 954 | 962 |
| deeds | 1.5 | 4.6 | 7.6 | 15.2 | 15.2 | 15.2 |
| the feeds' logs | 49 | 111 | 113 | 115 | 116 | 116 |
| the Raft log's files | 76 | 207 | 304 | 529 | 578 | 626 |
| orders, with a retention of 2 days | 85 | 147 | 150 | | | |
| the mirror's files, likewise, in its earlier layout | 182 | 296 | 323 | | | |

Orders still gain 1 to 3 MiB in three days, against 87 before. We guess that is ids and serials getting longer.

**The Raft log's files were still growing on day 36**, though only 128 MiB of entries are kept. Pebble frees dropped entries
when it compacts, which we had told it to put off. We wrote 2.5 GiB of entries through a group of one:

| | files, MiB, once level | written in all, GB |
|---|---|---|
| as it is | 1,050 to 1,720 (at most 1,500 in another run, of 4 GiB) | 7.2 |
| compact at 128 files, not 500 | 310 to 500 | 9.1 |
| compact each range as it is dropped | 220 to 380 | 8.9 |

We left it. A gigabyte of disk is cheap, and the other two write a quarter more on the disk that every order waits for.

**Satellites** were watched in a drill of six mission days: six satellites, 145,332 orders, and every promise held. Their files
took 7.2 MiB together after 21 hours, 17.1 after 63 and 18.1 after 141. Outcomes go after 48 hours.

**A far-behind partner** is a real nation of three replicas that has heard nothing since the founding. The other six carry the
whole load. It starts empty, is sent checkpoints, and takes the week of logs that follows them.

**Lists got slower once the retention cut.** At 30 days, with nothing expired, the worst took 1.16 times as long as on day 1. At
36 the oldest claims take 2.2 to 2.4 times as long, and a satellite's oldest 2.5 to 3.0 times, which is 3 and 11 ms. The oldest took
2.1 times as long in the mirror's earlier layout too. This is not mended. [The figures](../docs/performance.md#a-month-of-history) have the rest.

**Without cgo a replica peaks 160 MiB higher**, at 1,001 MiB. Pebble's cache then lies in Go's heap. In smaller runs the peak was the
leader's, while it filled an emptied sibling.

## What the benchmark leaves out
- Partners' claims are copies of the nation's own under their signatures. Only the nation itself gives deeds.
- The ledger is restored from a backup, so its files are tidier than a month of compaction would leave them.
- The files are in the page cache, and there is no delay or cap between the nation and the partner that returns.
- That partner catches up with one nation, not six, since the others don't run.
- A search for something rare, with no time given, still reads all history, a bounded page at a time.
