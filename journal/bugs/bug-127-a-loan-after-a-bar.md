# Bug 127: a nation lent to a partner after its bar on that partner was answered

## How it showed
A tester of the clients found it. A lender's leader was paused for 0.4 s, and an administrator barred the borrower at another replica. The old leader woke and made up to 79 more loans, in 17 rounds of 18.

## Cause
Only the lending rules looked at the bars, on a replica's own ledger, which may be behind. The commit checked the reserve and the floor again, but not the bars.

## Fix
`Ledger.give` refuses a loan to a barred partner or on a barred satellite. Gifts by hand, and loans that go back, are not barred.

## Tests
`TestNoLoanIsCommittedAfterABar`. The tester's case now makes no loan after the bar.

## Cost
None.

## Review
Held. The tester's case made no loan after the bar in six rounds with a pause and six without. The test fails without the fix. A survey's trial that is barred is passed over, as any other that fails.
