# A whole Accord on one machine

**The problem.** `boreal up` must run 321 processes on two cores, leave none behind, and keep a mission clock that
stands still while the Accord is down.

**Leaving nothing behind.** A launcher that is killed can't clean up, so the kernel does: each child is bound to its
parent's death by SIGKILL, which ends a paused one too. Each also inherits the folder's lock, so the next `up` waits
until the last one is gone. `go run` dies of SIGTERM without passing it on, so under it `up` watches for its parent.

**The clock.** A process reads one line: mission time M at wall time W, and the speed. Nothing is sent while it runs.
After a kill, the launcher must know how far the clock got. It touches a file ten times a second. That isn't enough,
since a suspended launcher's children carry on, so it also looks at when any data or log was last written, and resumes
0.3 wall seconds after the latest.

At first each process had its own clock file, to allow skew. On two busy cores, 29 s passed between the last replica
getting ready and the welcome, and 26 mission minutes were gone before the first order. Setting the clock meant 321
writes, and choosing the first order came after them. Now the files are links to one, until a process is skewed, and
the clock starts last. The gap is 1 to 3 s.

**Two cores.** All figures are from a shared 32-core machine with a load of 30 to 800, so they are rough. Idle, and
free to spread, the Accord took 3.6 to 5.2 cores. We expected signatures to be the cost. In the replicas, half was the
Go runtime's scheduler and monitor thread, waking and going back to sleep. Pinned to two cores, one run each:

| | ready after | idle, cores | one `order submit` command |
|---|---|---|---|
| two threads a replica | 43 s | 1.5 to 1.6 | 0.39 to 0.76 s |
| **one thread, and timers that may be 5 ms late** | 28 s | 1.3 to 1.4 | 0.09 to 0.30 s |

We took the second for a crowded machine, which is one with over 40 processes a core. There the children also run at a
lower priority than the launcher, which carries every link, and elections wait 3 s. We didn't measure those two apart.

| with all of that | ready after | the first order ran after | stopping took | memory |
|---|---|---|---|---|
| founding | 23 s | 39 s | 7 s, in a crisis | 3.7 GiB (an earlier run) |
| resuming | 15 s | 40 s | 3 s | |

**Idle use grew, and we left it.** With lending ahead and more checks, idle use on two cores reached 1.8. We took that
for a slack of 0.2, and tried partners' heartbeats every 600 ms instead of 200, with no spare connections. One run each,
at a load of 27 to 78:

| | idle, cores | ready after | the first order ran after | on **one** core: ready, first order |
|---|---|---|---|---|
| **as it was** | 1.8 | 18 s; 16 s resuming | 40 s; 42 s resuming | 47 s, 42 s |
| fewer heartbeats | 1.6 to 1.7 | 18 s | 40 s | 36 s, 41 s |

The guess was wrong: the processes use what they are given, and do more at each wakeup when they get less. On one core
the order ran just as soon, though reads took 2 s or more and, as it was, some links fell back on relays. A tenth of the
processor time was not worth a setting that all nations must agree on, and cuts that show a second later.

**What is left.** Idle, it takes 1.0 to 1.8 of the two cores, spread thinly over heartbeats, handshakes and passes. The
reference load at 60 times real speed doesn't fit in the rest: in the first half minute of a full crisis, with other work
taking a third of the two cores, 15,702 orders went unanswered and 2,556 were answered. So `boreal lab crisis` sends 40
orders a second for each core. At that rate all 2,232 were answered, 255 on borrowed quota.
