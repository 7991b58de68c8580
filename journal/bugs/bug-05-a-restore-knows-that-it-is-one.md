# Bug 5: a restored nation started out as if nothing were lost

## How it showed
After `boreal restore`, a cut-off nation granted energy that it had given away, reported `expired no_pass` for an order that had run,
and served a token that had been revoked. Even once halted it reported `cancelled` for orders that went on to run.

## Cause
A restored ledger looked like a restarted one. It halted only on proof of a loss, and a halt stopped only granting and sending:
the ledger still ended every order that *its copy* had not sealed.

## Fix
`boreal restore` marks the ledger before the disk appears, and revokes its tokens (`ledger/halt.go`). A marked ledger is halted, and
also books and answers nothing, so that it leaves no trace that could trouble the newer disks.

No halted ledger acknowledges or cancels an order. What it would have expired ends `no_record`, and a receipt can correct that. So does an order that a satellite
says it refused, since the lost entries may have sent it to a later boot. For an id that it lacks it says 503, not 404.

We thought of lifting the mark once every partner has shown its heads. That is not safe. The lost entries may hold grants
that were answered and never published, and cancellations likewise. Only a person can know that there were none, so the one way on is `boreal overrule`. After a restore
that lifts the mark once, and keeps off no later halt. It is refused if proof of a loss has come.

Disks that are all rolled back by hand carry no mark. That is bug 71.

## Tests
`TestARestoredNationDoesNotGrantWhatItGaveAway`, `TestARestoreBringsNoRevokedTokenBack` and `TestARestoredNationDoesNotCallAnOrderThatRanExpired` on real processes;
`TestAHaltedNationEndsNoOrderThatMayRun` and the rest of `ledger/halt_test.go`; `TestARestoredNationGrantsNothingAndEndsNothingFalsely` in the simulator.
The scenario `old-backup` now allows a restored nation no grant at all. On seeds 31 and 77 it made none, and no ending was false.

## Cost
Even an idle nation needs an administrator after a restore, and new tokens. One that has been shown a loss can't be overruled. During a halt
that a thief has forged, orders end `no_record` where they used to have a reason. To a satellite, a restored nation is one that is down: it may have lost a vote,
so it doesn't count towards the majority that ends safe mode. A satellite that restarts then runs nothing for the partner in an Accord of two, nor for
a nation whose revocation the restored one's vote could have carried. The ledger's version is 6.

## Review
Every violation that was left in `old-backup` was traced. Not all were bug 71's.
- **A restored nation said that it held quota that it had given away:** 3 of 9 violations of `quota_sum` on seed 31. The other 6 went away without the
  nation that was rolled back by hand, which went on saying so after it had halted. A halted nation now answers 503 for quota and opportunities.
- **It showed an order as standing whose cancellation had been answered,** and whose seconds had gone to another: 1 of 18 overlaps on seed 77. It now shows
  the backup's open orders as `unknown`, a new state in the API (`TestARestoredNationDoesNotShowACancelledOrderAsStanding`). STAPI has no such status, so it says 503
  (`TestARestoredNationGivesSTAPINoStatusOfTheBackups`), and so does a list that is filtered by state.
- **`boreal overrule` twice beat the proof of a loss,** since the second passed for the overruling of a thief. That is now refused for a horizon and an hour, which is
  as far as lost grants can reach. So a thief who forges a halt just after a restore stops the nation for that long.
- **A receipt for an order that the backup never sealed halted nothing** once the order had been given up (`TestAReceiptForAnOrderThatTheBackupNeverSealedIsProofOfALoss`).

After that, seed 77 broke only `no_overlap`, 8 times, each by a grant of the nation that was rolled back by hand, before it could know. In that time it can still break `quota_sum` too.
A wrong overruling during a cut still grants quota twice: nothing can check that word (`TestAWrongOverrulingGrantsNoQuotaTwice`, under bug 71).
The satellite that a restored nation keeps in safe mode is open too: `TestASatelliteLeavesSafeModeThoughItNeedsARestoredNation`.

The check `no_record` excused every order of a ledger that stayed old. It now excuses only those that ended during its halt, and has a plant. The simulator's excuse
for a restarted satellite was needed in 6 of 300 runs with a restore, all in Accords of two, and is now confined to those. `TestAnAdministratorCanOverruleAHalt` has all that
left `TestANationRestoredFromAnOldBackupHalts`, and the rewritten reproduction asks more than the first did. Taking out the mark, the revoking of tokens or either rule on endings fails a test.

## Why the rest stays
A satellite has restarted, and hears nation 0. Nation 1 was restored from a backup that shows no vote, and nation 2 is silent. All three see the same in two histories:
- Nation 1 lost no vote. The brief wants nation 0's order to run.
- After the backup, nations 1 and 2 revoked nation 0, and told only the satellite, which has lost its disk. The brief wants the command refused.

So whatever the restored nation could say, it must not count. Nothing is lost but the windows, and the reports are true.

For an Accord of two we tried to do without it. Every certificate has both votes there, so either nation's word should do, and deleting one condition in `onboard/safemode.go` allows that.
But a thief of a key that both had replaced could then end safe mode alone, and run its commands (`TestAThiefAloneEndsNoSafeModeInAnAccordOfTwo`). That is worse, so it was not kept.
