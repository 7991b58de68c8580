# Bug 232: a backup that was taken during a thief's halt could never be put to work

## How it showed
A tester read it in the code, and a test of the ledger showed it. After the restore every overruling was refused, since the ledger "has been shown that it lacks later entries". Nothing had shown that.

## Cause
Any halt in a restored ledger was taken for proof against the backup, even one that the backup had brought along.

## Fix
A restore notes whether the backup was halted. If so, the administrator's word is taken. The halt stays, since it would hide true proof, and ends like one that follows the word: by a second overruling, after the charter's horizon and an hour.

## Tests
`TestABackupFromDuringAThiefsHaltCanBeVouchedFor` fails without the fix.

## Cost
One field in the ledger's totals. Such a nation still grants nothing for some three days. A halt that first comes between a restore and the word is final, as before, whoever caused it.

## Review
A reviewer restored a halted backup that lacked an order, on real processes. The nation granted nothing after the word, further overrulings, a restart, or another backup and restore. The test fails without the fix.
After a wrong word such a nation shows the backup's orders and answers satellites, as after any wrong word (bug 71).

The case that remains is not quite final. It also meets a backup from the day after an overruling, since a restore ends that. But the same backup can be restored again while no partner can reach the nation.
The word then comes first, and the halt ends after the same wait (`TestProofOfALossOutranksAnAdministratorsWord`). The runbook now says so.
