# Bug 375: each election caused the next

## Cause
A new leader calls every station and sends every segment again. On a full machine that silenced it for longer than the election timeout.
The timeout doubled only after elections that brought no leader, and these each brought one.

## Fix
A follower counts the leaders in a row that it heard for less than ten timeouts. From the third it doubles its timeout each time, up to 16 times.
A leader that lasts, or hangs up, resets the count. So a killed leader is replaced at once, as before, and the first two silent ones no later than before.
A leader's heartbeats and a candidate's tries keep their pace.

We first meant to count terms, as the older back-off does. But kills, handovers and split votes raise the term too, and would have slowed the next failover.

## Cost
If the sixth such leader in a row is really cut off, it is replaced after 4.8 to 9.6 s.

## Tests
`TestAGroupWhoseNewLeadersAreStarvedSettlesOnOne` has lost its expected failure. `TestAPunctualLeaderIsReplacedSoon` is unchanged.
