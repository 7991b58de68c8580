# Bug 269: a place that was seen only within the cutoff was called not visible

## How it showed
A tester saw it 47 times, with a cutoff of an hour. The order was rightly refused, but as `not_visible`: "No imager sees the target for that long in that range." One did.

## Cause
The search for sightings starts at the cutoff, since no command can go up sooner. So the ledger was shown none.

## Fix
An order that has no other sighting that is long enough brings those within the cutoff (`tooSoon` in `node/sight.go`). The ledger then says `no_pass`, by its usual rules.

## Tests
`TestAPlaceThatIsSeenOnlyWithinTheCutoffLacksAPass` fails without it.

## Cost
One more search, about as long as the cutoff, before a refusal as `not_visible`.

## Review
Nothing broke. The test fails without the fix, and passed 20 times under the race detector.
With processes and a cutoff of an hour, the same 612 orders for places went to the code before and after, half of them willing to queue.
100 went from `not_visible` to `no_pass`, and no other state or reason changed. The check `true_refusals` broke before, and holds now.
