# Bug 581: one failed read at a start condemned a sound disk

## How it showed
A model that tested disks killed both replicas of a pair, and let one read fail with EIO as they started. That replica set its ledger aside, and the nation stayed down, in 2 runs of 2.
It also stayed down, in 3 runs of 3, if one came back with a disk from before the pair.

## Cause
`blame` took any EIO for damage, and the disk was set aside whether or not the others could replace it.

## Fix
A start opens the disk up to three times. If EIO lasts, the disk is set aside only if a majority serves without it. Otherwise the replica exits, and leaves it in place.

## The old disk
Its replica B resumed only as `PLEDGED`, so it could not answer for A, which waited for the dead third. We had thought that wait necessary: the same two disks might mean that the pair had parted, and that A's was the old one.

But the logs tell those apart. A paired replica now saves `held`, an index that all of the pair have applied. A log that has lost nothing never again ends before that, and nor does one that has caught up since a loss.
So a shorter log proves that B has forgotten. Only a minority forgets at a time, so A's disk is current. Among five, either the asker's is, or that of a member which answers as paired.
An idle leader appends an empty entry as it pledges, so that the log grows then too. At first a busy one did as well, and
`TestALeaderIsElectedThoughVotesTakeLongerToSaveThanTheTimeout` failed in 130 runs of 300. In the one that we read, the leader stepped down beside a slow disk.

If both disks went back, the two now start, as they always did when both went back to a time when they were paired. That is a rollback of most disks, which [the stations catch](bug-502-the-last-second.md).

A disk that has the whole log up to `held`, and lacks only the last stage, proves nothing, and the pair still waits. `held` rises at each poll, so in a nation, whose ticks keep the log growing, both must crash within a poll or two of pairing.

| rejected | why |
|---|---|
| B is old if its log is behind A's. | A sound disk may lag. The model's `ANY_BEHIND` finds two leaders. |
| Count each replica's pledges. | Catching up doesn't restore a count, so a replica that once forgot would look old later. |

## Cost
A replica with an unreadable disk needs a supervisor to start it again once the others serve. A paired replica makes up to three more fsyncs a second.

## Tests
`TestOneFailedReadAtAStartCostsNoDisk` fails each read of a start in turn. `TestAnUnreadableDiskIsSetAsideOnlyIfTheOthersServe`.

`TestACrashedPairGoesOnWithADiskFromBeforeThePair` and `TestAWholePairCrashesAndOneOfItForgets` fail without `held`. `TestAPairedDiskThatIsOldDoesNotTakeTheOtherForOld` and `TestALogThatIsMerelyBehindEndsNoRollCall` fail if a sound disk is taken for an old one.
`spec/pair.pml` has the rule as `FORGOT`. It holds for three replicas with two terms and two restarts, in 15.9 million states. Among five, only one restart was searched.
