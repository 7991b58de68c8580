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

`TestTheLogOnDiskStaysNearItsAllowance` holds the entries to their limit. We left the files as they are. A gigabyte of disk is cheap, and the other two write a quarter more on the disk that every order waits for.

**Satellites** were watched in a drill of six mission days: six satellites, 145,332 orders, and every promise held. Their files
took 7.2 MiB together after 21 hours, 17.1 after 63 and 18.1 after 141. Outcomes go after 48 hours.

**A far-behind partner** is a real nation of three replicas that has heard nothing since the founding. The other six carry the
whole load. It starts empty, is sent checkpoints, and takes the week of logs that follows them.

## Lists at the retention's edge
At 30 days, with nothing expired, the worst list took 1.16 times as long as on day 1. At 36 the oldest claims took 2.2 to 2.4
times as long, and a satellite's oldest 2.5 to 3.0 times. Claims go by their windows, so the oldest are the few that were booked
days ahead: the first 100 span 42,000 serials, against 104 on day 1. We timed the mirror alone, on a busy machine.

| median ms | oldest, day 1 | day 36 | a satellite's, day 1 | day 36 |
|---|---|---|---|---|
| as it was | 0.12 | 3.1 | 6.1 | 21.4 |
| a cache of 48 MiB | 0.04 | 0.86 | 2.5 | 8.8 |
| and forgotten claims taken out of their bundles | 0.04 | 0.45 | 1.9 | 2.4 |
| and states scanned, not looked up | 0.04 | 0.48 to 0.53 | 1.9 | 2.4 |
| and begun at the first claim kept | | 0.23 | | |

**The mirror had no cache.** Pebble counts two memtables of 16 MiB against it, and it was 16 MiB: the hit rate was 0.
**One claim kept its whole bundle**, so a satellite's list looked up mostly forgotten claims. Skipping them while reading gave
0.73 and 3.4 ms, so we rewrite the bundle instead. **Deleted records** must be stepped over until Pebble compacts them, which is
why the scan gained nothing by itself.

Three lists of claims still took 1.24 to 1.34 times as long, so we went on.

1. **Claims are now forgotten by serial,** as their owner's orders are. When a claim's window is older than the retention and a
   horizon, all lower serials go with it: they came earlier, so their windows are past the retention too. The oldest claims then
   lie side by side, and no bundle is written twice. That list takes 0.03 ms in the mirror on either day.
   That reasoning missed queued orders, whose windows can be any time after their serials. A review showed a live one vanishing
   from the lists, so such stragglers are now kept by their windows.
2. **Every list has whole claims,** and their states are scanned beside it. A satellite's oldest went from 2.4 ms to 0.14, against
   0.12 on day 1. The price is disk.
3. **The rest was not in the list at all.** With the mirror level, the oldest claims still took 0.1 ms longer through the API. To name the
   unheard partners, each request looked up twelve positions that it didn't need, and a lookup is slower in a deep store.
4. **A satellite's own orders** once showed 1.30 times. That was our sample: 30 satellites at random. With 200 it was 1.02, and every list
   now has 200. A search also decoded every order that it passed; it now reads two fields first, and takes 4 ms instead of 13.

**One list is still a miss, and by more than before:** a satellite's claims of the last 12 hours. It is quicker on both days, but far
more so on day 1. Some of those claims were booked three days earlier, and a day-old nation has none such. So the list reads 256
bundles instead of 56, and states from three days' pages. Seeking each state with one iterator gave 0.55 ms against 0.11 to 0.16,
where the scan gives 0.69 against 0.22. That is no nearer, so we dropped it. An index by satellite and day would read only the
answer. We didn't build it: it is one more record for each claim that a returning nation must take in, to save about a millisecond.

We guessed that the horizon was the whole cause, and compared day 36 with day 5, once. That list still took 1.47 times as long. So did two
others of recent claims, 1.36 and 1.48 times, which are no slower than on day 1. A step through the states costs about twice as much in the deeper
store. [The figures](earlier-figures.md#a-month-of-history) have the rest.

## Is a checkpoint a snapshot?
We had argued that the week of log after a checkpoint holds all that is in force, and tested some examples. Now one nation lives
twice, through the same random gifts, orders, votes and rulings of its partners. Once it hears everything, and once it is away for
8 to 11 days. Then all that it knows of the present and the future is compared, in 400 seeds. No holding, ruling or claim ever
differed. Two other things did:

- **It blamed an honest partner.** The certificate of a new mandate had been skipped, and a day's deeds under that mandate came before
  it was repeated. Those deeds are for past hours, and are now passed over.
- **It never learnt how far a quiet giver had got.** So its votes named too low a last deed, and the giver showed skipped deeds as in
  transit. A nation now repeats its last deed each day. A bare number would have been shorter, but a thief of an old key could sign one.
  For the same reason the count stays low if that deed's mandate has since been replaced.

The test fails if we shorten the logs, stop either kind of repeating, or undo either fix. We built no separate snapshot format.
It would save a returning nation part of a few seconds, and be a second way in for everything that a partner can say.

The benchmark checks the same at full size. Each of the returning nation's replicas must list every order that its partner
granted for the last 90 hours and for the future. The emptied replica must list the same orders as its leader, the same claims of one
partner for those hours, and as many of every partner's in all.

## Memory
Without cgo Pebble's caches lie in Go's heap. Up to 520 MiB were live, and the collector let that double. A fixed limit would
have the large Accord collect without rest, so a replica now lowers GOGC once more than 192 MiB are live.

| peak MiB, a run each | with cgo | without |
|---|---|---|
| before, with the small cache | 841 | 1,001 |
| 256 MiB of garbage | 991 | 835 and 862 |
| 192 MiB | 872 | 873 |

With cgo only 436 MiB of the 872 were Go's heap, so the cap does less there. Orders' p99 while a sibling refills was 54 ms in both
runs at 192, and 18 to 30 at 256. That may be the price. We ran no drill to see what the cap costs.

Four later runs peaked at 790 to 853 MiB. We changed no setting for that. In a profile with cgo 137 MiB of the heap were really live, 100 of them
the bookings. The rest is garbage and Pebble. That run then lost its leader and failed, on a machine that other work had brought to a load of 1,000.

## What the benchmark leaves out
- Partners' claims are copies of the nation's own under their signatures. Only the nation itself gives deeds.
- The ledger is restored from a backup, so its files are tidier than a month of compaction would leave them.
- The mirror takes its claims an hour at a time, so its bundles are large. One that follows live has a few claims in each, and lists more slowly.
- The files are in the page cache, and there is no delay or cap between the nation and the partner that returns.
- That partner catches up with one nation, not six, since the others don't run.
- A search for something rare, with no time given, still reads all history, a bounded page at a time.

## Retention counts from an order's end too
The sweep counted from an order's arrival, on the guess that every order ends within a horizon of that. One that is queued or overdue need not. With a retention of
one day, an order that ended after five was forgotten at the next sweep, and its id made a second order. The sweep now also waits a whole retention after the
ending. It still goes by serial, so a late order holds up those after it, and one that is still open when a later one is swept is kept for ever. We chose to
keep too much rather than too little.
