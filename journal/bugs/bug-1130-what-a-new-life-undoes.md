# Bugs 1130 and 1131: what a new life undoes

A model that tested the fix of [bug 955](bug-955-a-backup-revives-a-lift.md) found them on real processes. The build before that fix has neither, and their controls held. Their scripts are in `bench/bugs`.

**1130.** A policy and a blackout are confirmed, and a backup is taken at once. The nation loses all its disks and its copy, and a life runs without the backup. The next life is restored from it.
It lifts the blackout as "never confirmed", and the policy goes back to the default, so a retention of a year becomes 30 days. If the backup is taken 5 s later, both stay.
If a change of the retention gets 503 before the backup, the retention falls to the default too, and not to the year that had been confirmed.

`settleUnsavedSettings` (`ledger/unsaved_settings.go`) takes `ReadWhole` to mean that the copy has all that the backup's life confirmed. But stations that the life between has refilled are whole, and have only what that life had.
`CopiedThrough` also trails the confirmations, and what is undone falls back on an empty list or the default, not on its last confirmed value.

**1131.** A blackout gets no answer while the stations are away. A life runs without it, and the next begins on the old disks and undoes it. The command is then repeated with its `--write-id`, as it had advised.
It succeeds, and closes nothing. No loss is needed.

`settleUnsavedSettings` undoes the change but keeps the record of its write, so `doOnce` (`ledger/writes.go`) skips the repeat. By the code, lifts do the same.
A restore from a backup hides it, since the repeat then has another token. But if that backup has an unconfirmed change of the policy, one that is made during the halt is undone too, and its repeat gets 200 and sets nothing.

**Fix.** The fix of 955 was undone before any release had it, so that bug is open again. `TestABackupKeepsItsLastSettings/since_the_last_tick` fails with it. Nothing undoes a write any more, so 1131 has only its script.
