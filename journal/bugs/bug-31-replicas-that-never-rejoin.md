# Bug 31: a slow disk never rejoined, and a restart stranded a restore

## How it showed
A replica whose fsync took 400 ms kept up with the log, and was still `starting` after a minute.
A nation whose two empty replicas were restarted while they copied a restored ledger said for ever that most disks were lost.

## Cause
Each roll call raised the floor to the leader's newest entry, three times a second.
And a restored disk stopped saying that it was restored at its first entry, before any other replica had a copy.

## Fix
The lowest floor of any complete roll call since the start stands. Each is safe by itself, as the first always had to be.
A founded or restored disk says so until it has saved the news of a commit, which shows that a majority has it.

## Tests
`TestAReplicaWithASlowDiskRejoinsABusyGroup` and `TestARestoreSurvivesARestartOfTheCopyingReplicas`.

## Cost
One more fsync after a founding or a restore.

## Review
The second fix brought a wrong answer. A restored replica that died after it was copied, but before it saved the news of a commit, went on saying that empty disks
were no loss. If its siblings later came back empty, the nation served without their orders. Once a majority has joined such a disk, it now speaks only while a majority's
disks still bear its history (`TestARestoredDiskThatWasCopiedDoesNotHideLostDisks`). That is one more field in a roll call's answer.

A disk that is just as a founding or a restore left it, beside empty ones, can't be told from a first start, and starts.
That is a case of bug 71 (`TestAnUntouchedRestoredDiskDoesNotHideLostDisks`).
