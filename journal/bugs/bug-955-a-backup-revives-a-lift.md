# Bug 955: a backup revives a lift that was never confirmed

A model that tested the fix of bug 857 found it, in 2 runs of 2. Its script is in `bench/bugs`.

**How it showed.** With the stations and partners away, a blackout's lift got 503, and a backup was taken. The nation lost its disks and recovered from the copy, and every nation went on listing the blackout.
After a second loss it was restored from that backup, and the blackout was gone. In another run a blackout that was never confirmed appeared, and an id that had been sent again was listed with two grants.

**Cause.** A backup holds the ledger beyond what the stations have (`backup` in `web/admin.go`). The read-back keeps that end as a second branch, though a later life began without it.

**Open.** No fix was tried. `GET /v1/backup` has always held that end; the fix of 857 only let the command reach it. We kept that fix, since a backup matters most while the stations are away, and this bug takes two recoveries.
A restore would have to tell which of a backup's settings the stations never had, and let any later life's version outrank those.

**Expected to fail.** `TestABackupRevivesNoLiftThatALaterLifeBeganWithout`.
