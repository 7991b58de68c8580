# Bug 264: a policy with `revision: 0` replaced any revision

## How it showed
A tester read it. docs/api.md says that a policy that names a revision replaces only that one.

## Cause
The ledger takes 0 for a revision that was left out.

## Fix
Revisions start at 1, so the API refuses 0 with 422, as it does a `retention_s` of 0.

## Tests
`TestRevisionZeroReplacesNoPolicy` fails without it.

## Cost
A client that sent 0 to mean "any" must leave the field out. The Go client does.

## Review
On real processes, a new policy had revision 1. Revisions 0, -1 and null got 422, the current one 200, an old one 409, and none at all 200. The test passed 20 times with the race detector.
