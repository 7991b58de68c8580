# Tests that changed with endings, uptimes and the end of launches

| old | new | why it is as strict |
|---|---|---|
| `TestAnOrderThatRanIsNotReportedExpired` (bug 70) | `TestNoOrderThatRanSaysThatItDidNot` | The old one asked for what only a lost disk knew. The new one has the same fault and four more, and checks partners too |
| `TestASatelliteThatWasFrozenRunsNothingLate` (12) | `TestAFrozenSatellitesLateRunIsReportedAndIsItsLast` | The same freeze of 300 s. Nothing on board can show it, so the test wants the true report, exact bounds, and no late run after a contact |
| `TestAnOrderStartsInItsWindowThoughSlowMessagesHideAWrongClock` (73) | `TestARunIsReportedUnsureIfSlowMessagesMayHideAWrongClock` | The same clock and delays. It bounds the error, and wants the true report |
| `TestAnOrderStartsInItsWindowThoughTheSatellitesClockIsALittleBehind` (73) | the same | Only its mark is gone |
| `TestABriefFreezeThatSendsNoSignalCutsAnOrderShort` (163) | `TestOnlyAStallThatCouldMissAWindowIsAPause`, which existed | A true limit. That test holds both sides of the bound, at 999 ms and at 1 s |
| `TestAClockThatGainsThreeSecondsCostsNoOrderOfAChain` (210), `TestAClockThatGainsSlowlyCostsNoOrderOfAChain`, `TestNoStepsOfTheClockMakeOrdersOverlapOrRunLate` | the same | Their judge forbade a start over 2 s late by the wrong clock, which no chain that loses no order can meet. A start now fails if it is that late by the true time too. Overlap, order, length and early starts are judged as before |
| `TestLatenessDoesNotPileUpAlongAChain` | the same | It keeps the old judge. The owners now sign the clock's time, so that it is the clock which is right |
| `TestTwoOwnersOrdersNeverRunAtOnce`, `TestSettingTheClockFinishesNoOrderEarly` | the same | The owners' times now agree with the clock before its step of 15 s, or they would correct it first. The step and the checks are the same |
| `expectNoDenial` in `cmd/boreal`, and the metric in `deploy/alerts_test.go` | the same | Their inputs have the new field and label `ran` |
