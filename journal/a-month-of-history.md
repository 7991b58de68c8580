# A month of history: filters needed indexes by day

## How we measure
`go -C bench run . month` drives the real ledger and mirror to 4.1 million own orders and 25.5 million partners' claims,
with 72 hours booked ahead. It runs that nation beside one that is a day old, and asks both the same things in turn,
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

## What the benchmark leaves out
- Partners' claims are copies of the nation's own under their signatures. There are no deeds.
- The ledger is restored from a backup, so its files are tidier than a month of compaction would leave them.
- The files are in the page cache. No partner is running, so an emptied replica doesn't fetch its mirror again.
- A search for something rare, with no time given, still reads all history, a bounded page at a time.
