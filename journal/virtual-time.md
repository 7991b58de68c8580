# Fault tests in virtual time

## The problem
Tests of timeouts waited them out, and judged by the wall clock, so a busy machine could fail them. The feed's short tests took 160 s on two cores.

## What we did
Processes listen and dial through `socket.Network`. `lab/memnet` is one in memory, with buffers of 256 KiB, and `lab/links` adds delays and cuts on top as before.
TLS, gRPC, Raft and Pebble are the real ones. The feed's tests now take about 10 s on four cores, with those that only the long run had, and `wire`'s 3 s where they took 21.

These stay on the real clock:
- Tests of processor time, memory or goroutines, since computing takes no virtual time.
- Tests that play a hung disk by holding a mutex, as most of `node`'s slow ones do. Virtual time stands still while anything waits for one. Two locks of the feed became channels for that reason.
- Kills, pauses, real disks, overload and the drills.

Under the race detector, Go 1.26 crashed once in `timer.maybeRunChan`. By its source, all timers of a bubble share one race context. So `memnet.Test` then runs on one processor, where the feed takes about 150 s.

## Planted mistakes
Each was planted alone, and run once against the tests that seemed to bear on it. Converted tests that are not named here have had no mistake of their own.

| mistake | failed |
|---|---|
| a relay gives the owner no head start | `TestARelayGivesTheOwnerAHeadStartAndThenSendsTheBacklog` |
| a relay never skips to a checkpoint | `TestANationAwayForAMonthStartsAtCheckpointsFromARelay` |
| no relay is ever tried | `TestARelayHandsOnTheLastWordsOfANationThatIsGone`, `TestANationAwayForDaysGetsOrdersThroughAThirdNation`, `TestAPartnerIsHeardThroughAChainOfRelays`, `TestLogsFromBeforeANewKeyComeThroughARelay`, `TestANationAwayForAMonthStartsAtCheckpointsFromARelay`, `TestANationAwayForOverAWeekGetsOrdersThroughAThirdNation`, `TestNewsGoesRoundABrokenLinkAndBack`, `TestSiblingsThatRelayToEachOtherStillFindAThirdNation` |
| no bound on notices in Raft | `TestManyPartnersBacklogsGoThroughRaftAFewChunksAtATime` |
| a chunk that is not due takes room | `TestPartnersWhoseNoticesAreNotDueHoldUpNoOther` |
| our own slow commit counts as silence | `TestAReplicaThatIsSlowToTakeTheOwnersEntriesCallsNoRelay` |
| a slow save counts as quiet | `TestAMirrorThatIsSlowToSaveDoesNotTakeItsPartnerForSilent`, `TestAMirrorThatIsSlowToSaveDoesNotTakeARelayForSilent` |
| a first chunk counts as a backlog | `TestANewLeaderMayBorrowWhileItTakesInALendersFirstChunk` |
| a silent source is kept | `TestAnotherReplicaTakesOver`, `TestNewsGoesRoundABrokenLinkAndBack` |
| a busy line counts as silent | `TestALyingRelayHidesNoDeedThatIsSlowToCross`, `TestABacklogCrossesAThinLink` |
| patience never grows | `TestAVerySlowLinkIsStillFollowed` |
| a relay without answers keeps its turn | `TestALiarsTurnEnds` |
| slow refusals keep a turn | `TestALiarsTurnEnds` |
| waiting relays are not asked | `TestALyingRelayHidesNoDeed`, `TestTwoLyingRelaysHideNoOrderForTenSeconds`, `TestALyingRelayHidesNoDeedThatIsSlowToCross` |
| any nonce will do | `TestNoAnswerToAChallengeHidesAnOrder` |
| a relay's word dates the view | `TestALyingRelayPassesOffNoOldHeartbeatAsFresh`, `TestNoAnswerToAChallengeHidesAnOrder`, `TestARelayThatBringsNoAnswersIsLeftForAnother`, `TestARelayThatBringsNoAnswersCannotKeepItsTurnByHangingUp` |
| a source's lag is ignored | `TestAViewIsAsOldAsItsSourcesLastConfirmation` |
| a clock that was ahead is remembered | `TestAPartnerIsHeardThroughARelayThoughItsClockWasOnceAhead` |
| an old view counts as heard | `TestAPartnerWhoseBacklogIsStillComingIsUnheard` |
| a replica that is adrift dates its chunks | `TestReplicasOutOfTouchWithTheirGroupDoNotPassAsFresh` |
| a nation that may be old goes on | `TestANationThatLostEntriesOfOneLogAddsNothingToTheOther`, `TestAHaltedNationSignsNothingEvenForAPartnerThatKnowsNoBetter` |
| no loss is suspected | `TestANationRestoredFromABackupIsTold` |
| a lying relay is not blamed | `TestALyingRelayIsBlamedAndPassedOver` |
| a fork is blamed on the relay | `TestAForkIsBlamedOnItsOwnerEvenThroughARelay` |
| a relay is blamed for checkpoints | `TestARelayIsNotBlamedForItsOwnersCheckpoints` |
| checkpoints are not paced | `TestAFloodOfCheckpointsIsReadSlowly` |
| notices are not paced | `TestAFloodOfNoticesIsReadSlowlyAndHoldsUpNobodyElses` |
| claims have no bound | `TestAPartnerWhoseRoomIsFullIsUnheard`, `TestEndlessClaimsFillOnlyTheirNationsRoom` |
| a log is disowned at once | `TestAReplicaThatIsAMomentBehindDisownsNothing` |
| a disowned log empties the mirror | `TestAPartnerThatDisownsItsLogAndFallsSilentStopsNoList` |
| a mirror is filled at its start | `TestAMirrorIsBlindToAPartnerWhileItsSiblingsFillIt`, `TestAReplicaThatHoldsADisownedLogIsFilledByItsSiblings`, `TestAMirrorIsFilledOnlyOnceItHasAllThatItsNationSaw`, `TestSiblingsThatCannotCopyDoNotKeepAMirrorFromFilling` |
| votes are not fetched again | `TestVotesAreFetchedAgainOnceTheTimeHasBeenSet` |
| a damaged mirror is never replaced | `TestAMirrorComesBackWholeAfterAStartOnAFullDisk`, `TestAMirrorComesBackSoonAfterItsDiskFailedForAMoment`, `TestARelayNoticesItsOwnDamageAndIsNotBlamed`, `TestADamagedMirrorIsFetchedAgainWithoutARestart`, `TestAFailedWriteCostsOnlyTheMirror` |
| a silent connection ends after 5 s | `TestABurstOnALinkWithADeepQueueEndsNoOtherConnection`, `TestANewConnectionOnAVerySlowLinkAnswersInFourRoundTrips`, `TestAVerySlowLinkAnswersOneRoundTripAfterAShortCut` |
| a silent connection never knocks | `TestADeadConnectionIsSoonReplacedIfANewOneWouldGetThrough` |
| a silent connection never ends | `TestSilentCutIsNoticedAndOutlived` |
| a ticket gains only 5 s | `TestANewConnectionOnAVerySlowLinkAnswersInFourRoundTrips` |
| a handshake has 5 s in all | `TestASlowHandshakeIsNotGivenUpWhileItMoves` |
| a quiet peer is not probed | `TestQuietPeerIsProbed` |
| a line that hears never speaks | `TestALineThatOnlyHearsAlsoSpeaks` |
| no detour is made | `TestCallsGoRoundACutLinkThroughAThirdNation`, `TestACallThatIsLostInACutFailsOnceThereIsADetour`, `TestSiblingsCarryTheCallsOfALeaderWithNoLinkAbroad` |
| go-betweens take no turns | `TestAGoBetweenThatReplaysIsPassedOver` |
| no sibling is asked for a station | `TestALeaderThatLosesItsLinksAbroadGivesUpNobodyThatASiblingReaches` |
| a station that cannot hear counts | `TestAStationIsDownWithinTwoSecondsOfAnyCut` |
| a report that is crossing is silence | `TestAReportThatIsSlowToCrossIsNoSilence` |
| a blank station counts | `TestNoGrantCountsOnAStationThatHasNoContactsAndNobodyToTellIt` |
| a station's last contact is ignored | `TestNoGrantCountsOnAContactThatAStationsOldDiskLacks` |
| a key that a sibling has is missing | `TestAFailedHandOverRefusesNothingThatTheSiblingCouldSendUp` |
| the feed ignores round trips | `TestALinkOfFiveSecondsComesBackAfterALongCut` |
| a pause gives peers no time | `TestSilenceDoesNotCountAgainstAStationWhileTheLeaderIsStarved`, `TestALeaderThatHasStoodStillTrustsNoOldNewsOfStations`, `TestAStarvedLeaderTakesNoStationForLostThatItCouldNotCall` |
| a station does not say that it hears nothing | `TestACutInTheMiddleOfABookingIsSoonToldAndEndsTheLine` |
| a station hangs up on a slow booking | `TestABookingThatIsSlowToCrossIsNoSilence` |
| authority takes no detour | `TestALeaderThatLosesItsLinksAbroadGivesUpNobodyThatASiblingReaches`, once its link was lost both ways |
| a silent connection ends after 5 s, in a whole Accord | `TestABurstOnALinkWithADeepQueueIsSoonOver` |
| a read that hangs ends no stream | `TestAReplicaWhoseLedgerHangsIsLeftThoughItStillRelays`, once mended |

The last had become weaker, though not by the clock. It needs a busy line, and relayed heartbeats no longer count as that. It now relays claims.

Five mistakes were caught neither by the converted tests nor by the same tests at 164d889: no end to a trickling source's grace, a relay's kept heartbeat counted as fresh,
no second fetch of held entries, no pace for renewing a mirror, and no bound of the feed's own on streams.
