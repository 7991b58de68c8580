# Bug 208: every borrower waited for a deed that its giver could not sign

## How it showed
The review of [bug 194](bug-194-seconds-that-had-just-moved.md) suspected it, and a tester showed it twice with real processes. A nation restarted without its mandate's key while a gift to a partner was pending.
A third nation's order in that hour took 3.2 s to borrow elsewhere. One that nobody could cover got 503 for 28 s before it was refused. Without the pending gift they took 0.3 and 0.2 s. No answer was wrong.

## Cause
A lender's no names its last deed in those hours, and since that fix any borrower waits for it, unless a deed has stalled. One whose key is missing is never pleaded for, so it never stalls.

## Fix
A no leaves out a pending deed that waits for a key (`Unsignable` in `ledger/pending.go`).

## Tests
`TestNoBorrowerWaitsForADeedThatItsGiverCannotSign`. With real processes the orders take 0.3 and 0.2 s again.
No test has a deed whose own key is lost while a later mandate's is held. The fix has had no review of its own.

## Cost
The deed's receiver no longer waits either, so its order may be refused just before the key comes back. The same goes for a stalled deed, and for any new loan from a nation without its key.
