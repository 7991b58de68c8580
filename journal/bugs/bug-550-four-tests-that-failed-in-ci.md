# Bugs 550 and 554: tests that failed in CI, or once

CI refused a program that had passed before. Only part of its output was kept, so `.ci/run` now repeats each failure's first lines at its end.
A model reproduced the first three with each fsync delayed by 150 ms. They share a disk in CI, but that doesn't prove that it was the cause there.

| test | with slow fsyncs | now |
|---|---|---|
| `TestAnAccordOfTheLastReleaseGoesOn` | A real loss: loaded orders were `missed`, as in CI | Fixed as [bug 514](bug-514-a-flush-on-board-cost-windows.md). The test is unchanged |
| `TestAFloodOfGrantsLosesNoneOfThem` | Nothing was lost, but 26,871 windows came due where it wants 50,000 | It floods until it has enough. It then judged 82,748, and 74,564 on a quick disk, and none was lost |
| `TestTheNextRelease` | Its older Accords play the first test's drill. In `nations upgrade in turn`, every promise holds, but an order waits 15.7 s where 5 are allowed | **That wait is open.** It suggests about 100 fsyncs in a row between a nation's drain and its next answer |
| `TestAtTheAccordsSize` | Not tried | The cause is not known |
| The race detector's step, with no test named | Not tried | Probably [bug 626](bug-626-the-race-detector-crashed.md), a crash of the detector |

## Failed once (554)
`TestALenderThatIsHeardAgainAfterACutCanBeAsked` and `TestAnOrderIsNotRefusedWhileItsLoanIsOnItsWay` both order as soon as the status says `direct` after a cut. [Bug 517](bug-517-direct-too-soon.md) refuses such an order, and was seen to fail the second.

Why `TestAReplicaWhoseLedgerRotsHealsWithNobodyToRestartIt` failed is not known. It zeroes tables under a running replica, so Pebble's cache or a compaction can hide the damage, [as once before](../upgrades.md).

## Why no test is expected to fail
**550.** The wait is still there. On busy cores, with each fsync delayed by 150 ms, the longest was 17.7 s, and every promise held. This shows it, in `internal/lab/drill`:

    go test -c && BOREAL_LONG=1 ../../../bench/bugs/lib/slow-fsync 150 ./drill.test -test.run 'TestTheNextRelease/nations'

That takes two minutes and real processes, and a starved host has caused the same failure, so in CI it would prove little.
We tried for a test in virtual time. There, stopping and starting three replicas takes 27 fsyncs at each before the first answer, which is at most 4 s of the wait. So it doesn't show the bug.
The rest was not traced. The virtual Accord of package `node` has no slow disk and no upgrade.

**554.** Each test failed once. Two have a probable cause, bug 517, which is fixed and has its own test. The third has no known trigger.
