# Timers that may be late

**The problem.** After [a leaner Accord](a-leaner-accord.md), the reference one still took 1.5 to 1.8 cores idle and 4.5 or more in a crisis. The aims are 0.6 and 3.
Idle, it held 2.7 GiB, against 2.5. No profile had a peak.

## Less work, which didn't pay
We built each idea roughly, behind a switch, and ran four idle Accords side by side on 8 cores each, three times. These builds were not kept.

| | cores, % of the plain Accord beside it | why not |
|---|---|---|
| A process's timers share a beat, and Pebble doesn't poll for compactions | 95, 95, 96 | Pebble offers that only for its tests. |
| No heartbeat's signature is checked: the most that checking lazily could save | 92, 98, 97 | A relay could be blamed for passing on a forgery. |
| All nations' heartbeats come at the same moment | 95, 95, 96 | In a crisis all claims would come at once too. |
| The first two, and stations beat once a second | 84, 83, 85 | A station counts as lost after 1.2 s. That would leave no slack, or be slower. |
| Satellites collect after each contact, and replicas at a quarter of their heap | 105, 105, 104; 2.52 to 2.56 GiB, from 2.65 | It trades one miss for the other. |

At real speed, with hardly a contact, the Accord still took 1.34 cores and 2.52 GiB. So the cost is that of staying in touch.

## Fewer wake-ups, which did
On 4 cores the same Accord idled at 0.94. We first put that down to the kernel. Then we counted each thread's wake-ups in a replica, and half were the Go runtime's monitor,
which polls every 20 µs after a disk call. On a crowded machine the launcher already gave its processes one thread and let their timers be 5 ms late (Linux's timer slack).
So we tried the slack alone on 8 cores: four Accords side by side, idle and then for a crisis's first hour, with seeds 2300 to 2302.

| slack | idle cores | crisis cores | own median, ms | worst p99 | local p99 |
|---|---|---|---|---|---|
| Linux's 0.05 ms | 1.73, 1.58, 1.55 | 4.84, 4.45, 4.50 | 4.5, 3.4, 3.6 | 106, 99, 100 | 37, 18, 22 |
| 0.25 ms | 1.60, 1.52, 1.53 | 4.47, 4.07, 4.35 | 4.1, 3.3, 3.9 | 102, 98, 101 | 27, 16, 24 |
| 1 ms | 1.47, 1.46, 1.38 | 4.04, 3.86, 3.67 | 4.1, 3.5, 3.5 | 100, 97, 97 | 21, 16, 16 |
| **3 ms** | 1.36, 1.37, 1.32 | 3.97, 3.39, 3.42 | 4.6, 3.5, 3.6 | 103, 98, 98 | 21, 15, 18 |

We expected slower orders. But an order waits for sockets and disks, and for no timer. The launcher now gives 3 ms to any Accord of over a hundred processes.
Nothing changes in the node, no time limit moves by more than that, and the slow links keep exact timers.

With it, on 8 cores, three idle Accords took 1.5 cores, and `crisis-kill` 3.3 with a worst p99 of 96 to 97 ms. Three whole crises that shared their disk
with a `chaos` took 4.0 cores, and their worst p99 was 857 to 1,145 ms. We suspect the disk, and did not find out.

## The misses
- **Idle cores.** Both designs together leave over twice the aim. The rest is heartbeats, and fewer of those would notice a failure later.
- **Memory.** A satellite holds 5.2 MiB, of which about 1 is live data. Much of the rest is the runtime's own tables.
  With `--satellites-per-process 20` the Accord takes 1.54 GiB, but one satellite can't then be killed alone.
