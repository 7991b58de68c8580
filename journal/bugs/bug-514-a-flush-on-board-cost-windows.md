# Bug 514: a slow disk on board cost windows and receipts

## How it showed
In a long run on a busy disk, 0.34% of grants didn't run, with no fault. A model that reviewed the project reproduced it with each fsync delayed by 150 ms:
in `TestAnAccordOfTheLastReleaseGoesOn`, loaded orders were `missed`, and whole contacts brought no report down.

## Cause
A satellite held the lock on its rules through each commit, which is three or four fsyncs.

1. A window that opened meanwhile was looked at too late. At real speed an order may not start even a second late, so a commit of a second or two lost it.
2. Links queued for that lock one by one, each with a commit of its own. A contact could end before its first report had left.
3. An owner bounds the satellite's time by when a report arrives. A report that had waited for the disk left that bound looser than the leeway, and the satellite then expired orders that it had woken for in time.
   A new mandate starts with no earlier, tighter bound. That fits the failure in CI, where all that was lost was a reinstated nation's.

## Fix
- The rules never wait for the disk (`internal/satellite/save.go`). Their output is saved in order, in the background, and all that comes during one commit shares the next. Only receipts wait.
- A contact opens at once, with the receipts that are saved already.

Exactly-once doesn't rest on the order of saving and acting. A crash that loses the last commits leaves an old disk, and a satellite has always had to allow for one: each owner tells a new boot how far the earlier ones can have got.

## Options not taken
| | |
|---|---|
| Let an order start late by the length of the flush | Its window would run into the next owner's. |
| Save each start some seconds ahead | A crash would then report `cut_short` for an order that never began, and a longer flush would still lose the window. |
| Date a report by its arrival at the leader, not by its commit | It would tighten the bound further. But the same figure limits what earlier boots can have run, and the nation's time can be set in between. |

## Cost
A start reaches the disk up to two commits after its window opens, where it took one. A crash in that time ends the order as `no_record`, where a little later it would be `cut_short`.
A satellite whose disk hangs goes on running what it has. If it then restarts, those orders end `no_record`, as they did when it stood still.

## Results
`BOREAL_LONG=1 bench/bugs/lib/slow-fsync MS` around `TestAnAccordOfTheLastReleaseGoesOn/ledger_42`, on five cores, one run each. The test restarts every satellite, so some orders are always missed in safe mode.

| | each fsync | violations | `missed` |
|---|---|---|---|
| before | 150 ms | 107 | 223 |
| saving in the background | 150 ms | 0 | 137 |
| and opening a contact at once | 150 ms | 0 | 133 |
| both | 350 ms | 0 | 150 |

## Tests
`TestNoWindowIsMissedDuringAFlush` runs at real speed in virtual time, with commits of up to a minute. `TestAReportWaitsForEveryCommitBeforeIt` and `TestAContactOpensAtOnceWithWhatIsSaved` show that no receipt leaves early.
