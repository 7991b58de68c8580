# Bug 182: a thief's timetables outlived a checkpoint

## How it showed
The review of [bug 154](bug-154-a-thiefs-word-outlives-its-fork.md), with a test of the ledger. It was not tried with real processes. A partner that had heard only the thief for over a week kept its timetables, refused the true ones, and blamed the nation.

## Cause
A checkpoint skips the fork unseen. It dropped the rest of the thief's word, but put no timetable in doubt.

## Fix
A ledger keeps the second timetable that it refuses for an hour, for as long as it keeps the copy of the log that had it. When a partner's new key has signed that copy, the copy is the true one.
The refused timetables then count, and the rest are put in doubt (`followNewVoice` in `ledger/disowned.go`). So it doesn't matter whether the checkpoint or the key comes first.

The first fix doubted only at a checkpoint that a known new key had signed, and its review showed the other order. Doubting at every checkpoint would let any partner change its timetables at will.
Reading the log again from the last checkpoint would take a week of entries, for the sake of a few.

## Tests
`TestAThiefsTimetableDoesNotOutliveACheckpoint`, `TestAThiefsTimetableDoesNotOutliveACheckpointThatComesBeforeTheNewKey` and `TestATrueTimetableThatWasRefusedCountsOnceTheNewKeySignsItsLog` fail without it.
`TestAThiefsTimetableThatWasRefusedGainsNothingByTheNewKey` attacks it.

## Cost
One more read for each chunk, and at most one more timetable for each partner and hour, which is charged to that partner. The ledger's version rose.
A partner can change each timetable once for each new key that a majority grants it, as it could already by disowning its log.
Until the new key is known, a second timetable is still an incident: the nation's key did sign both.

## Review
The two tests of the second fix fail without it. It was read, and not tried with real processes.

In a second review all three tests failed without the fix, and the fourth fails if a dropped fork's refused timetables are kept. A merge had lost the rise of the version, and that is mended. We found no other fault, with tests of the ledger and no real processes.
- A liar sent three timetables for each of 400 hours, every day for 60 days. The refused ones stopped growing at 817, after a month.
- In 24 cases the nation or its partner leapt by 3 to 120 hours and was [set back](bug-200-a-second-timetable-after-a-leap.md), with the true log read before, in or after the leap. The new key always ended the thief's timetable, and both then had the same contacts for six days.
- By the code, a certificate in the middle of a chunk is safe: the chunk's head is saved first, so earlier timetables are among the refused, and later ones find theirs in doubt. The earlier ones are still an incident.
