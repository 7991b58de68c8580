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
