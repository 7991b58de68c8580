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
| `TestANationWhoseEveryClockWasStoppedDecidesNothingByTheOldTime` (173) | `TestANationWhoseEveryClockWasStoppedIsRightOnceItHearsItsStations`, `TestAThawedNationTakesTheTimeFromItsStations` | The same freeze and check, after two stations have answered. The old one allowed no input at all after the thaw; that moment is now a stated limit |
| `TestOrdersRunOnASatelliteThatRestartsDuringADoubt` (104) | `TestOrdersRunOnASatelliteThatRestartsWhileTheNationsClocksAreAhead`, `TestStationsEndTheDoubtThatALeapBrings` | The old one fed the ledger the doubt, which is what the fix removes. The new one has the same leap of a year on real processes, with no partner at all |
| `TestAnAdministratorUndoesALeap` | the same | The station now restarts with the replicas, or the nation would never leap |
| `TestOnlyAnAdministratorSetsTheTimeBack` | the same | The nation is alone for 4 s and not 3, so that it has stopped asking and believes its wrong clocks |
| `TestPartnersAloneMoveNothingAndStopNothing` | the same | **Weaker at a cold start, on purpose.** That now waits up to 3 s for others, and a majority can hold it back, though never behind the ledger. Partners still put nothing forward, and move no running nation |
| `TestSlowReadingsCountWithMoreDoubt` | the same | Its nation has no partners, so that it waits for none |
| `TestASecondLaunch...` (four, two of bug 4), `TestALateLaunch...`, `TestALaunchWhose...` | `TestAnEmptyBoot...`, `TestALateBoot...`, `TestABootWhose...` | The same steps and checks, with the only kind of start that is left. Where nothing may run, a majority is now heard first, so that safe mode alone doesn't pass them |
| `TestASatelliteIsLaunchedOnlyOnce`, `TestFoundIsIgnoredOnADiskThatHasFlown` | `TestASatelliteThatLostItsDiskRunsNoCancelledOrder`, `TestASatelliteThatKeptItsDiskStartsInSafeMode` | Renamed. The cases that founded it again are now the emptied folder |
| `TestASatelliteThatIsFoundedTwiceRunsNoCancelledOrder`, `TestAFolderThatIsPutBackJustAfterItsFoundingRunsNoCancelledOrder`, `TestASatelliteThatHasFlownCannotBeFounded`, `TestAnOldFoundingLaunchesNothing` | deleted | They went with the command |
| `TestOnlyANationThatWasFoundedAloneDoubtsALaunch` | `TestNothingRunsTwiceForANationThatWasFoundedBehind` | The same history. No boot trusts its own clock now, so the order still runs once, and is now `executed` in both cases |
| All that began with a launch, in `onboard`, `ledger`, `satellite`, `station` and `cmd/boreal` | the same | They begin with a boot that the nations have answered. The stories that grant a mandate now show `owner_resumed` |
| The auditor's and simulator's exceptions for a launch | | A first boot can explain `no_record` like any other, unless its owner had answered it before the run began. `grants_run` likewise wants a contact with every nation first, if the boot was still in safe mode (seed 3090093137) |
| `TestStopAndResume` | the same | A new satellite is no longer founded |
| `orders_run`, in the check of promises | the same, with `ran` | It was bug 70's check too. It now accepts `ran: unknown` for a run whose disk was lost before any quiet contact |
| Every drill | the same | It stops its satellites no sooner than 2 s after its end. One was stopped in a slow commit 0.4 s after the end, and three orders that it could still have started counted as lost. The workload and the checks are the same |

## True limits, and two fixes

Each old test was expected to fail. Each new one has the same fault and passes. Those of limits assert both sides of the bound in `docs/limits.md`, and the true report.

| old | new | what it asserts |
|---|---|---|
| `TestALateHostStartsNoTwoOrdersTogether` (12) | `TestALateHostStartsOrdersOnlyWithinItsGraceAndSaysHowLate` | With no grace or too little, the late order is `missed`. With enough, both start in order, and the first's receipt says 20 s late |
| `TestARevocationOutlivesTheDiskThoughAVoterHidesItsVote` (13) | `TestAHiddenVoteLetsARevokedNationRunOnlyUntilItsCertificateIsBack` | The first order runs and says so. The one after the certificate is `revoked` |
| `TestSafeModeEndsThoughTheRevokedNationsAreSilent` (14) | `TestSafeModeMissesOrdersUntilMostNationsAreHeardThoughTheyAreRevoked` | The first order is `missed`. The next runs once one revoked nation is heard |
| `TestAnUrgentOrderRunsThoughAPartnerKeepsNoContact` (53) | `TestAPartnerThatKeepsNoContactCostsOnlyAnOrderThatHadNoOtherWayUp` | The urgent order is `missed`, and one with no deadline runs |
| `TestARevokedNationsCommandNeverRuns` (72) | `TestARevokedNationsCommandsRunOnlyUntilTheSatelliteIsTold` | The order before the contact is `executed`, and the one after it `revoked` |
| `TestAnyBacklogCrossesWithinTenSeconds` (74) | `TestABacklogThatNoLinkCouldCarryInTenSecondsCrossesAtTheLinksPace` | The same 60,000 orders get no 429, and must cross within two minutes. They take 25 s |
| `TestADeedThatAThiefReceivedNeverGoesBackToInTransit` (259) | `TestADeedThatOnlyAThiefReceivedIsInTransitAgainUntilItsHourIsOver` | It goes back, moves no quota, and arrives once its hour is over |
| `TestAWideLeewayCostsNoOrderThatIsGrantedJustAfterItsBoot` (261) | `TestAWideLeewayCostsOnlyOrdersThatAreGrantedWithinAQuarterOfItAfterItsBoot` | `no_record` at 60 s and at the quarter, and a run one second later |
| `TestEveryOrderOfAFloodIsSentAtOnceToItsOnlyStation` (113) | the same | The same 200 orders must each be sent in the round after their grant. One may now be held back first, for at most a second. All tests in its file now order by `Admit`, as desks do |
| `TestAnOrderForLaterOutlivesARestartOfBothItsNationAndItsSatellite` (300) | the same | The order runs if stations have measured the outage. If nothing has, it must not run, and ends `no_record` |
