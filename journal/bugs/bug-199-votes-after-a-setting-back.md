# Bug 199: a vote that came while a nation's time was ahead was missing there after the setting back

## How it showed
A tester put a nation 40 days ahead, had a partner vote, and set the time back. After 15 s that nation alone listed no such motion. By the code that lasted until the next vote, or the daily repeat.

## Cause
The vote seemed to have lapsed. The nation told partners that it knew their open votes, by a digest, so they never sent it again.

## Fix
The digest is forgotten when the ledger's era changes.

## Tests
`TestVotesAreFetchedAgainOnceTheTimeHasBeenSet`. The tester's case now holds.

## Cost
One full answer from each partner at each setting of the time.

## Review
The tester's case held again, and the test fails without the fix. By the code, a setting that comes during a fetch is seen by the next, and a new leader starts with no digest.
