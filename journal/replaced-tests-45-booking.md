# Replaced tests: bookings and elections

| test | why | what is as strict |
|---|---|---|
| `TestABacklogHoldsBackOnlyNewOrdersThatNeedAPartnersStation`, `TestASegmentOfACrisisIsBackloggedOnlyOnceItsTurnIsLate` | Deleted with the 429 that they described | No order is held back, which the next row shows |
| `TestEveryOrderOfAFloodIsSentAtOnceToItsOnlyStation` | It let orders be held back for a second each | The same 200 orders on 4,000, now with targets, and none may be held. It also checks the bytes on the line, and the signature in the real planner's plan. Its station and satellite are of wire 14: with one of wire 13 a flood's orders now wait their turn and get no 429, as `docs/limits.md` says |
| `TestALeaderThatIsOftenLateGetsTheWholeTimeout` | A gap now counts only as far as the follower ticked through it | The same gap of 200 ms and the same assertion, with the six ticks that pass in it |
| `TestNoBookingLeavesBeforeItIsSafeOrOnceItsLedgerHasHalted` | A line sends no booking until its station has spoken | It marks the stream as open. The assertions are the same |
