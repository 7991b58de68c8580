# Bug 581: one failed read at a start condemned a sound disk

## How it showed
A model that tested disks killed both replicas of a pair, and let one read fail with EIO as they started. That replica set its ledger aside, and the nation stayed down, in 2 runs of 2.
It also stayed down, in 3 runs of 3, if one came back with a disk from before the pair.

## Cause
`blame` took any EIO for damage, and the disk was set aside whether or not the others could replace it.

## Fix
A start opens the disk up to three times. If EIO lasts, the disk is set aside only if a majority serves without it. Otherwise the replica exits, and leaves it in place.

## Still open
The old disk. Its replica resumes only as `PLEDGED`, so it can't answer for the other, which waits for the dead third. Neither can know that its own disk is not the old one. Nothing is lost, and no fix was tried.

## Cost
A replica with an unreadable disk needs a supervisor to start it again once the others serve.

## Tests
`TestOneFailedReadAtAStartCostsNoDisk` fails each read of a start in turn. `TestAnUnreadableDiskIsSetAsideOnlyIfTheOthersServe`.
`TestACrashedPairGoesOnWithADiskFromBeforeThePair` is expected to fail.
