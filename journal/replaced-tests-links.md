# Tests that changed with the failure detector and virtual time

## Moved to virtual time, with the same assertions
[virtual-time](virtual-time.md) has the planted mistakes.

- `node/feed`: every test that calls `memnet.Test`. `TestAReplicaWhoseLedgerHangsIsLeftThoughItStillRelays` also has more traffic, and hangs by a channel. Those that asked `Abreast` or `Blind` ask `Freshness`, and `TestALenderStaysAbreastWhile...` is now `TestALendersMirrorStaysFreshWhile...`.
- `wire`: `TestQuietPeerIsProbed`, `TestALineThatOnlyHearsAlsoSpeaks`, and `TestABurstOnALinkWithADeepQueueEndsNoOtherConnection`, which is no longer expected to fail.
- `node`: `TestAReportThatIsSlowToCrossIsNoSilence` and both `TestNoGrantCountsOn...`. `station`: `TestABookingThatIsSlowToCrossIsNoSilence`.
- The four tests of `node/courier_test.go` are in `rules/control/booking`, on a clock that stands still. So the budget for rushing gets no allowance for time passed.

## Changed
| old | new | why |
|---|---|---|
| `TestANewConnectionOnAVerySlowLinkAnswersWithinTenSeconds`, an expected failure | `TestANewConnectionOnAVerySlowLinkAnswersInFourRoundTrips`, `TestAVerySlowLinkAnswersOneRoundTripAfterAShortCut` | TCP, TLS and a call take 10.5 s at 3.5 s each. The new tests hold the true bounds, up to 6 s |
| `TestSilentCutIsNoticedAndOutlived`, within 10 s | the same within 32.5 s; `TestADeadConnectionIsSoonReplacedIfANewOneWouldGetThrough`; `TestAPartnerIsDownWithinTwoSecondsOfAnyCut` | The first is looser on purpose: 5 s was bug 271. What it protected is held at 6 s and 1.8 s |
| `TestACutInTheMiddleOfABookingEndsTheLine` | `TestACutInTheMiddleOfABookingIsSoonToldAndEndsTheLine` | The line ends after 30 s and not 2, so each heartbeat must also tell of the cut |
| `TestALeaderRefusesNoOrderThatASiblingCouldSendUp`, an expected failure | the same, passing | It waited for the station to be missed, which no longer happens. It waits for longer than that could take |
| `TestALeaderThatReachesNoStationMakesWay` | `TestALeaderThatReachesNoStationSendsThroughItsSiblings` | Only renamed |
| `TestAnOrderIsNotRefusedForAStationThatIsSilentForAMoment`, 2 s | the same, 1.5 s | A cut must be answered within 2 s, and that refusal is no longer final |
| `TestAStationThatStaysSilentIsSoonNoLongerInDoubt` | the same | Exactly 1.6 s, where it was exactly 4.2 |
| `TestSilenceDoesNotCountAgainstAStationWhileTheLeaderIsStarved` | the same | The doubt lasts as long as the starving. The bound is now on each order's wait |
| `TestANewLeaderWaitsAsLongForAStationThatItHasYetToHear`, `TestAnElectionPutsNoLostStationInDoubtAgain`, `TestAfterAnOutageALostStationGetsAsLongAsAnyOther` | `TestANewLeaderWaitsForAStationUnlessItsPredecessorHasJustGivenItUp` | The same three cases, to the tick, with 5 s for 4.2 |
| `TestALeaderThatHasStoodStillTrustsNoOldNewsOfStations`, `TestAStarvedLeaderTakesNoStationForLostThatItCouldNotCall` | the same | The doubt must end sooner. The check of patience has gone with it |
| `TestALeaderThatLosesEveryStationGivesASiblingTimeBeforeItSaysSo`, `TestALeaderThatLosesTheForeignStationsRefusesNothingThatASiblingCouldSendUp`, and the station's half of `TestAFailedHandOverRefusesNothingThatTheSiblingCouldSendUp` | `TestALeaderThatLosesItsLinksAbroadGivesUpNobodyThatASiblingReaches` | On whole replicas, the station is never down, and is up again with no hand-over |
| `TestWhenALeaderMakesWay`, `TestALeaderThatLacksAFewKeysGivesUpNoMorePassesThanItGains`, `TestALiarMovesTheLeadOnlyAFewTimesAnHour`, `TestTheLeadNeverGoesRoundInACircle` | `TestTheLeadNeverGoesRoundInACircle`, and the one above | Links have no part in the order any more, so a liar moves the lead never |
| `TestStationsThatAreSlowToSpeakDoNotHoldUpRefusalsForEver` | none | It bounded the wait for siblings' probes, which are gone |
| `TestStationsThatKeepFalteringHoldUpRefusalsOnlyPartOfTheTime` | `TestStationsThatKeepFalteringHoldUpAnOrderOnlySoLong` | Each order waits 10 s at most, where a nation's stations had 20 s. It is looser in one way: they had only a fifth of the time after that |
| `TestAReplicaThatIsFillingItsMirrorIsWorsePlacedToLeadThanOneThatHasOne`, `TestANationWhoseMirrorsAllHangGrantsItsOwnQuotaAndLends` | the same | They ask for the replica's fitness, where they asked for its probe |
