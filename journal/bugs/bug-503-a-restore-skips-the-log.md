# Bug 503: a restore from a folder dropped writes that were in its log

## How it showed
A model that tested backups killed three replicas, lost two disks and restored from the third. In 3 runs of 3, orders and a policy that this replica had shown were gone. Once, five cancelled orders came back.

## Cause
The state is saved without a sync, and a start applies the rest of the log. `Salvage` copied only the state.

## Fix
`replica/salvage.go` copies the state, and applies the log to the copy, under the rules of whichever release wrote it. Only then is the ledger halted, and are its tokens revoked.
The old folder is now opened only for reading.

No disk records the commit index, so the whole log is applied. An entry at its end may never have been committed. Nobody was answered for such an entry, and a new life
already takes in two branches of a history (`ledger/branches.go`). To stop earlier would lose entries that were answered.

Applying takes the charter, and `restore` had none. Each replica now keeps a copy in its folder. We thought of carrying the entries into the new disk, to be applied at its first start.
But that disk would not be halted until then, and an earlier program would serve from it.

## Cost
A folder of ledger 42 or earlier has no such copy. If its log is ahead of its state, the restore is refused until `--charter` is given.

## Tests
`TestASalvageKeepsWhatIsOnlyInTheLog`, and `TestARestoreFromAFolderHasTheOrdersInItsLog` on every release's fixture.
