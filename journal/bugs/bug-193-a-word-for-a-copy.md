# Bug 193: after a word for a copy of a disk, the cleanly stopped original passes for current

## How it showed
The work on [bug 174](bug-174-a-clean-restart-among-five.md) found it. B stops cleanly with A's token, and A is cut off. An operator vouches for a copy of B's disk from just before the stop, which lacks no order, and B and C save one.
Then the stopped disk starts beside A, and the two answer without that order.

## Cause
A word is refused while a token's holder is silent, but only the stopped disk names the holder.

## Fix
None in full, but the review narrowed it. The copy and C see just what they would after a crash of B with A dead, where the word must be taken. The stopped disk and A see just what they would after a clean restart with C dead, where they must go on.
No message passes between the pairs, so one of those two must be given up, unless clocks are trusted.
- Without tokens nothing is lost, as among five. But then every restart beside a dead replica stops the nation ([bug 32](bug-32-a-second-restart.md)).
- A token could lapse, and a word wait for that long. A stop that outlasted it would wait too, and a frozen holder would still be wrong. This has not been built.

## Tests
`TestAStoppedDiskIsOldAfterAWordForACopyAmongThree` is expected to fail.

## Cost
None.

We kept the tokens. This takes a word for a copy that is older than a disk which still exists, and that disk's return during a cut. Without tokens, every upgrade beside a dead replica would need a word, and a wrong one loses orders too.

## Review
The argument holds, but only if C did not see the stop. The bug was wider: B took a token even while all was well, so any clean stop could begin it.
**Now a replica saves no token if both siblings offer one.** So the bug also needs a sibling that is dead, cut off, starting or stopping at the moment of the stop.
`TestADiskThatStoppedBesideBothSiblingsIsOldAfterAWordForACopy` fails without that. No other test has changed, and the scenarios `clean-restart` and `stale-stop` hold. We did not play the bug with real processes.

It has two costs. If a sibling dies while B is down after such a stop, B waits for it or for a word, as after a crash. Before, B went on if the other was the holder, and otherwise could not even be vouched for.
And a stop waits up to 0.9 s for a silent sibling. `stale-stop` stops its replica while all is well, so it no longer tries a spent token. `TestACopyOfACleanlyStoppedDiskIsAnOldDisk` still does.

## Review of the narrowing
Its test fails without it. The README and the guarantees still said that a clean restart beside a dead replica stops nothing, and now add that it must have been dead at the stop.
No scenario tried a spent token. By its script `stale-stop` never had, since it restarts the sibling that could hold one. The new `spent-token` only pauses that sibling.
It holds, and with a build whose tokens are never spent it loses saved orders.
