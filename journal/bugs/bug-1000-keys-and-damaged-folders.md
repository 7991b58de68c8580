# Bugs 1000 to 1002: unreadable keys, and restores from damaged folders

Models that read or tested ledger 43 left these as leads.

## Bug 1000
A file in `--mandate-keys` that was cut short, or open to every user, was skipped in silence. The operator was told to put in the folder a key that was there.
`keyring.read` dropped the errors. It now logs them whenever they change, and the error for a missing key has them. `TestAKeyThatCannotBeReadIsNamedWithTheReason`.
A second model saw that test fail if the errors are dropped as before, if the missing key's error lacks them, and if they are logged at every reading.

## Bug 1001
A start scrubs a store that has crashed its replica, but a restore from that folder did not. Damage that no checksum shows went into the new disk, where no scrub could find it.
A restore now reads the mark, and scrubs as a start does. `TestASuspectDiskIsScrubbedBeforeItIsSalvaged`, and `TestOnlyAStoresCrashIsBlamedOnIt` for the mark.

The test's first form had one key in each table, and the scrub found nothing. Pebble seems to take such a table's sequence number from the manifest, so a scrub can't see that one has been written over.

## Bug 1002
A damaged log had the whole folder refused. `node found` was left, which loses what the copy lacks, such as the audit trail.
The saved state alone is as good as a backup, so `restore --without-log` scrubs and takes that, and the refusal names the flag. It is not done unasked, since a nation with no station may have confirmed writes only in the log.
A folder that its replica has marked `CORRUPT` is still refused, since its ledger may differ from the majority's. `TestADamagedLogLeavesTheStateToBeSalvaged`.
