# Tests that changed with the controller

[One controller](one-controller.md) replaced the node's borrowing. This lists each test that was moved, changed or deleted for that.
New names without a package are in `rules/control`. Its tests drive whole orders through real ledgers and controllers, in virtual time.

## Moved from `lending`, with the same names and ledgers
All of `floor_test.go` and `withheld_test.go`. They drove a copy of the node's loop, and now drive the controller. These differ in more than that:

| test | change | why it is as strict |
|---|---|---|
| `TestManyLendersAtTheirFloorsTakeFewRoundTrips` | Now `TestManyLendersAtTheirFloorsGiveTrueAnswersInFewRoundTrips`. Its drained quota is given by hand, so that it doesn't go back | It expected a false refusal (bug 153). That order of 1,000 J must now be granted. Two of 5,000 J, which remainders can't cover, keep the bounds of 6 trips and 37 asks |
| `TestAmongManyNationsLendersCoverAnOrderWithRemainders`, `TestAnOrderFindsItsWindowThoughAFloorCouldSpareAShorterOneInstead` | No longer expected to fail | Both demand the grant |
| those two's helper, and `TestATinyOrderIsNotRefusedWithALargeOneThatMeetsTheFloor` | Bystanders bar the borrower, and are not away | They are needed as witnesses, and still lend nothing |
| `TestAnOrderThatASurveyLeftOutIsNotRefused`, `TestALenderThatWithholdsEnergyIsStillAskedForStorageAndSeconds`, `TestALenderAtItsFloorIsAskedAgainIfOurLoanCrossedItsAnswer` | They judged a helper's verdict, and now judge the order | They demand the grant |
| `TestTheFloorWithholdsALongWindowAndNotAShortOneWithIt`, `TestALenderAtItsFloorGivesAnyNumberOfRuns` | Orders in place of one bare ask, since a floor no longer gives part of a want | The same seconds must be lent, and kept |
| `TestASecondSurveyKeepsWhatTheFirstSaidOfEarlierSeconds` | Now `TestALenderIsNotAskedAgainForSecondsThatItsFloorKeeps` | One ask in all |
| `TestARoundTurnsToOthersWhenALenderGivesTooLittle` | Now `TestAnOrderTurnsToOthersWhenLendersGiveTooLittle` | Five of six lenders fail, in four ways |
| `TestALenderIsAskedAgainIfOurLoanCrossedItsAnswer`, `TestALendersLastAnswerWaitsForOurLoanToReachIt` | Both are in the first. The second is its case with a lag of 3 s | They demand the grant |
| `TestWhatALenderHadPassedOnIsAskedForAgainOnceItIsBack` | Judges the order | It demands the grant |

The other tests of `lending` keep their assertions, and call the new API.

## Deleted with what they tested
| test | what is left |
|---|---|
| `TestALenderHearsNoMoreFromSixHungryNationsThanFromOne`, `TestANationThatIgnoresTheAllowanceLeavesOthersTheirPart` | The allowance is gone, and **its bound on guesses is no longer promised.** `TestAFloodMakesLargerAsksAndNotMoreOfThem` holds a nation to 50 asks a second. The two trials of floods are unchanged |
| `TestNoTwoReplicasSendADeskToEachOther`, `TestAnOrderIsLeftToASiblingWithOtherLendersButNotForEver` | No replica sends a desk elsewhere. The trials of lost links demand the grant from the replica that is astray |
| `TestAnOrdersWaitIsForgottenThoughNoOtherOrderIsInDoubt`, `TestAWaitForALateLoanDoesNotOutliveItsRound` | There is no such table or goroutine |
| `TestALenderIsExpectedAgainWhenAMirrorThatHungGoesOn` | A lender's state no longer comes from the mirror. The other two tests of hung mirrors demand grants during the hang and after it |

## Replaced in `node`
| old | new | why it is as strict |
|---|---|---|
| `TestAQueuedOrderHoldsUpNoOtherWhileNobodyCanLend`, `…WhileLendersSayNo`, `TestALenderThatLacksItsWitnessesIsAskedOnlyOnceInARound` | `TestAQueuedOrderHoldsUpNoOtherWhileLendersGiveNothing` | Four round trips where they allowed 2 s, and the same two asks |
| `TestOneAskIsEnoughOnASlowLink` | `TestASlowLenderHoldsUpOnlyTheOrdersThatNeedIt` | One ask of a lender that is 3 s away |
| `TestAnAskIsNotSettledWhileItsLoanWaitsForAnotherDeed`, `TestSightingsOnARevokedSatelliteDoNotCrowdOutOneThatAwaitsAKey` | the same names | They judge the order |
| `TestEachOrderWaitsForASlowLenderButNotForEver`, `TestAnOrderGetsItsLastTryThoughEveryRoundOutlastsASending` | the first name | Each order gets at least four round trips, and an answer within 23 s, which is not final |
| `TestALenderSoonStopsWaitingForAWitnessThatStaysAway` (bug 197) | `TestALenderThatLacksItsWitnessesSaysSoWithinTwoSecondsAndDebitsNoMore` | The same 2 s, at the desk |
| `TestALenderThatStaysSilentIsSoonNoLongerInDoubt`, `TestALenderThatCannotHearUsIsInDoubtNoLongerThanASilentOne` | `TestAnOrderThatWaitsOnASilentLenderIsToldSoWithinTwoSeconds` | 2 s for 3. The detector counts only echoes, so a deaf lender is a silent one; its trial stays |
| `TestALenderThatIsBackAlreadyIsStillInDoubtForThePlanThatMissedIt` | `TestALenderThatIsSilentForAMomentStillLends` | Twenty grants at the first attempt |
| `TestALenderThatKeepsFalteringHoldsUpRefusalsOnlyPartOfTheTime` | `TestALenderThatNeverSettlesHoldsUpRefusalsForLongOnlyPartOfTheTime` | A fifth of the time for long waits. **Looser in one way:** at other times an order that only the liar could cover waits 2 s, as for a silent lender |
| `TestSilenceDoesNotCountAgainstALenderWhileThisReplicaIsStarved` | the tests of pauses in `rules/health` | That is the detector's job now |
| `TestALoneOrderSearchesAheadOfBatchesThatCameFirst` | `TestALoneOrderIsSearchedForAheadOfBatchesThatCameFirst` | Real searches, behind eight batches |

## Changed in place
- **`ledger`:** `TestAnOrderForAPlaceGoesByItsNewestSightings`, `TestReplicasAgreeOnOrdersForPlaces`, `TestAnOrderForAPlaceTakesAGiftOnlyWhenNoOtherSightingIsLeft` and `TestAnOrderIsNotRefusedForQuotaThatNobodyIsAskedFor`
  send `Admit` and `Decide` where they set flags. `TestNoRunOfPartLoansLeavesANationLessThanItsFloor` works each part out from the headroom, and also demands that it is given.
- **`node`:** the tests of `planning_test.go`, `weigh_test.go` and the orders for places in `silence_test.go` expect an order to go on waiting where they expected a 503. The station stays in doubt throughout, since search and decision are now one.
  The search "with none" in doubt has none unreachable either, which would now be named. The tests of `lend_behind_test.go` and `room_test.go` have a real witness, and read the new answer.
  The two of `hung_mirror_test.go` demand a grant where they demanded a 503. `TestSightingsThatAreFoundInStepsAreThoseOfOneSearch` checks the new steps.
- **Trials with a cut** expect `partner_unreachable` for `no_energy`: `TestACutOffNationRunsItsOwnQuotaAndNoMore`, `TestAQueuedOrderIsBorrowedForBehindOthersThatNobodyCanHelp`, `TestAmongThreeNationsOneThatIsAwayStopsTransfersButCostsNoQuota`
  and `TestPartnersLendAndPassOnNews`. That one's last step now demands that the gift arrives while the link is down, where it expected it to stay pending.
- **Trials that demanded a 503 now demand the grant, from the same replica:** `TestALeaderRefusesNoOrderThatASiblingCouldBorrowFor`, `TestAnOrderIsNotRefusedThoughEachReplicaHasLostAnotherLender`,
  `TestAReplicaWithoutAMirrorRefusesNoOrderThatAPartnerWouldLendFor`, and `TestALeaderThatReachesNoPartnerMakesWay`, now `…HearsAndBorrowsThroughItsSiblings`.
  `TestAQueuedOrderGetsALoanThatASiblingCouldAskFor` is no longer expected to fail. `TestALeaderThatReachesTooFewWitnessesMakesWay` is only renamed, to `…PleadsThroughItsSiblings`.
- **Trials whose waits contradict the 2 s in which a desk is now answered.** `TestALenderThatStandsStillForAMomentStillLends` and `TestALenderThatOftenStandsStillForAMomentStillLends` keep their stalls of 1.8 and 2 s. They now also accept a
  retryable refusal that names the lender, if the next attempt is granted. What they guarded against, a final no, still fails them. `TestAnOrderIsNotRefusedWhileItsLendersWitnessesComeBack`, now `…NotRefusedForGood…`, does likewise.
  It cuts whole nations, since pleas now go round a cut link.
- **Impostors** echo heartbeats, and lie in the new answer's terms. `TestAPartnerThatNeverLendsDoesNotStandInTheOthersWay` makes the honest lenders poorer, so that the liar is still asked first.

## The last order that `Submit` put off

`Submit`, which only tests and `bench/month` send, had its own rule for an order that awaits news of a station or a key. It is gone, so these tests now send a desk's `Admit`,
and demand that the order waits where they demanded an error: `TestNoOrderIsRefusedForStationsThatOnlyTheLeaderMayHaveLost`, `TestAStationInDoubtHoldsUpOnlyTheRefusalsThatItCouldChange`,
`TestNoOrderIsRefusedOnOldNewsOfAStation` and `TestNothingIsRefusedForAKeyUntilTheLeaderHasLookedForIt`. Their cases and other demands are the same.
The story `return_after_revocation` lost the step that showed the error, which the last of those covers.
