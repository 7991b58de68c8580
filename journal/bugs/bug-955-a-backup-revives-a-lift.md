# Bug 955: a backup revives a lift that was never confirmed

A model that tested the fix of bug 857 found it, in 2 runs of 2. Its script is in `bench/bugs`.

**How it showed.** With the stations and partners away, a blackout's lift got 503, and a backup was taken. The nation lost its disks and recovered from the copy, and every nation went on listing the blackout.
After a second loss it was restored from that backup, and the blackout was gone. In another run a blackout that was never confirmed appeared, and an id that had been sent again was listed with two grants.

**Cause.** A backup holds the ledger beyond what the stations have (`backup` in `web/admin.go`). The read-back keeps that end as a second branch, though a later life began without it.

Old disks that are put back after another life do the same. `GET /v1/backup` has always held that end; the fix of 857 only let the command reach it.

**A fix that was undone.** Before it read the copy, a halted ledger noted the closures and the parts of the policy that it changed after the stations' last known position, and then followed what the copy alone says of those.
If it had read the whole copy, and the partners had voted another life since its own, the new life changed them back. The script held.
But that [also undid confirmed settings](bug-1130-what-a-new-life-undoes.md), which is worse. A backup does not record exactly what was confirmed, and a whole copy may be one that a later life has refilled.
A sound fix needs both of those facts, and must forget the ids of the writes that it undoes.

The fix of [bug 1161](bug-1160-what-counts-as-a-loss.md#bug-1161) now tells a restored ledger whether most keepers kept all that its own life sent them, which is the second of those facts. We have not put the undoing back on top of it.
A [recovery from the keepers' log](../a-recovery-needs-no-partner.md) uses no backup, so the bug needs a new life from an old one.

**Designs that were dropped.**
- A new life could date all that it inherits as its own. But if that life had lost a confirmed blackout, no backup could then bring it back.
- A restore could set the backup's last settings aside, as it does a folder's last entries. But the daily copy of every setting may be among those, and every first recovery would change.

**Expected to fail.** `TestABackupRevivesNoLiftThatALaterLifeBeganWithout` and `TestABackupRevivesNoElementsThatALaterLifeBeganWithout`.
