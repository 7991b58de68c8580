# Bug 181: a partner with a new key could disown its log every five seconds

## How it showed
The review of [bug 154](bug-154-a-thiefs-word-outlives-its-fork.md), with a test of the ledger. It was not tried with real processes. Each time added a line to the audit trail, which is kept for a year, and which was charged to nobody's room.

## Cause
An erased copy has no head, and so counted as one that only the replaced key had signed. A log that starts from a wrong hash contradicts even an empty copy.

## Fix
An empty copy can't be disowned (`Unendorsed` in `chain/accept.go`). Such a log is a fork, as it is from any other partner.

## Tests
`TestALogCannotBeDisownedAgainAndAgain` fails without it.

## Cost
None. The ledger's version rose.

## Review
The test fails without the fix. Reading found no fault. A copy that only the replaced key has signed is still disowned. The review ran no real processes.
