# Bug 15, on the ground: one wrong time was for ever, and deleted saved orders

## How it showed
After 4 s with all of a nation's clocks a year ahead, 46 saved orders were gone, partners' orders no longer showed, and near deadlines were
refused for good (`time-server`). Two clocks that were fast in turn did the same (`fast-clocks`). And without `--clock`, mission
time stood still if the system's time was set back to before the process had started.

## Cause
The ledger followed any time that most clocks showed, never went back, and deleted at once whatever that time put past retention.
The service clock was a trial's setting that began at the process's start, and a setting stands still before it begins.

## Fix
- **Leaps are not followed.** Each replica keeps the time by its monotonic clock. It follows a leap of most machines' clocks only if a
  sibling's kept clock, most of the partners or an administrator agrees. Nothing waits for a partner, and partners alone move nothing.
- **The kept time outlives its process.** `time.json` ties it to the machine's count since boot. Only when all the machines restart are their clocks believed.
- **A step that no monotonic clock has measured deletes nothing for 30 days.** Batches say since when their proposer has counted.
- **`boreal set-time` is the way back.** The ledger mends its store and loads itself again. Batches and segments name their era, so
  the wrong time can't return by a delay or a replay. A satellite that shared the wrong time may have run a sealed order early, so no later boot is given one.
- The service clock's setting begins in 1970.

We don't let partners hold back a nation that starts. Liars could then make it grant windows that have passed, whereas a leap can be undone.
Nor does the time go back by itself: satellites count on from each time that was signed, and clocks that fall behind look the same.

## Tests
`TestABadTimeServerMovesNoLedgerThoughAllItsReplicasRestart` and `TestAnAdministratorUndoesALeap` run real processes. The ledger has
`TestOneWrongTimeDeletesNothingAndIsNotForEver`, `TestPromisesHoldThoughTheTimeLeapsAndIsSetBack`, `TestATimeThatWasTakenBackVouchesForNothing`
and three stories of leaps. See also the tests of `timekeeping`, `TestTheServiceClockFollowsACorrectionBackwards` and
`TestASteeredClockKeepsRunningAfterTheSystemTimeIsSetBack`.

`TestANationAwayForLongerThanTheLogsReachMissesNothingInForce` let a week pass by skewing every replica's clock, which is just what is
no longer followed. It now moves the Accord's true clock by the same steps, and checks the same.

## Cost
New fields in batches, orders, lanes and segments, a new command and route, and a call between nations, which each replica makes to each
partner every 5 s. After all of a nation's machines have restarted, records are kept longer by the length of the outage, for 30 days.
A true leap, as when all the machines are frozen, needs partners or an administrator. Until then the nation is late.

## Review
Two faults followed a `set-time`, and are mended. One order that a leap had dated stopped the sweep of all later orders for as long as the leap was,
so the disk would fill (`TestOrdersThatALeapDatedHoldUpNoRetention`). An order that was queued in a leap of over 68 years, such as one era of NTP, halted the nation once it ran
(`TestAnOrderThatWasQueuedInALongLeapHaltsNothing`). [Bug 104](bug-104-days-of-doubt.md) is new, and open. Votes apart, all else that forgets records goes by `Settled`, or allows for the leap.

The walk let any stranded `no_record` order overlap others. It now allows that only of one that never ran. A stranded order that did run shows a window
later than those of the orders after it, although it ran before them. `TestANationAwayForLongerThanTheLogsReachMissesNothingInForce` checks what it did.
The reproduction of one wrong time could never pass, and its successor checks more.
`TestAnAdministratorUndoesALeap` fails if `Settled` ignores leaps, and the test of a bad time server fails if `time.json` is ignored.
