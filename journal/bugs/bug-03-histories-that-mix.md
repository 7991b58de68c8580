# Bug 3: disks from before and after a restore mixed

## How it showed
A machine that had been given up was switched on after a restore, joined, and read 8 orders where its siblings read 3, for good.
With two of the newer disks put back, the one restored disk won the election and erased both.

## Cause
A restore goes on from the backup's term and index, so two logs had the same positions with different contents. Raft and the roll call compare only positions.
A second founding did the same.

## Fix
Each founding and restore draws the id of a *history* (`replica/history.go`). It is saved with the log, and travels with every answer, envelope and snapshot.
A replica hears only its own history. A disk that has taken part in one never joins another: it stays out, unchanged, and says why.
A majority that is serving goes on. Otherwise everyone waits for an operator, since two old disks don't prove that the old history is the wanted one.

A disk that is empty, or just as a founding or a restore left it, joins the history that it finds. So restoring on every replica gives one history, from the newest backup.

## Tests
In `replica/history_test.go`. These fail without the fix: `TestADiskFromBeforeARestoreGivesNoOtherAnswer`, `TestARestoredDiskDoesNotOverwriteTheNewerMajority`,
`TestAReplicaThatRanThroughARestoreIsNotHeard`, `TestHistoriesThatRunSideBySideDoNotMix` and `TestADiskFromBeforeASecondFoundingStaysOut`.
`spec/rejoin.pml` models one history only.

## Cost
The replica's disk format is now 3, and the wire version has risen. An envelope is 9 bytes longer. Mixed disks need an operator.
A backup that is restored on every replica is now copied from one to the others all the same.

## Review
The fix brought one fault. If the restored disk was lost before anybody had copied it, and the backup was restored again while the others ran on,
the new disk was called foreign, and the operator was told to move away the only data. It now names the replicas to restart
(`TestASecondRestoreNamesTheReplicasThatWaitForTheFirst`).

No test failed when Raft's messages were heard across histories. `TestHistoriesThatRunSideBySideDoNotMix` now does.
`bench/reunion` restored on every replica, so two began by copying. It now restores once. It and `bench/month` (one day against two) ran to their ends.
