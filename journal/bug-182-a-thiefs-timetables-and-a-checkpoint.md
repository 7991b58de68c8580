# Bug 182: a thief's timetables outlived a checkpoint

## How it showed
The review of [bug 154](bug-154-a-thiefs-word-outlives-its-fork.md), with a test of the ledger. It was not tried with real processes. A partner that had heard only the thief for over a week kept its timetables, refused the true ones, and blamed the nation.

## Cause
A checkpoint skips the fork unseen. It dropped the rest of the thief's word, but put no timetable in doubt.

## Fix
It does so if the new key has signed the checkpoint, and not the copy that it skips. A partner that takes the checkpoint before it has heard of the new key still keeps them, for up to four days: it can't tell that from a liar that changes its timetables.

## Tests
`TestAThiefsTimetableDoesNotOutliveACheckpoint` fails without it.

## Cost
None. The ledger's version rose.

## Review
The test fails without the fix. The case that is left now has a test that is expected to fail, `TestAThiefsTimetableDoesNotOutliveACheckpointThatComesBeforeTheNewKey`, and a row in the README.
Doubting at every checkpoint would end it, but any partner can sign checkpoints, and could then change its timetables at will. Left to try: remember the last checkpoint, and read the log again from there when a new key comes.
