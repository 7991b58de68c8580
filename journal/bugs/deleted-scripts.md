# Scripts that a test has replaced

`bench/bugs` had a script for each bug that was found on real processes, and CI only linted them. We deleted those of fixed bugs whose page, or whose row among the known issues, names a test that CI runs.
A program made that choice from the names, and [a later review](../replaced-tests-45-last.md#the-deleted-scripts) put four back. A script stays if its bug is open, or if no test is named for that bug. Commit `cda05924` has them all, and other pages still name them.

| script | tests |
|---|---|
| `505-a-revoked-secret-removes-a-station` | `TestARevokedSecretRemovesNoStationWhileNoneIsHeard` |
| `584-grant-on-a-promise` | `TestNoOrderIsGrantedOnQuotaThatACutCanStillKeepAway` |
| `631-floor-counts-own-orders` | `TestALenderKeepsItsFloorBesideItsOwnOrders` |
| `632-short-cut-closes-lane` | `TestAStationsBriefSilenceClosesNoLane` |
| `633-final-no-after-reinstatement` | `TestNoFinalRefusalRestsOnARevocationThatMayHaveBeenLifted` |
| `634-week-cut-erases-partners-orders` | `TestOrdersThatHadEndedBeforeALongCutStayListed` |
| `635-second-vote-is-dropped` | `TestAVoteThatIsCastAgainCountsFromThen` |
| `636-lapse-splits-a-majority` | `TestAVoteThatIsCastAgainDoesNotSplitALaterMajority` |
| `637-short-cut-spoils-granted-orders` | `TestAnOutageSpoilsOnlyOrdersThatNoStationIsLeftToCarry` |
| `640-stapi-rejects-what-may-have-run` | `TestAnOldLedgerDoesNotSayThatARetryableRefusalNeverRan` |
| `641-console-open-lifts-other-blackouts` | `TestNoPageStatesWhatItsReplicaHasNotSaid`, `TestOneOfTwoBlackoutsThatOverlapCanBeLiftedAlone` |
| `642-satellite-watch-lacks-refusals` | `TestARefusalIsListedUnderTheSatelliteThatItNamed` |
| `643-stapi-page-link-orders-none-of-page` | `TestAPageThatMayListRadarHasNoLinkThatOrdersOnlyOptical` |
| `644-retired-satellite-alarms-for-good` | `TestARetiredSatelliteIsNotSilent` |
| `645-passes-lack-timetables-silently` | `TestAListOfPassesSaysWhoseTimetablesItLacks` |
| `646-one-token-takes-every-watch` | `TestATokenThatHoldsEveryWatchOrListShutsNoOtherOut`, `TestAWatchThatNoReplicaOpensEndsWithTheTimeout` |
| `647-console-misses-added-satellite` | `TestNoPageStatesWhatItsReplicaHasNotSaid` |
| `650-set-time-after-roster-kills-nation` | `TestSettingTheTimeBackKeepsTheRostersAndTheFleet` |
| `651-set-time-doubles-added-satellite` | `TestALedgerThatHadASatelliteTwiceOpensAfterItsUpgrade`, `TestSettingTheTimeBackKeepsTheRostersAndTheFleet` |
| `652-upgrade-apply-stops-nation` | `TestAnUpgradeWaitsForTheStationsThatARestartNeeds` |
| `653-relist-undoes-station-key` | `TestNothingIsSignedOntoARosterThatRivalsAConfirmedOne` |
| `656-station-forgets-replaced-key` | `TestARosterThatCouldNotBeSavedIsNotConfirmedUntilItIs` |
| `657-recovery-drops-reused-id` | `TestAnIDThatWasUsedAgainAfterItsRetentionShowsItsLaterOrderInANewLife` |
| `658-moved-station-gets-no-copy` | `TestCallsFollowAStationToItsNewAddress` |
| `659-close-while-ahead-erases-blackout` | `TestAClosureAtATimeThatIsAheadErasesNoOther` |
| `680-restore-applies-uncommitted-log` | `TestARestoreShowsNoCancellationThatWasNeverCommitted` |
| `681-migration-keeps-doubles-records` | `TestALedgerThatHadASatelliteTwiceOpensAfterItsUpgrade` |
| `682-old-backup-outranks-copy` | `TestASecondLifesBackupOfLedger42YieldsToItsCopy` |
| `684-late-policy-undoes-new-lifes` | `TestAPartThatTheNewLifeHasSetStandsThoughItDidNotChange`, `TestAPolicySetsTheFieldsThatItsRequestMeans` |
| `685-doubles-queued-order-kills-recovery` | `TestAQueuedOrderInTheCopyEndsIfItsSatelliteIsNotInTheFleet` |
| `690-new-life-forgets-write-ids` | `TestALateCopyOfAWriteChangesNothingInANewLife` |
| `691-lone-replica-fails-repeated-change` | `TestAnOnlyReplicaThatIsReplacedServesTheRunbooksNextSteps` |
| `700-given-loan-goes-to-and-fro` | `TestBorrowedSecondsThatAreGivenAwayStayWithTheirReceiver` |
| `701-fresh-orbit-closes-lane` | `TestContactsThatAreStillToBePublishedCloseNoLane` |
| `760-pause-at-start-hides-rollback` | `TestAColdStartTakesItsOwnPauseForNoStationsSilence`, `TestANewLifeWaitsForAMajorityThatHasKeptItsDisks`, `TestAPauseOfTheReplicaIsNoKeepersSilence`, and more on its page |
| `770-lifted-blackout-spoils-on-return` | `TestNoOrderIsSpoiledByABlackoutThatABacklogGoesOnToLift` |
| `771-reinstatement-swaps-blackouts` | `TestAReinstatedPilotEndsNoBlackoutOfItsStandIn` |
| `772-final-no-after-missed-lifting` | `TestNoRefusalIsFinalForWhatMayHaveBeenLiftedUnheard` |
| `773-floor-counts-retired-seconds` | `TestNoFloorOrReserveIsKeptAfterARetirement` |
| `774-floor-counts-closed-stations` | `TestAContactThatIsCalledOffGivesNoRoomTowardsTheFloor` |
| `775-lifted-outage-closes-lane` | `TestAnOutageThatIsLiftedClosesNoLane` |
| `776-reserve-keeps-loan-after-gift` | `TestAfterAGiftAReserveWithholdsNoIdleLoanFromItsLender` |
| `780-moved-station-jams-its-contacts` | `TestAStationThatIsMovedFliesOnlyIfAnOwnerStillCallsIt` |
| `781-moved-station-vouches-for-old-disk` | `TestTheOldProcessesOfMovedStationsVouchForNoOldDisk` |
| `782-wait-ends-on-a-namesake` | `TestAWatchOfOneOrderPassesOverAFormerLifesNamesake` |
| `784-upgrade-from-42-stops-nation` | `TestAnEarlierReleaseIsNotUpgradedWithoutMostOfItsStations` |
| `785-one-replica-silences-alerts` | `TestAlertsAreWellFormedAndFire` |
| `786-watch-misses-a-halt` | `TestAWatchEndsAsItsNationHalts` |
| `787-second-press-closes-twice` | `TestASecondPressOfAnnounceIsTheSameWrite` |
| `788-old-disk-says-it-never-ran` | `TestACancellationThatAnUncheckedLedgerWasSentTakesNoEffect`, `TestALedgerThatMayBeOldSaysOfNoOrderThatItDidNotRun`, `TestAStationThatLostItsDiskVouchesForNoStart` |
| `790-a-witness-without-stations` | `TestPartnersTakeANationWithoutItsStationsForDown` |
| `792-a-silent-station-costs-the-best-angle` | `TestAnOrderForTheBestAngleNamesASilentStation` |
| `793-floor-on-a-dead-satellite` | `TestASilentSatelliteGivesNoRoomTowardsTheFloor` |
| `800-new-key-hides-rollback` | `TestANewKeyHidesNoRollbackFromALedgerThatIsYetToBeChecked` |
| `801-removals-drop-every-holder` | `TestAStationIsNotSparedWhileMostLackWhatWasOnceConfirmed` |
| `802-halt-confirms-uncopied-writes` | `TestAHaltedNationConfirmsNoSettingThatItsStationsLack` |
| `803-confirmed-roster-is-lost` | `TestTheCopyHasTheNationsRoster` |
| `804-old-station-vouches-when-refilled` | `TestAStationThatLostItsDiskVouchesForNoStart` |
| `805-founding-counts-empty-stations` | `TestAFoundingAfterALossTakesNoEmptyStationsForAQuorum` |
| `806-halt-shows-old-settings` | `TestTheListsOfAHaltedNationSayThatTheyMayBeIncomplete` |
| `807-damaged-station-vouches` | `TestAStationWhoseCopyHasADamagedEndVouchesForNoStart` |
| `810-upgrade-revives-a-blackout` | `TestAStandInsBlackoutOfLedger42EndsWithTheReinstatement` |
| `811-upgrade-forgets-a-lift` | `TestNoReportSpoilsAnOrderForABlackoutThatLedger42HeardLifted` |
| `812-cut-nation-ignores-a-reported-lift` | `TestACutOffNationTakesTheSatellitesWordForALift` |
| `813-second-restart-empties-the-queue` | `TestASecondRestartEndsNoKnownSafeMode` |
| `820-halt-denies-a-live-token` | `TestATokenThatIsMadeInAHaltOutlastsIt` |
| `821-an-unchecked-start-seems-up` | `TestANationWhoseStartHasReadNoQuorumAbstains` |
| `823-later-keys-hide-a-rollback` | `TestDisksFromManyKeysAgoAreNotTakenForCurrent` |
| `830-a-lift-closes-a-satellite` | `TestAListThatJoinsTwoBranchesWouldOutlastAReinstatement`, `TestAStandInsBlackoutOutlastsUpgradesAndAReinstatement`, `TestLiftingADeadBlackoutOfLedger42ClosesNothing` |
| `831-upgrade-drops-a-stand-ins-blackout` | `TestAStandInsBlackoutOutlastsUpgradesAndAReinstatement` |
| `832-halt-confirms-a-stations-key` | `TestAHaltedNationConfirmsNoWrite`, `TestATokenThatAHaltedNationCannotConfirmReadsItsOrders`, `TestATokenThatIsMadeInAHaltOutlastsIt` |
| `840-floor-keeps-loan-after-gift` | `TestAFloorKeepsNoLoanFromTheReceiverOfAGift` |
| `841-gift-that-was-lent-repays-a-loan` | `TestAGiftThatWasLentOnAndCameBackRepaysNoLoan` |
| `842-reserve-keeps-loan-after-loan` | `TestAReserveKeepsNoLoanInPlaceOfWhatIsLent` |
| `843-gift-is-paid-from-a-loan` | `TestAGiftOfSecondsAndEnergyStrandsNoLoan` |
| `844-late-receipt-cancels-unasked` | `TestALateReceiptCorrectsAnOrderThatWasGivenUp` |
| `845-restart-refuses-on-a-dropped-policy` | `TestNoFinalRefusalRestsOnTheTermsInAnUnreadLog` |
| `846-quick-restart-refuses-on-a-lifted-blackout` | `TestNoRefusalForABlackoutIsFinalBeforeANewLeadersFirstTick` |
| `855-announce-keeps-an-old-start` | `TestASecondPressOfAnnounceIsTheSameWrite` |
| `856-stapi-search-on-old-disks` | `TestASearchAndAWatchWaitUntilTheCopyIsRead` |
| `857-no-backup-without-stations` | `TestABackupWaitsForANationThatHasJustStarted`, `TestABackupWaitsForNoStation`, `TestAlertsAreWellFormedAndFire`, and more on its page |
| `930-recovery-cancels-a-spoiled-order` | `TestAnOrderThatABlackoutSpoiledIsNotCalledCancelledAfterALossOfDisks` |
| `931-short-stop-refuses-on-a-lifted-blackout` | `TestNoRefusalIsFinalForABlackoutThatWasLiftedASecondAgo` |
| `932-restart-refuses-beside-an-unread-gift` | `TestNoRefusalIsFinalWhileALogThatMayHoldAGiftIsUnread` |
| `934-receipt-before-the-copy-cancels` | `TestAnOrderThatABlackoutSpoiledIsNotCalledCancelledAfterALossOfDisks` |
| `940-announce-repeats-a-lifted-write` | `TestASecondPressOfChangeStandsThoughTheFirstWasUndone`, `TestASecondPressStandsThoughAnotherDeskUndidTheFirst`, `TestTheRosterFormKeepsItsChoiceWhileStationsAreRemoved` |
| `941-roster-form-changes-another-station` | `TestTheRosterFormKeepsItsChoiceWhileStationsAreRemoved` |
| `942-retry-shows-an-old-order` | `TestNoRepeatIsAnsweredBeforeTheCopyIsRead` |
| `943-loans-hide-an-incomplete-list` | `TestAPageSaysWhenItsListMayBeIncomplete`, `TestTheListsOfAHaltedNationSayThatTheyMayBeIncomplete` |
| `944-foreign-tle-fails-a-catalogue` | `TestAWholeTLEOfAnotherTheorySpoilsOnlyItsOwnEntry` |
| `945-old-disks-deny-a-satellite-and-a-token` | `TestALedgerThatMayBeOldDeniesNoSatelliteAndNoToken` |
| `950-unkept-roster-change-is-confirmed` | `TestARosterThatNobodyElseHasIsNotConfirmed`, `TestDisksFromBeforeTheFirstNewKeyHalt`, `TestDisksThatHaveHeardNoStationSayThatTheirRostersMayBeOld` |
| `951-old-disks-list-a-replaced-key` | `TestDisksThatHaveHeardNoStationSayThatTheirRostersMayBeOld` |
| `952-one-new-key-prevents-the-halt` | `TestDisksFromBeforeTheFirstNewKeyHalt` |
| `1010-new-key-revives-a-lifted-blackout` | `TestAPilotsNewKeyRevivesNoBlackoutThatItsSatelliteHasReportedLifted` |
| `1011-absent-partner-keeps-overruled-elements` | `TestAPartnerThatWasAwayTakesACorrectionFromBeforeARevocation` |
| `1020-full-station-never-ages` | `TestOnlyOldRecordsMakeRoom`, `TestASpoolThatHasWaitedLongEnoughDropsWhatItHeld` |
| `1021-new-station-disks-lack-old-orders` | `TestAnEmptiedStationGetsOrdersThatTheLogOfChangesHasDropped` |
| `1022-a-leap-drops-young-files` | `TestOnlyOldRecordsMakeRoom` |
| `1023-up-fails-after-an-added-station` | `TestAnAccordResumesWithARosterThatWasNotSaved` |
| `1030-best-angle-burst-waits` | `TestASearchForTheBestAngleDividesNoPassThatItHasFoundFull` |
| `1041-stalled-loan-makes-a-refusal-final` | `TestAReceiversWordIsNotFirmWhileOurStalledDeedMayReachIt` |
| `1080-second-load-says-published` | `TestARepeatedLoadSaysPublishedOnlyWhileItsElementsAreInUse`, `TestASecondPressOfLoadStandsThoughTheFirstWasReplaced` |
| `1081-own-stalled-deed-holds-an-order` | `TestAnOrderForSecondsInTheNationsOwnStalledGiftIsToldSoAtOnce` |
| `1082-later-proposal-is-dropped` | `TestASecondPressOfVoteSaysSoIfItCastsNone` |
| `1090-late-keeper-is-skipped` | `TestAKeeperIsReadThoughTheNewLifeHasDroppedTheStartOfItsLog` |
| `1091-new-station-disks-lack-write-ids` | `TestAnEmptiedStationGetsOrdersThatTheLogOfChangesHasDropped` |
| `1092-open-orders-that-were-read-are-not-copied` | `TestANewLifeCopiesTheSealedOrdersThatItHasRead` |
| `1093-a-leap-after-a-longer-outage` | `TestOnlyOldRecordsMakeRoom` |
| `1132-a-folder-loses-its-last-confirmed-writes` | `TestAFoldersLastOrderIsDroppedOnlyIfNoLifeSinceBeganAtALoss` |
| `1160-a-removal-in-a-halt-drops-a-folders-writes` | `TestARemovalOfStationsInAHaltDropsNoOrderOfTheFolder` |
| `1161-an-accepted-loss-revives-a-lift` | `TestALossThatLostNothingRevivesNoLiftOfAFolder` |
| `1200-new-life-decides-a-waiting-order-again` | `TestANewLifeDecidesNothingThatWaitedInAFormerOne` |
| `1230-mid-halt-disks-show-a-revoked-secret-the-orders` | `TestDisksFromAHaltShowARevokedSecretOnlyTheStatusAndTheRosters` |
| `1231-a-busy-old-site-keeps-the-copy-unread` | `TestABusyNewLifeFinishesReadingAFarStation`, `TestANewLifeBeginsBesideABusyOldSiteWithAllThatItConfirmed` |
| `1331-the-log-fills-a-keeper` | `TestAKeeperLeavesTheLastOfItsDiskToTheCopy`, `TestNeitherABaseNorAVerificationFillsAReplicasDisk` |
| `1332-an-empty-ledger-replaces-the-base` | `TestALedgerThatMayBeOldReplacesNothingAtAKeeper` |
