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

## The fix

Before a halted ledger reads its copy, it goes back to the closures, elements and policy that a leader had reported to be safe. It sets the later ones aside with the ids of their writes (`ledger/unproven_settings.go`).
They are then like the end of a folder's log, and [the same rule](bug-1160-what-counts-as-a-loss.md) settles them. The copy brings back those that were confirmed, and a life that can't read it all, or follows one that could not, takes them all.
It holds for backups, old disks and a folder's saved state, and after a recovery as after a life.

| what went wrong before | now |
|---|---|
| A whole copy may be one that a life refilled after a loss | The folder's rule knows that, by `loss_before` and `kept_own` |
| The last report of the keepers trails the confirmations | It only has to be early. What was confirmed after it is in the copy |
| An undone setting fell back on the default | The ledger's own log of changes has the earlier one, since all enter it daily. A partner's elements are in no such log, so a load now saves those that it replaces |
| The id of an undone write stayed | It is set aside too |
| Ledger 43 leaves no word of a loss, and 42 confirmed without stations | The migration counts all that they set as safe |

The nation's own published log may hold what is dropped, so the new life publishes what stands in its place.

**Cost.** If the copy is lost, a setting that was confirmed in the last second before the backup shows only once the life has begun, as with a folder. A halt with such a setting reads the week's log of changes once.

**Tests.** `TestAThirdLifeRevivesNoSettingThatTheSecondBeganWithout`, `TestARestoredNationGoesBackToItsPilotsElements`, `TestABackupKeepsItsLastSettings`, and the two that were expected to fail. [Three cases changed](#tests-that-changed).
The scripts of bugs 955, 1130 and 1131 held, in one run, five and one.

## Tests that changed

| test | change | why |
|---|---|---|
| `TestABackupKeepsItsLastSettings`, cases `since the last tick` and `no life between` | The life that finds the stations emptied is told so, as the real reader tells it. It was told that they were whole | With that word the first case was step for step the test of bug 955, which demands the opposite. The script of bug 1130 plays it on real processes, unchanged. Two cases are new |
| `TestABackupRevivesNoLiftThatALaterLifeBeganWithout` | Its nation has a station, and the blackout is reported safe | A nation with no station confirms the lift at once, so it must stand, as the case `no station` demands |

## What is left: bug 1520

**A change of the roster** is not set aside. The chain is signed, the replica's handshakes have passed it on before the ledger takes a step, and the replicas may need it to find each other. `TestABackupRevivesNoStationThatALaterLifeBeganWithout` is expected to fail.
A backup could be cut from a snapshot of the store that was kept since the last safe report, with the rest set aside. That would cover the roster, but not old disks. We did not build it.

An order from the backup's end never runs, and ends truly. If its id was granted again, lists have both, [as for two branches](../../docs/recovery.md#two-branches). A revocation from there stands.

## A design that was dropped

A new life could date all that it inherits as its own. But if that life had lost a confirmed blackout, no backup could then bring it back.
