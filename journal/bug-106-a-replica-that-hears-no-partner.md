# Bug 106: a replica that can call no partner doesn't get their orders from its siblings

Open. No fix has been tried.

## How it showed
The scenario `deaf-leaders` of the outside check broke P13 257 times. One replica could call no partner, and its siblings could. It made way as leader,
but went on without partners' new orders. Its lists named them as `unheard`, and a look-up said 404.

## Cause
A mirror draws on its siblings only until it is filled. From then on it follows the partner or a third nation, and nobody else.

## Fix
None. Siblings already serve partners' logs, so they could be relays like any other.

## Tests
`TestAReplicaThatReachesNoPartnerGetsTheirOrdersFromItsSiblings` is expected to fail. The outside check excused such a replica for a while, and no longer does.

## Cost
None.
