# Bug 227: a reinstated nation refused its own quota because of its own pending deed

## How it showed
A tester cut one link among three nations, so that a gift stayed pending, and then revoked and reinstated its giver. Both witnesses were heard, but every order for that hour was refused as `uncleared`.
A routine change of key did the same to an hour that had been cleared, since witnesses then testify again.

## Cause
A testimony named only the newest deed of an hour, and the nation struck that only once it was published. Until then a thief's deed with a lower number could hide behind it.

## Fix
A witness also gives a hash of the unbroken run of deeds that ends in its newest. The hour is clear if that run is the nation's own, and all that the nation gave before it is published (`isOwn` in `ledger/testimony.go`).
A thief's deed in the run changes the hash. One below it is a rival of a published deed, and so has no quorum.

A witness that has a gap below a pending deed, or a thief's deed in its run, still clears the hour only once the nation has published.

## Tests
`TestPendingDeedsOfTheNationsOwnBarNoHour` fails without the fix. `TestAThiefsDeedCannotHideBehindAPendingOne` fails if a pending deed is simply struck.
`TestAGapBelowAPendingDeedBarsItsHourOnlyUntilThatIsPublished` has the rest. They [replace one](../replaced-tests-earlier.md) that wanted the refusal.

## Cost
A testimony grows by 34 bytes for each hour that has several deeds, and its witness hashes once for each deed. The ledger's version rises to 30.

## Review
A reviewer found no way to hide a deed. Both of the tester's cases now pass on real processes. There, too, a thief's countersigned deed below two pending ones of the nation's kept its hour `uncleared`.
`TestNoMixOfOwnAndStolenDeedsHidesOneThatCounts` mixes such deeds at random among three nations, beside a witness that lies. It fails if a pending deed is simply struck.
The cases that remain break no promise. In each, what that witness says leaves room for a thief, and that is what `uncleared` means.
