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
- The ballast, in `launchtest`. It costs up to 64 MiB of garbage for each core. A memory limit in its place would have a large drill collected without rest.
- At most 12 short trials at once. That is the one remedy that was measured on 32 cores: gaps of 0.38 s at most, and a quicker package. A machine of up to 12 cores runs as before.
- CI runs the packages that only compute, then those with real processes, then the trials. We expect that to cost about 80 s.
- An order for the best angle now waits until an Unknown lender is Up or Down (`steepen`). It used to pass over that lender, so 0.7 s of silence failed the imaging trial, and would have cost a desk its angle.
  In a real cut such an order waits about a second longer, as any order does that must borrow.

Not built: links in a process of their own. The impostors and the desks would stay behind in the test's process, and the slow loan's lender is an impostor.

## Twenty runs of the new tests
The tests of real processes that came with ledger 43, and those that it changed, ran 20 times each: three at a time, on two cores, with their data in memory.
Eighteen never failed. Nor did `TestSmoke`, four at a time on ten cores.

`TestAnAccordSpreadOverMachinesIsCutOnScheduleAndAudited` failed once. Every promise held, but a partner's copy of the cut-off nation's log still moved 2 s into the cut.
That Accord had 0.67 of a core, and orders on its own quota waited 3.3 s. So news from before the cut was probably taken in late. The test is unchanged.
