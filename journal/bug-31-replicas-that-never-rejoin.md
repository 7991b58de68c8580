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
