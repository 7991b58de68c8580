# Bug 526: a partner that missed forced older elements never took them

A model found it by reading `ledger/orbits.go`. Only the first notice of such elements said that they correct newer ones. A partner that was away for longer than the log is kept got only the daily repeats, and took those for old.

The pilot now stores that mark and repeats it, with later elements too, since those may still be older than the wrong ones. A partner ignores a repeat of what it has.
One of an earlier release rechecks that satellite at each repeat. Elements that an earlier release forced have no mark until they are forced again.
Test: `TestANationThatMissedForcedOlderElementsTakesThemOnItsReturn`.

The same reading found that one nation's replan could spoil an order just before a partner's replan brought it a contact. Refusals waited for replans, but `spoilSome` went by the contacts that it had, and is final.
It now waits for the same replans, while one could still come in time, and looks again each minute. The cost is that a desk hears of such a spoiled order later, at worst at its last cutoff.
Tests: `TestNoOrderIsSpoiledWhileAPartnersReplanIsAwaited`, `TestAnOrderIsSpoiledOnceNoReplanCanComeInTime`.

A nation that hears a replan and no fresh elements awaits no others. The partner may have loaded those for its own use, and then nobody else replans.
