# Bug 955: a backup revives a lift that was never confirmed

A model that tested the fix of bug 857 found it, in 2 runs of 2. Its script is in `bench/bugs`.

**How it showed.** With the stations and partners away, a blackout's lift got 503, and a backup was taken. The nation lost its disks and recovered from the copy, and every nation went on listing the blackout.
After a second loss it was restored from that backup, and the blackout was gone. In another run a blackout that was never confirmed appeared, and an id that had been sent again was listed with two grants.

**Cause.** A backup holds the ledger beyond what the stations have (`backup` in `web/admin.go`). The read-back keeps that end as a second branch, though a later life began without it.

Old disks that are put back after another life do the same. `GET /v1/backup` has always held that end; the fix of 857 only let the command reach it.

**Fix, in part** (`ledger/unsaved_settings.go`). Before it reads the copy, a halted ledger notes the closures and the parts of the policy that it changed after the stations' last known position, and then follows what the copy alone says of those.
If it has read the whole copy, and the partners have voted another life since its own, the new life changes them back. The script now holds, and failed before.

**Designs that were dropped.**
- A new life could date all that it inherits as its own. But if that life had lost a confirmed blackout, no backup could then bring it back.
- A restore could set the backup's last settings aside, as it does a folder's last entries. But the daily copy of every setting may be among those, and every first recovery would change.

**Still open.**
- Until the new life begins, the halted nation lists what the backup has, since only then is the copy known to be whole. It grants nothing meanwhile.
- After `--accept-loss`, nothing shows that the change was unconfirmed, so it stays.
- Elements stay. To undo them takes a forced load of older ones at every partner, which was not tried.
- An order that got 503 stays listed beside the one that was sent again.

**Tests.** `TestNoSettingThatWasNeverConfirmedTakesEffectAfterALifeWithoutIt` fails without the fix, and `TestABackupKeepsItsLastSettingsUnlessTheyAreKnownToBeUnconfirmed` bounds it.

**Expected to fail.** `TestABackupRevivesNoLiftThatALaterLifeBeganWithout`, which looks during the halt, and `TestABackupRevivesNoElementsThatALaterLifeBeganWithout`.
