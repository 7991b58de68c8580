# Bug 112: a nation went on lending though open votes left it no quorum of witnesses

## How it showed
The check of promises found it. In `crisis` of `bench/promises`, three nations of seven vote to revoke nation 6. That revokes nobody, but they sign none of its deeds for a day. At seed 1, 45 of its 73 deeds stayed pending.
No answer was wrong. But it lost the use of that quota, nobody gained it, and its borrowers waited before they turned to others.

## Cause
[Rule 10](../countersigning.md) went by the witnesses that a nation hears, and by deeds that had stalled. So each satellite took 5 s of loans, and did so again once their hours had passed.

## Fix
`Ledger.Stalled` also goes by the votes against the nation, with the very rule by which its witnesses go by their own (`ledger/opposition.go`).
So it makes no loan on such a satellite, and tells borrowers so, from when it hears the votes until they are a day old. A later change refuses an administrator's gift there too.

## Tests
`TestANationMakesNoLoanWhileVotesLeaveItNoQuorum`.

## Cost
The votes against the nation are kept decoded in memory, and each loan looks through them. A witness that votes and signs all the same now stops loans, as it could by not signing.
A loan that is made before the votes are heard still waits.

## Review
Nothing broke, with real processes and one vote of three, on one satellite. The nation made no deed there, and lent on another. It granted and borrowed, and its borrower was answered within 0.2 s.
That held after its leader was killed, after all its replicas were, and after the voter was cut off and back. The test fails without the fix.
But it goes on borrowing ahead there, and can neither lend that nor give it back. In one hour it came to hold 80% of the energy, and a partner's order was refused. The refusal was true.
