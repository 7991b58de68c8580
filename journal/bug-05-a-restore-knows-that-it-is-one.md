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
The scenario `old-backup` now allows a restored nation no grant at all. On seeds 31 and 77 it made none, and no ending was false. The 22 and 5 overlaps that
were left were all of the other nation, whose disks that scenario rolls back by hand.

## Cost
Even an idle nation needs an administrator after a restore, and new tokens. One that has been shown a loss can't be overruled. During a halt
that a thief has forged, orders end `no_record` where they used to have a reason. To a satellite, a restored nation is one that is down: it may have lost a vote,
so it doesn't count towards the majority that ends safe mode. A satellite that restarts then runs nothing for the partner in an Accord of two, nor for
a nation whose revocation the restored one's vote could have carried. The ledger's version is 6.
