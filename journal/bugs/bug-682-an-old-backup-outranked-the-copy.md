# Bug 682: a second life's backup of ledger 42 outranked the copy

A model that tested the fixes of recovery found it, before any release had it. A nation in its second life took a backup under ledger 42, and then replaced a blackout. Restored under ledger 43, it had the lifted blackout and lacked the new one.

The first fix of [bug 655](bug-655-a-new-life-lost-the-era.md) had the migration mark a ledger's closures and elements with its life. The later records in the copy had no life, and so lost to the backup's.

The migration now leaves them unmarked, so records of ledger 42 are compared by version, as they were. The cost is that bug 655 remains for them. `TestASecondLifesBackupOfLedger42YieldsToItsCopy` fails without the fix.
