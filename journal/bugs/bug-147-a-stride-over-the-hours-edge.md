# Bug 147: a search strode over the next hour, and refused an order that fitted its nation's own quota

## How it showed
The simulator's seed 12016265, one of 20,000, broke `working_nations_grant`. At 600 bit/s, no window of one hour could be proved. The next hour had free seconds that needed no deed, and the order was refused `no_pass`.

## Cause
After each window whose proof is too large the search skips ahead, twice as far each time. It stopped at the next contact, but not at the hour's edge, though deeds are by the hour. The first hour's own quota needed a proof only because of [bug 148](bug-148-a-returned-loan-in-the-proof.md).

## Fix
A stride ends with its hour (`ledger/stride.go`).

## Tests
`TestAnHourThatCannotBeProvedHidesNoneOfTheNext` fails without it. The seed passes.

## Cost
Up to one more try for each hour of an order's range. The ledger's version rose.

## Review
The test fails without the fix. By reading, no stride passes the end of its hour or of its contact. Its length is not reset there, so it passes more of the same giver's seconds in the next. Not tried with real processes.
