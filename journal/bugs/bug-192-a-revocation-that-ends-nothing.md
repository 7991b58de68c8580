# Bug 192: a revocation could carry and end nothing

## How it showed
A tester suspected it, and a test confirmed it. A nation that had missed a reinstatement proposed to revoke the mandate before that. Its partners' votes were taken, the motion showed as carried, and the target went on commanding.

## Cause
The proposer numbers a revocation by the rulings that it has seen, and no voter checked the number.

## Fix
A nation refuses a new vote for a revocation that a grant would outlive, if it has seen that grant carry or has voted for it. Two majorities share a nation, so some voter always refuses. The refusal says to propose again there, and that proposal names the later mandate.

## Tests
`TestNoNationVotesForARevocationThatAReinstatementOutlives`.

## Cost
Such a revocation takes a second motion, even if it would have done for some of its satellites. One may name a mandate that was never granted, and the next grant then skips that number.

## Review
With real processes, a revocation from a nation that had missed a reinstatement was refused, and carried at once when proposed again. A reinstatement and a revocation after that both worked. The test fails without the fix.
A liar can't cause a refusal, since only a certificate or the nation's own vote counts, and no vote lifts more than its voter knows to be revoked.
One cost is not named above. Two nations that propose the same words across a cut make different motions if only one has voted for a reinstatement, so somebody must vote again.
