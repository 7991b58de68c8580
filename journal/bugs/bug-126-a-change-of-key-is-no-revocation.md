# Bug 126: after a change of key, orders were told of a revocation that nobody had voted for

## How it showed
A tester of the operator's tools granted a nation a new key, with no revocation. Its eight open orders expired with "The partners have revoked the nation's mandate". No page warned of it.

## Cause
Any later mandate fences off the earlier one. The ledger and the satellite had one reason for both ways in which a mandate ends, and its sentence named only one.

## Fix
Both now say `superseded`, unless they know of a revocation of the order's mandate (`Mandates.WhyEnded`). The runbook and `motion grant --help` warn of it.
The orders still expire: a mandate is a fencing token, and the old key may be the reason for the change.

## Tests
`TestAMereChangeOfKeyIsNotCalledARevocation`. The auditor wants a vote for a later mandate behind each `superseded`.

## Cost
One more reason, in receipts and in the API.

## Review
The tester's case now holds, and the test fails without the fix. The auditor and `bench/promises` ask as much of `superseded` as they did of `revoked`.
- **A revocation was called a change of key,** if the nation was also reinstated during a cut, and heard of the grant first. A grant says whether it lifts a revocation,
  so that now counts too (`TestAReinstatementThatIsHeardFirstIsNotCalledAChangeOfKey`).

A second review read that change and found no fault. Its test fails without it.
