# Bug 680: a restore from a deposed leader's folder kept writes that were never committed

## How it showed
A model that tested restores cut a leader off, sent it an order and a cancellation, let the majority go on, and then restored from that leader's folder.
In 3 runs of 3 the order that was never cancelled showed `ran: no` and then ran, and an acknowledged id showed another serial and window.

## Cause
The fix of [bug 503](bug-503-a-restore-skips-the-log.md) applies the whole log, since no disk records the commit index. The ledger then took the overwritten entries for a true branch, which outranked the copy.

## A fix that was undone
Commit `acbb9bc0` saved the earlier version of all that a restore replayed. At the first piece of the copy that left the ledger's own log, it put those versions back. The script then passed, 3 runs of 3.
A model that tried to break it lost confirmed orders in two ways, since a piece that leaves the log doesn't prove that the log's end was never committed:

| bug | the piece was |
|---|---|
| 720 | of the other branch of an unnoticed rollback, so both were true. Ledger 42 keeps that order |
| 721 | of a later life, which knows nothing of what an earlier one committed |

To delete a confirmed order is worse than to keep an unanswered write, so the fix was undone, which ended both. The fix of bug 503 stays, since that bug lost confirmed orders from any folder.

Letting the copy's record outrank the log's won't do either. The copy's last record of an order is the same whether its cancellation was overwritten, or committed and not yet copied.

## The fix
No write is now answered before the stations have it ([bug 502](bug-502-the-last-second.md)), so the copy alone says what was confirmed. Nothing need be undone.

Each of the leader's ticks says how far most stations are, and they are sent only what is committed. A restore tries the whole log once to find the furthest such word, and applies the entries up to there.
It sets the records of the rest aside. A new life drops those if it has read a majority of the stations whole, and otherwise takes them, so a folder that outlives its stations loses no order.

All of a lone replica's log is committed, and is applied. So is that of ledger 42 or earlier, or of a nation with no station, which confirmed what the copy may lack. From a deposed leader, those still bring its unanswered writes.

**Cost.** A restore applies the log's end twice. It lacks the deeds and audit lines of about the last tenth of a second, as a backup lacks later ones.

**Tests.** `TestARestoreAppliesOnlyWhatTheCopyCannotSpeakFor`, `TestARestoreShowsNoCancellationThatWasNeverCommitted` and `TestALifeThatCannotReadTheWholeCopyTakesTheLastOrdersOfItsFolder`.
