# Bug 209: one motion could use up a nation's mandates

## How it showed
The review of [bug 201](bug-201-a-change-of-key-undoes-a-reinstatement.md) found it on real processes. A liar worded a reinstatement on one satellite with mandate 2147483647, and an honest nation voted for it.
After that no change of key on all satellites could be put, with any number.

## Cause
No number follows that one, and since bug 201 a lower one is refused. A revocation with that number would bar every reinstatement too.

## Fix
A nation refuses to vote for a mandate more than 65,536 above the highest that has carried for that nation (`maxMandateStep`). That is more than any minority's open motions can fill.

## Tests
`TestNoNationVotesToUseUpTheNumbersOfMandates`. On real processes the motion is now refused, and a change of key can be put.

## Cost
A number that is given by hand can't skip more than that. It now takes over 32,000 motions that carry to use the numbers up.

## Review
Nothing broke. The test fails without the fix, for a grant and for a revocation. On real processes both were refused at the highest number, and a revocation at one above the limit.
A revocation and a grant on one satellite carried at the limit itself. Reinstatements and changes of key followed them, and orders ran under mandates 65,538 and 131,079.
While a revocation at the limit is open, its voters can't yet put the reinstatement, whose number is one higher. They can once it has carried.
