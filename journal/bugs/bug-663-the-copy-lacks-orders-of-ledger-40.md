# Bug 663: the copy lacks the orders that ended under ledger 40 (open)

A model that tested upgrades restored a backup of ledger 40, which had been taken some time before the upgrade. The new life lacked 11 orders. Those that it looked at were refusals from between the backup and the upgrade.

**Cause.** Ledger 40 kept no copy elsewhere. The migration that begins one (`beginCopy`) takes only the orders that are queued or still use quota.
So a nation that later loses its disks loses its record of the others, unless it has a backup from after they ended. No open order is lost, and the bug ends once the retention has passed.

**No fix has been tried.** A migration could add them all. But keepers hold only the newest 256 MiB, so it must not push out open orders that way.

`TestTheCopyHasTheOrdersThatEndedUnderLedger40` is expected to fail.
