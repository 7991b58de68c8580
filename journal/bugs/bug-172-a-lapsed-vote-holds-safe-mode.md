# Bug 172: a lapsed vote kept a nation in safe mode for 33 days

## How it showed
A tester let a vote to revoke lapse with its voter's change of key, and then added another nation's. The motion never had a majority. A satellite that restarted heard every nation, and still let all the target's orders expire.

## Cause
A nation tells satellites of a lapsed vote for a month, since it may have carried unseen. The satellite counted it with those that stand, and waited for a certificate that nobody could make.
It did the same for a nation with votes for several motions, which count for any.

## Fix
A segment marks a lapsed vote. Once every nation is heard, whoever made a certificate has brought it, so the satellite counts only votes that stand and name their motion.
Until then it counts all, as before.

## Tests
`TestALapsedVoteKeepsNobodyInSafeModeOnceAllAreHeard`, `TestVotesForSeveralMotionsKeepNobodyInSafeModeOnceAllAreHeard` and `TestAVoteStopsCountingOnlyIfItHasLapsedAndAllAreHeard`.

## Cost
Two bytes in a segment for a lapsed vote, and the nation's segments are signed again when one lapses.
[Bug 13](bug-13-a-revocation-lost-with-the-disk.md) is a little wider. A liar that made a certificate, and showed it to a satellite but to no nation, could hide it from a new boot by hiding a vote of its own, or once the voters had forgotten theirs.
Now it also can if one of those votes has lapsed, or is one of several.

## Review
The tester's case now runs all its orders. With real processes, we also left a certificate with just one nation and a satellite, whose other voter had voted for several motions, and wiped the satellite.
It ran none of the target's orders while that nation was down, nor once it was back and all were heard. An instalment of certificates doesn't count as being heard, so we found no honest race. Liars were only argued through, and the cost above is all that we found.
The tests fail without the fix, and one fails if the rule applies before all are heard. None of the safe-mode tests fails if the segments are not signed again when a vote lapses.
