# Bug 572: a lender kept its floor on a closed satellite

A model that tested quota found it on real processes. The floor counted seconds in a blackout as room. So a lender gave away all of the only open relay, and had nothing when it was cut off.

Closed seconds no longer count, and a change of blackouts drops the saved counts. The floor is still a part of the whole share, so lenders keep more of the open satellites during a blackout.
Test: `TestTheFloorFollowsLanesAndBlackoutsAtOnce`.
