# Bug 680: a restore from a deposed leader's folder kept writes that were never committed

## How it showed
A model that tested restores cut a leader off, sent it an order and a cancellation, let the majority go on, and then restored from that leader's folder.
In 3 runs of 3 the order that was never cancelled showed `ran: no` and then ran, and an acknowledged id showed another serial and window.

## Cause
The fix of [bug 503](bug-503-a-restore-skips-the-log.md) applies the whole log, since no disk records the commit index. The ledger then took the overwritten entries for a true branch, which outranked the copy.

## Fix
The restore saves the earlier version of each order, list of closures and policy that it changes (`ledger/replayed.go`). Each piece of the copy is then read with its head and the head before it.
A head in the ledger's own log confirms the entries up to it. At the piece that leaves that log, the unconfirmed changes are undone, and the piece brings back those that were true.

- We first meant to undo only after a proven fork. But a piece has no entries, so one that ends beyond the folder's log doesn't show whether it forked. Undoing is right either way.
- Letting the copy's record outrank the log's won't do. The copy's last record of an order is the same whether its cancellation was overwritten, or committed and not yet copied.
- A mirror keeps the first window that it hears of under a serial, so the true order is claimed under a spare number.
- The undone settings stay in the log of changes. They are left out of its pieces, or the next recovery would take them.

## Cost
Until the copy settles them, the ledger has two more records of each replayed order. A piece that settles some costs a few signature checks.

## Still open
Nothing is undone if no keeper that is read before the new life has both the last shared piece and the next. One disk can't tell an answered cancellation from an overwritten one, and to doubt them all would bring back bug 503.

By the code, the log's other unanswered writes, such as gifts, votes and elements, take effect. The audit trail keeps what was undone.

## Tests
`TestARestoreFromAFolderEndsWithWhatWasCommitted` and `TestTheReadingUndoesWhatARestoreReplayedAndNoMajorityCommitted`. `TestAnUncommittedCancellationIsNotShownThoughNoKeeperIsRead` is expected to fail.
