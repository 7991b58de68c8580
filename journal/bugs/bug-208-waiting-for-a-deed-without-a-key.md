# Bug 208: every borrower waited for a deed that its giver could not sign

## How it showed
The review of [bug 194](bug-194-seconds-that-had-just-moved.md) suspected it, and a tester showed it twice with real processes. A nation restarted without its mandate's key while a gift to a partner was pending.
A third nation's order in that hour took 3.2 s to borrow elsewhere. One that nobody could cover got 503 for 28 s before it was refused. Without the pending gift they took 0.3 and 0.2 s. No answer was wrong.

## Cause
A lender's no names its last deed in those hours, and since that fix any borrower waits for it, unless a deed has stalled. One whose key is missing is never pleaded for, so it never stalls.

## Fix
A no leaves out a pending deed that waits for a key (`FirstUnsignable` in `ledger/pending.go`).

## Tests
`TestNoBorrowerWaitsForADeedThatItsGiverCannotSign`. With real processes the orders take 0.3 and 0.2 s again.

## Cost
The deed's receiver no longer waits either, so its order may be refused just before the key comes back. The same goes for a stalled deed, and for any new loan from a nation without its key.

## Review
The test fails without the fix. With real processes nobody waited, whether the missing key was the present mandate's or an earlier one's, and the deed went out once it was back.
- **Broke:** a second deed in the same hour, under a later mandate whose key was there. It waits behind the first, and never stalls either. The orders took 3 and 28 s again.
- **Fixed:** a no leaves out those deeds too (`TestNoBorrowerWaitsForADeedBehindOneThatCannotBeSigned`). Both orders now take under 0.1 s.
- **Broke, though not by this fix:** a lender said no while it was still looking for its key. That is [bug 212](bug-212-a-no-while-a-key-is-sought.md).
