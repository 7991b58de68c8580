# Bug 526: a partner that missed forced older elements never took them

A model found it by reading `ledger/orbits.go`. Only the first notice of such elements said that they correct newer ones. A partner that was away for longer than the log is kept got only the daily repeats, and took those for old.

The pilot now stores that mark and repeats it, with later elements too, since those may still be older than the wrong ones. A partner ignores a repeat of what it has.
One of an earlier release rechecks that satellite at each repeat. Elements that an earlier release forced have no mark until they are forced again.
Test: `TestANationThatMissedForcedOlderElementsTakesThemOnItsReturn`.

The same reading suspected that one nation's replan can spoil an order before a partner's replan brings it a contact. **That half is open.** `TestNoOrderIsSpoiledWhileAPartnersReplanIsAwaited` is expected to fail, and passes if no tick falls between the two replans.
Refusals wait for replans (`replanning`), but `spoilSome` goes by the contacts that it has, and is final. It could wait likewise. No fix has been tried.
