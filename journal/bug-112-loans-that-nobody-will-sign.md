# Bug 112: a nation went on lending though open votes left it no quorum of witnesses

## How it showed
In `crisis` of `bench/promises`, three nations of seven vote to revoke nation 6. That revokes nobody, but they sign none of its deeds for a day. At seed 1, 45 of its 73 deeds stayed pending.
No answer was wrong. But it lost the use of that quota, nobody gained it, and its borrowers waited before they turned to others.

## Cause
[Rule 10](countersigning.md) went by the witnesses that a nation hears, and by deeds that had stalled. So each satellite took 5 s of loans, and did so again once their hours had passed.

## Fix
`Ledger.Stalled` also goes by the votes against the nation, with the very rule by which its witnesses go by their own (`ledger/opposition.go`).
So it makes no loan on such a satellite, and tells borrowers so, from when it hears the votes until they are a day old. An administrator's gift is taken as ever.

## Tests
`TestANationMakesNoLoanWhileVotesLeaveItNoQuorum`.

## Cost
The votes against the nation are kept decoded in memory, and each loan looks through them. A witness that votes and signs all the same now stops loans, as it could by not signing.
A loan that is made before the votes are heard still waits.
