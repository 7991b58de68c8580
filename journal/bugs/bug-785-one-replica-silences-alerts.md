# Bug 785: one replica that was out of touch silenced alerts

A model that tested the operator's tools found it on real processes, 3 runs of 3.

Five alerts took the minimum over all replicas, and one that is out of touch goes on exporting its old ledger. They now leave out a follower that is not ready.
`BorealNoLeader` had no series once every replica was dead, and now fires then too.

Test: three cases of `TestAlertsAreWellFormedAndFire`.
