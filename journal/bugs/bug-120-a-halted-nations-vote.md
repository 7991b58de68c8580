# Bug 120: a halted nation's vote got out, and revoked a partner

## How it showed
A tester of the operator's tools voted at a restored nation. The motion carried at its partners while it was still halted. When the newer disks
were put back, their audit trail had the ruling but no vote.

## Cause
A halted ledger took votes, on the ground that they would wait in its log. But open votes also overtake the log (bug 54), and that call did not look at the halt.

## Fix
A halted ledger refuses its own nation's votes, and a halted replica passes on no votes or certificates. It still takes in those of its partners.

## Tests
`TestAHaltedNationCastsNoVote` and `TestAHaltedNationPassesOnNoVote`. `TestAnOldCopyLeavesNoTraceThatHaltsTheNewerDisks` used a vote to add to
the halted log. It now wants that vote refused, and changes the lending terms instead.

## Cost
A nation that a thief has halted must overrule before it votes. Partners that can't reach each other get no certificates through a halted nation.

## Review
The tester's case now holds, and each test fails without its half of the fix. The changed trial is as strict, since new terms go into the same log as a vote did.
The simulator may pass over `ErrHalted`, since it does not count that vote as saved.
