# Bug 28: desks were not turned away while partners fell behind

## How it showed
With the whole Accord on 8 cores at ten times its load, partners saw orders after 20 s. Over a link that carries 1,000 orders a second, one desk could heap up a backlog of minutes.

## Cause
The only limit on orders was how many were in flight. A nation didn't even know how far partners had read its claims: a stream's window holds 4 MB, so sending seldom blocks.

## Fix
With the heartbeats of its own claims, a nation says how far it has the reader's. That word travels against the backlog, so the backlog doesn't delay it.
Each replica's `throttle` works out from it how many more orders may go in. A partner may lack 4,000 changes plus what it took in during the last 2 s, and none that is 3 s old.
There is no room either once ticks have left work undone for 3 s. Orders wait up to a second for room, and then get 429 unread.

Partners may be slow or lie, and must not be able to stop a nation:
- Only those that are heard count, so nothing holds back a nation that is cut off. A cut is noticed within the second that an order waits.
- It takes more than half of them.
- Whatever lags, each replica lets in 300 orders a second, and a burst of 1,000.

So the 10 s can still fail for a minority of partners, or where links or processors can't carry the floor. A backlog that built up during a cut is bug 74.

## Tests
`TestDesksAreTurnedAwayWhileTheirOrdersReachPartnersLate` fails without the fix. `TestOnlyMostPartnersTogetherHoldANationBackAndNeverBelowAFloor` and
`TestDesksAreTurnedAwayWhileSealingLags` cover the rule. `TestAnyBacklogCrossesWithinTenSeconds` needs a nation that has just been cut off to take 60,000 orders with no 429.

## Cost
A nation grants no faster than most of its partners take its claims in, and a sudden burst of over 4,000 may wait for their word. One that returns with a backlog takes only
900 orders a second, at three replicas, until that has crossed. A nation whose only partner lies is held to the same. `Chunk` has a new field, which an older program ignores.

## Review
Reading found no way for a partner, a cut or a restart to hold a nation below the floor, which is over 500 times a nation's usual load.
The sealing half's test fed the throttle by hand. `TestATickSaysWhetherItHasLeftWorkUndone` now shows that the ledger says so. No test makes real processes seal late.
