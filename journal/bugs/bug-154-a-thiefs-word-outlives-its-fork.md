# Bug 154: what a thief's fork had said outlived the fork

## How it showed
A review of the fix of bug 59, by reading. After a nation had disowned a thief's fork of its log, a partner still went by what the fork had said:
- Its timetables stayed, for up to four days ahead. The true ones were refused as second timetables, and the nation was blamed.
- Its terms stayed for good, unless the nation had set a policy. With a reserve of 100%, nobody asked that nation for a loan again.
- Its testimonies stayed for good, at the highest floor. So the old key still cleared or barred hours after any later revocation of the partner.
- Deeds that the nation lacked showed as arrived, and its count of deeds was the thief's.

## Cause
Only the copy of the log was erased, and not what the ledger had taken from it.

## Fix
The ledger now drops those too (`ledger/disowned.go`), and the log that it reads next says again what is true. It does the same at a checkpoint, which can skip a fork unseen.
Timetables are not dropped, since orders would be refused until they were read again. Each may be replaced once instead.

## Tests
Those in `ledger/disowned_test.go`.

## Cost
Until the log has been read again, the nation seems to lend on the default terms, deeds to it are in transit, and it has cleared no hour for a reinstated partner.
The thief's timetables and arrivals for hours that are over stay in the archive. The ledger has a new record, and its version rose.

## Review
All four tests fail without the fix. Tests of the ledger then showed that a liar could disown its log [again and again](bug-181-a-log-disowned-again-and-again.md), and that a thief's timetables [outlived a checkpoint](bug-182-a-thiefs-timetables-and-a-checkpoint.md).
By reading, a liar's checkpoints take back only its own word, and leave nothing on disk. They are paced by their bytes, to some hundreds a second, and each now walks all arrivals in memory. Measuring that showed [bug 219](bug-219-a-flood-of-checkpoints.md).
