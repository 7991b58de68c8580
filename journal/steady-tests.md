# Keeping the lab's links running on a full machine

## The problem
In `go test ./...` on 32 cores, `TestAnOrderIsNotRefusedWhileItsLoanIsOnItsWay` failed 2 runs of 5, and the imaging trial and `TestSmoke` failed too.
A test's process carries every link of its Accords. [It had been seen](bugs/bug-62-failures-never-explained.md#the-trials-starve-their-own-process) to stand still for 1.45 s while the nodes kept going, which is a cut.

## Why that process
It has 32 threads, where an idle replica has two. Its heap is small and its garbage plentiful, so it collected 18 times in its first 3 s, and then about once a second.
A collection waits several times for every running thread, and each of those may be waiting for a core.

We ran the short trials on 8 cores, 12 at a time and with 32 threads, beside busy loops. A 20 ms ticker noted its gaps. Each row is one run of 25 or 30 s.

| busy loops | collector | collections | the longest | gaps over 0.15 s | the longest |
|---|---|---|---|---|---|
| 24 | as it was | 35 | 0.36 s | 3 | 0.21 s |
| 24 | off | | | 0 | |
| 110 | as it was | 31 | 0.70 s | 6 | 0.23 s |
| 110 | with a ballast of 64 MiB a thread | 1 | | 2 | 0.25 s |

Of the nine gaps without a ballast, most lay in a collection or just beside one. But **no gap came near a second,** and the longest of all came with the ballast.
So the collector is one cause, and we have not shown that it is the only one. Nothing here was run on 32 cores.

## What we chose
The ballast, in `launchtest`. It costs up to 64 MiB of garbage for each core. A memory limit in its place would have a large drill collected without rest.
Two of the failures were also the product's: bugs [517](bugs/bug-517-direct-too-soon.md) and [600](bugs/bug-600-a-lost-best-angle.md).

Not taken: at most 12 short trials at once, apart from the other packages. That kept gaps under 0.38 s on 32 cores, but it also eases the load on the nodes.

Not built: links in a process of their own. The impostors and the desks would stay behind in the test's process, and the slow loan's lender is an impostor.
