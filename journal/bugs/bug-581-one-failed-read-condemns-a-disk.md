# Bug 581: one failed read at a start condemned a sound disk

## How it showed
A model that tested disks killed both replicas of a pair, and let one read fail with EIO as they started. That replica set its ledger aside, and the nation stayed down, in 2 runs of 2.
It also stayed down, in 3 runs of 3, if one came back with a disk from before the pair.

## Cause
`blame` took any EIO for damage, and the disk was set aside whether or not the others could replace it.

## Fix
A start opens the disk up to three times. If EIO lasts, the disk is set aside only if a majority serves without it. Otherwise the replica exits, and leaves it in place.

## Still open
The old disk. Its replica resumes only as `PLEDGED`, so it can't answer for the other, which waits for the dead third. Neither can know that its own disk is not the old one. Nothing is lost.

## A fix that is not in the program
Commit `163b71f6`, which is only in the history, has an attempt. It was never released, and no tester has tried it.

We had thought the wait necessary: the same two disks might mean that the pair had parted, and that the other disk was the old one. But the logs tell those apart.
A paired replica saves `held`, an index that all of the pair have applied. A log that has lost nothing never again ends before that, so a shorter one proves that its replica has forgotten.
Only a minority forgets at a time, so the other disk is current. That commit's model holds for three replicas with two terms and two restarts. Among five, only one restart was searched.

It adds a field to what replicas save and tell each other, and up to three fsyncs a second. A pair that crashes within a poll or two of pairing would still wait.

| rejected | why |
|---|---|
| A replica is old if its log is behind the other's. | A sound disk may lag. The model finds two leaders. |
| Count each replica's pledges. | Catching up doesn't restore a count, so a replica that once forgot would look old later. |

## Cost
A replica with an unreadable disk needs a supervisor to start it again once the others serve.

## Tests
`TestOneFailedReadAtAStartCostsNoDisk` fails each read of a start in turn. `TestAnUnreadableDiskIsSetAsideOnlyIfTheOthersServe`.
`TestACrashedPairGoesOnWithADiskFromBeforeThePair` is expected to fail.
