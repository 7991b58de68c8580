# Bug 159: a leader that lacked one satellite's key made way for a sibling that reached few stations

## How it showed
The review of [bug 124](bug-124-a-leader-without-the-key.md) suspected it, and a test of the rule showed it. A leader reaches all 60 stations, and lacks the key for one satellite of 240.
It hands the lead to a sibling that reaches only the nation's own nine. Orders on the whole fleet then lose the partners' passes, as in a cut.

## Cause
In the order by which a leader makes way, any missing key outweighed any loss of stations short of all.

## Fix
The order goes by the passes that are lost (`node/reach.go`). A replica that reaches under half of the stations loses most. That is now worse than lacking the key for under half of the fleet, and still better than lacking it for more.

## Tests
`TestALeaderThatLacksAFewKeysGivesUpNoMorePassesThanItGains`. `TestTheLeadNeverGoesRoundInACircle` now has six satellites, and tries every number without a key.

## Cost
While the only sibling with the key reaches few stations, orders on those satellites are refused or expire as `no_key`. One replica signs and sends, so one of the two losses must be borne.

## Review
The order was read for circles, and none was found: it compares one list of numbers. The test fails if any missing key counts as a great lack. It was not tried on real processes.
