# Bug 663: the copy lacks the orders that ended under ledger 40

A model that tested upgrades restored a backup of ledger 40, which had been taken some time before the upgrade. The new life lacked 11 orders. Those that it looked at were refusals from between the backup and the upgrade.

**Cause.** Ledger 40 kept no copy elsewhere. The migration that begins one (`beginCopy`) takes only the orders that are queued or still use quota.
So a nation that later loses its disks loses its record of the others, unless it has a backup from after they ended. No open order is lost, and the bug ends once the retention has passed.

**Fix.** After the migration to ledger 43, each tick adds 32 ended orders to the copy, unless the stations are behind. No record says which were left out, so all are sent.
Adding them in the migration itself would have held up every answer until the stations had them all.

**Cost.** About an hour for each million orders, during which each station is sent two more pieces a second.

**Test.** `TestTheCopyHasTheOrdersThatEndedUnderLedger40`.
