# Bug 575: a follower that lagged kept its watches open, and said that it was ready

Fixed. Found by a model that tested the clients.

## How it showed
A follower's links were thinned under load. Its reads got 503, but 26 s after a cancellation its watch still showed the order as held, with heartbeats. A revoked token went on receiving orders.
`/readyz` said 200, so the Go client sent `CreateToken` there, and lost the secret.

## Cause
Both went by Raft's readiness. A follower that hears its leader is ready by that measure, however far behind it is.

## The fix
Both now ask `Node.CheckCurrent`, which goes by the rule that already guards what partners are told: the replica has all that was committed three seconds ago. Failing that it tries a barrier for half a second,
so that a replica which has just caught up need not wait for its next routine one. A watch checks before each event and at each heartbeat.

## Cost
A watch of many orders breaks when its replica falls over three seconds behind, and its reader must list the orders to catch up.

## Test
`TestAFollowerThatIsBehindGivesNoFinalAnswer`.
