# Bug 123: a grant was given a mandate that was revoked already

## How it showed
A tester of the operator's tools revoked and reinstated a nation on one satellite, revoked it on all, and then granted it two others. The grant carried, and the nation stayed revoked.

## Cause
A grant took the number after the newest mandate on its satellites. But a revocation names the highest mandate on any of its own, and ends all up to that on each.

## Fix
`Ledger.Propose` passes over every mandate that is revoked on one of the grant's satellites. `CheckVote` refuses a new vote for such a mandate, as when its number was given by hand.

## Tests
`TestAGrantPassesOverMandatesThatAreRevokedAlready`.

## Cost
A satellite's mandates can skip a number.

## Review
The tester's case now holds, and the test fails without the fix. A run under load that mixed revocations and grants left no nation revoked.
