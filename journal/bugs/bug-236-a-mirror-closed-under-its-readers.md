# Bug 236: a clean stop could panic, and the next start set a sound ledger aside

## How it showed
A tester stopped a replica with SIGTERM while 15 desks listed partners' orders. It panicked in 3 stops of 97, and each time the next start took the crash for damage and set the ledger aside. No order was lost.

## Cause
The mirror's store was closed without its lock, while the API's handlers still read it.

## Fix
Closing waits for those who have the mirror, and turns later ones away (`keeper.close`).

## Tests
`TestAMirrorIsClosedOnlyOnceNobodyReadsIt` panics without the fix.

## Cost
A stop waits for the reads that are under way.

## Review
A reviewer reran the tester's case with both its seeds. All 86 stops exited with 0, and no disk was set aside. At the old rate, about one such run in 15 would pass by luck, so the test is the stronger evidence.
