# Bug 1580: old keepers' disks drop a backup's last settings

A model that tested [the fix of bug 955](bug-955-a-backup-revives-a-lift.md) found it, in 3 runs of 3. Ledger 44 held in 2 of 2, so `e32b6ded` brought it. Its script is in `bench/bugs`.

**How it showed.** With the partners away, a blackout was confirmed, and a backup was taken at once. The replicas were lost, and the keepers were started on earlier disks.
The life that began from the backup had no blackout, and no partner listed one. With 5 s between the blackout and the backup it stood. It also stood if the partners were there to get the copy.

**Cause.** The backup did not yet know the setting to be safe, so it set that aside. A keeper on an old disk says that it is whole, and so the copy's silence counted as proof that the write got 503.
The end of a folder's log has always gone the same way: ledger 44 lost the same settings from a folder.

**What a fix needs.** Most keepers had all up to the ledger's `CopiedThrough`, so any majority has one that reaches it. If none does, and none has a later life's or site's pieces, the copy has gone back and is not whole. The expected failure shows that case.
Keepers that go back to just before the write can't be told from ones that never took it. That part is the price of the fix of 955, and would stay as a limit.

We did not build it. It changes what counts as a loss, which `spec/removals.pml` must judge first. Seals, and the position that `proveEarlierChanges` makes up, also need care.

## Mended for this release's backups
Losing a confirmed setting is worse than bug 955, so we weighed reverting that fix. But the fault needs a backup that doesn't know what was confirmed before it, and a backup can wait for the next tick, which records that (`AwaitKnownSafe`).
It goes ahead once the leader says that keepers are missing, since the same tick says how far they had got, or after 4 s. No rule of the ledger changes.

The script now holds, in one run. `TestABackupKnowsThatAllWhichWasConfirmedBeforeItIsSafe` fails without the wait.

**Still open:** a copy of a replica's disk, a backup that ledger 44 made, and one taken as a leader and most keepers fail within a tick of the write. The expected failure shows the first.
