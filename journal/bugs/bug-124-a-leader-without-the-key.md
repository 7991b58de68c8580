# Bug 124: a leader without the mandate's key kept the lead

## How it showed
A tester of the operator's tools granted a new key, and replaced a machine as deploy.md said. When that machine came to lead, it refused every new order as `no_key`,
and all 40 acknowledged ones expired. Both siblings had the key.

## Cause
Only the leader signs, but keys had no part in who should lead. And deploy.md did not say to copy them.

## Fix
The order by which [a leader makes way](bug-16-a-leader-that-reaches-nobody.md) now has the number of satellites for which a replica lacks the key. Only reaching no station at all is worse.
A sibling that has more keys offers to lead even while it holds off. The leader says that a key is missing only once no sibling has taken over,
so no order is refused meanwhile ([bug 122](bug-122-no-key-just-after-a-grant.md)). deploy.md now names the keys.

Such a replica still counts as ready. It can take orders, and if all three lacked the key, the nation could not otherwise be read.

## Tests
`TestALeaderThatLacksTheKeyMakesWay`, and more cases in `TestWhenALeaderMakesWay` and `TestTheLeadNeverGoesRoundInACircle`.

## Cost
Orders get 503 for the second or two that such a replica leads. While every replica lacks a key, the leader has its siblings probe the stations and partners every 3 s.

## Review
One replica lacked the key, and the leader was stopped, killed or paused nine times. That replica made way six times, and all 812 orders and 812 gifts were granted. Both new tests fail if keys have no part in the order,
and the old cases are unchanged. Not tried: a leader that lacks the key for one satellite makes way even for a sibling that reaches only a few stations.
