# Bug 106: a replica that can call no partner didn't get their orders from its siblings

## How it showed
The scenario `deaf-leaders` of the outside check broke P13 257 times. One replica could call no partner, and its siblings could. It made way as leader,
but went on without partners' new orders. Its lists named them as `unheard`, and a look-up said 404.

## Cause
A mirror drew on its siblings only until it was filled. From then on it followed the partner or a third nation, and nobody else.

## Fix
Siblings already served partners' logs. They are now relays like any other, and the first to be tried (`feed/follow.go`). Two siblings that follow
each other don't keep a silent partner alive, since a relayed heartbeat counts only from when its owner signed it.

## Tests
`TestAReplicaThatReachesNoPartnerGetsTheirOrdersFromItsSiblings`, and the scenario `deaf-leaders`. The outside check excused such a replica for a while, and no longer does.
Two tests of the feed demand that a replica hears one partner through a certain other, so in those its siblings now relay nothing (`withoutSiblings`). What they demand is unchanged.

## Cost
While a partner is silent, each replica asks its siblings for that log twice a second. A paused sibling delays the turn to a third nation by 0.6 s, or up to 3 s after a long silence.

## Review
The trial fails without the fix, and `deaf-leaders` held on seed 7731. The two tests that name their relay were right to change, but `withoutSiblings` left nothing to show that
siblings who are all cut off still find a third nation, and give up when that is lost too. `TestSiblingsThatRelayToEachOtherStillFindAThirdNation` does. The detour took 1.2 to 1.9 s, with siblings or without.
