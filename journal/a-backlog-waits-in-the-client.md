# A backlog waits in the client

## The problem
Two bursts of nine had a p99 of seconds, each the first run on a new machine, and a backlog cleared slowly. We had blamed
the compiler's output for holding up fsync. There were two other causes: one that starts it, and one that keeps it going.

To make it happen, we added a fault to the `burst` file (seed 601), a quarter of the way in:

    {"at":450,"fault":{"do":"pause","nation":1,"replica":"all","for":60}}

That stops the nation for one second, and leaves 20,000 orders waiting. All runs below are single ones on a 32-core virtual machine,
with `--pin 4 --ends 1000`. Every promise held in each.

## What keeps it going
The replicas were never the limit: in the slow runs they used about half of their 4 cores. The client was. Each waiting
order dialled a connection, and after 150 ms of silence two more. Thousands of requests at once cost memory at both ends, and
locks and cache misses in the client. So the nation was sent less under a backlog than without one.

| the client | answers a second under the backlog | repeats | p50, ms | p99, ms |
|---|---|---|---|---|
| as it was: 4,096 calls under way | mostly 13,000 to 23,000 | 8,200 | 2,296 | 3,079 |
| the same over HTTP/2, one connection a replica | mostly 13,000 to 26,000 | 8,200 | 1,822 | 2,312 |
| the drill held to 768 calls | mostly 21,000 to 31,000 | 1,500 | 304 | 1,286 |
| a window of 1,024 in the client (kept) | 30,000 to 35,000 | 2,000 | 12 | 1,107 |

The last row ran on another machine, whose host was quieter. The first two never cleared their backlog while the burst lasted,
and had one even before the pause. The last cleared it in 2 s. A p99 under a second is impossible with this fault.

We had expected HTTP/2 to cure it, since it needs no new connections. It didn't, so the harm is in the number of requests
under way, and not only in dialling.

A plain limit would let orders that wait for a lender block the ones that don't. So a call gives up its place once a call
that entered 75 ms later has been answered. In a backlog nothing overtakes, and the limit holds.

The price: one client carries at most 1,024 orders for each answer's time. At 20,000 a second that is 50 ms. A desk with slow
disks or a distant nation must raise `Window`. Sending the waiting orders as batches would lift that, but a batch is answered
only when its slowest order has borrowed, so we didn't build it.

## Killing the leader at the peak
With `kill` of the leader at the same moment, and a restart 2 s later: the p99 was 3,005 ms before and 870 ms with the window.
The election cost the slowest order 409 ms and the restart 506 ms. The worst, 988 ms, came 4 s after that, and we didn't find why.
The host kept the cores waiting during that run. On a quiet host with warm memory, the p99 was 167 ms and the slowest order 216.
There, the whole nation's pause gave a p99 of 1,045 ms, and its backlog cleared at up to 42,000 a second.

Pausing only the leader showed another fault: few orders were answered until it woke, and the p99 was 944 ms. During the election
all three replicas were silent, so the client shunned them alike, and went on trying the paused one first. Now an answer ends that.
The p99 is then 375 ms and the slowest order 435, in a first run on a new machine.

## What starts it
A new virtual machine gets each page of memory from its host at first use. The host's own count showed the cores waiting for
536 s in a first run, and for 2 to 86 s in later ones. Free memory fell at a steady 150 to 300 MB a second, while the whole Accord's
321 processes wanted about 9 GB. The window can't help with that: a first run had a p99 of 27 s without it and 15 s with it.

That is the lab's trouble, since real nations don't share a machine. So `--pin` and the flat-out benchmark now touch the memory
before they start. The next first run on a new machine had a p99 of 48 ms, and touching the memory took about half a minute.
An unpinned drill on a new machine still pays for it.

## In a crisis
The first 55 minutes of `crisis-10x` (seed 602) ran with and without the window, overlapping in part, on one overloaded machine.
Without it the backlog grew to 94,000 orders, and the worst p99 was 14.2 s. With it they were 1,200 and 0.4 s. Another run with the
window, on the same busy machine, had 14,000 and 3.4 s.
