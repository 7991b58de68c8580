# Bug 175: a vote that was cast again after `set-time` vanished

## How it showed
A tester started a nation with its clocks 36 hours ahead, and voted there. Partners dropped the vote as dated ahead. After `set-time` it was cast again and answered 200, but reached nobody, and was gone within the hour.

## Cause
Votes lapsed only at the turn of the hour. Until then the first vote passed for a good one, so the second was taken for a repeat.

## Fix
Setting the time back lapses the votes that no longer stand, at once. So every open vote stands at all times, as `tally` assumes.

## Tests
`TestAVoteThatIsCastAgainAfterTheTimeIsSetBackCounts`.

## Cost
None.

## Review
With real processes, the second vote reached both partners, stood an hour later, and carried. The test fails without the fix. Votes of partners that lapse here would have lapsed within the hour anyway.
