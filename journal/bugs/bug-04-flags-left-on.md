# Bug 4: a replica's `--vouch` or `--found` was left on

## How it showed
With `--vouch` left in its unit, a replica whose disk was later lost or rolled back served without a saved order, and the order was then erased.
With `--found` left on, two empty disks passed for new ones, and the nation went on from the third, which was behind.

## Cause
Both were settings, so they outlived the disk that they were meant for. And any founded disk told the roll call that empty disks were no loss.

## Fix
The flags are gone, and so is `ONCE` in the unit. `boreal node found` makes a first disk, and refuses to replace a ledger. A disk that is founded beside
[a history that exists](bug-03-histories-that-mix.md) counts as an empty one.

`boreal node vouch` gives the word to the *running* replica, through a file in its folder. The replica keeps it in memory until it serves, and throws
away any that it finds as it starts. A mark on a stopped disk would have been simpler, but a snapshot of that disk would bring the word back.
The word is refused for an empty disk, and beside one that was set aside.

## Tests
`TestAWordCountsForOneStart`, `TestAWordIsNotKeptForLater`, `TestFoundingAgainDoesNotHideLostDisks`, `TestFoundingReplacesNoLedger`, and
`TestAnOperatorRunsANationByHand` on real processes.

## Cost
The command line changed: a unit that still passes either flag fails to start, and names it. A replica looks for the file five times a second.
Vouching no longer needs a restart.

## Review
Founding beside empty, silent and full disks, on one replica and on all, and words that were early, late or rolled back, lost nothing.
But see [bug 31](bug-31-replicas-that-never-rejoin.md#review).

The tests that passed a flag had to change, and keep their faults and their checks. Two had become weaker: an empty disk is refused a word anyway, so they passed
without the rule about disks that were set aside. `TestFoundingAndVouchingAreRefusedBesideADiskThatWasSetAside` now holds that rule,
and `TestAWordEndsWhenTheReplicaServes` another that had no test. The operator's test founds one replica, as `deploy.md` says; the launcher founds all.
