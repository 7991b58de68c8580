# Bug 566: a lender judged loans by a floor that was two minutes old

A model that tested quota found it on real processes. After a cancellation it refused falsely, and after a far order it lent below its floor.

A saved count followed deeds, but not the lanes and contacts that it also depends on. It now has the second from which each satellite was counted, and each use corrects it for those that have moved.
Rulings and blackouts drop it. Counts that earlier releases saved lack those seconds, and are made afresh.

To drop counts as lanes move would have put the work on every order, and missed passing contacts. The cost is one look at each satellite for each loan, and up to two bytes a satellite in the count. We have not measured it.
Tests: `TestTheFloorFollowsLanesAndBlackoutsAtOnce`, `TestAQueuedOrderThatHasBorrowedInVainIsGrantedOnceItCanBe`.
