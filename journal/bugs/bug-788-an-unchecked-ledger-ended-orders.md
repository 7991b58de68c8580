# Bugs 783, 788 and 789: a ledger that had not heard its stations answered reads, and ended orders

A model that tested the operator's tools started a nation on old disks while its stations were down. Each showed in 3 runs of 3.

| bug | what happened | fix |
|---|---|---|
| 783 | Reads showed the old state. | The gate of [bug 502](bug-502-the-last-second.md) stays shut until the start has read a quorum. |
| 788 | An order that had run was expired as `missed`, with `ran: no`. | Until then the leader's ticks seal and end nothing. |
| 789 | An order that was on board was cancelled, and then ran. | Until then a cancellation is turned away. |

The gate alone would not do for the last two. It holds back the answer, but the false ending would outrank the copy's open order once the nation had halted.

**Cost.** Orders whose windows pass meanwhile expire only when the stations are back.

**Tests.** `TestAStationThatLostItsDiskVouchesForNoStart`, `TestALedgerThatMayBeOldSaysOfNoOrderThatItDidNotRun` and `TestACancellationThatAnUncheckedLedgerWasSentTakesNoEffect`.
